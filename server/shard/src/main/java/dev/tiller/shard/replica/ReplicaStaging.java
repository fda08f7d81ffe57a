package dev.tiller.shard.replica;

import dev.tiller.shard.KeyRange;
import dev.tiller.shard.Row;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Stores the first rows of replicas that exceed memory, also before {@link ReplicaManager#start}.
 * Staged rows are invisible, and a restart deletes them. Thread-safe; futures complete on an
 * arbitrary thread.
 */
public interface ReplicaStaging {
  /** The rows of one shard. Only the first of the last two methods has an effect. */
  interface StagedReplica {
    /** Adds rows, unless the replica was discarded. The future fails if the disk is full. */
    CompletableFuture<Void> writeRows(List<Row> rows);

    /** Like {@link ReplicaManager#createReplica}, with the rows written so far. */
    CompletableFuture<Void> createReplica(List<Integer> voterIds);

    /** Deletes the rows, and frees the range at once. */
    void discardRows();
  }

  /** Reserves {@code range}, or returns null if the broker holds an overlapping one. */
  @Nullable StagedReplica stageReplica(int shardId, KeyRange range);

  /** Returns how many bytes of rows fit on the disk, including those it has. It blocks. */
  long getCapacityBytes();
}
