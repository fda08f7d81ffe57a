package dev.tiller.queue.runtime;

import static com.google.common.base.Preconditions.checkArgument;

import dev.tiller.shard.RowKey;

/**
 * Declares a table of a queue shard.
 *
 * @param id part of the stored format, and never reused
 */
public record TableDescriptor(int id, Scope scope) {
  /**
   * What a row belongs to. The rows of a deleted queue are found through its row of counts, so a
   * shard that has rows of the first two scopes must have written that row.
   */
  public enum Scope {
    /** Under any route key of a queue. It moves in a split, and is deleted with the queue. */
    KEY,
    /**
     * Under the queue's lowest route key within the shard. It is deleted with the queue, and a
     * split's child has only what {@link ShardComponent#writeChildRows} writes. A forced recovery
     * that makes up for a lost split needs its own rule for that.
     */
    QUEUE,
    /** It outlives every queue, and its component deletes it. */
    SHARD
  }

  /** Checks the ID. */
  public TableDescriptor {
    checkArgument(
        id >= 1 && id <= RowKey.MAX_TABLE, "id is %s but must be 1 to %s", id, RowKey.MAX_TABLE);
  }
}
