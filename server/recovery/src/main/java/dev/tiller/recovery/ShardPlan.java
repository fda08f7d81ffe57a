package dev.tiller.recovery;

import dev.tiller.protocol.RouteKeys;
import dev.tiller.queue.outbox.EpochGenerations;
import dev.tiller.queue.rows.ShardRow;
import dev.tiller.shard.KeyRange;
import org.jspecify.annotations.Nullable;

/** One shard of the recovered cluster, and what is known about the replica that it comes from. */
final class ShardPlan {
  final KeyRange range;

  /** Null if the shard starts empty. */
  final @Nullable SurvivingReplica source;

  /** The newest replica with stale rows, if it is newer than {@link #source}. */
  final @Nullable SurvivingReplica staleReplica;

  /** The shard row of {@link #source} as it is stored, or null if there is none. */
  final @Nullable ShardRow storedRow;

  int shardId;

  /** Why the shard may lack committed entries, or null if it has them all. */
  @Nullable String lagReason;

  /** It has records of a source that may send or commit them again. */
  boolean mayStoreRepeats;

  /** It has prepared commits that may be confirmed, although their destination lacks them. */
  boolean mayUndoCommits;

  /** The highest position of its outbox that another shard knows. */
  long maxKnownPosition;

  /** Some of its watermarks must be deleted. */
  boolean hasLostWatermarks;

  /** By how much its shard row's parked keys exceed those of its queue rows, as after a split. */
  long parkedKeyCountError;

  /** A recovery in place leaves its replicas as they are. */
  boolean isKept;

  ShardPlan(
      KeyRange range, @Nullable SurvivingReplica source, @Nullable SurvivingReplica staleReplica) {
    this.range = range;
    this.source = source;
    this.staleReplica = staleReplica;
    storedRow = source == null ? null : source.shardRowsByStartKey.get(getSourceRange().start());
  }

  boolean isController() {
    return range.start() == RouteKeys.CONTROLLER_KEY;
  }

  /** Returns the range that the shard has in its source, which is wider if that lacks a split. */
  KeyRange getSourceRange() {
    return source == null ? range : source.findOwnRange(range.start());
  }

  /** Returns whether the stored counts of its queues may differ from its rows. */
  boolean needsRecount() {
    return !isController()
        && (source == null || source.isIncomplete() || !getSourceRange().equals(range));
  }

  /**
   * Returns whether a merge may have deleted some of its watermarks. Unlike the epoch, {@code
   * min_source_generation} does not survive a restore.
   */
  boolean mayLackWatermarks() {
    return getRow().getMinSourceGeneration() > 0
        || EpochGenerations.getGeneration(getRow().getEpoch()) > 0;
  }

  /** Returns the stored shard row, or the default instance. */
  ShardRow getRow() {
    return storedRow == null ? ShardRow.getDefaultInstance() : storedRow;
  }

  /** Returns the lowest position that may still be in its outbox, or may be assigned again. */
  long getMinPendingPosition() {
    return Math.max(1, getRow().getMinOutboxPosition());
  }
}
