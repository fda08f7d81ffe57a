package dev.tiller.replication;

import dev.tiller.replication.format.ShardCheckpoint;
import dev.tiller.shard.KeyRange;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * What one shard, or the checkpoint scheduler, may ask of the broker's other shards. Thread-safe.
 */
interface HostLoops {
  int getLoopCount();

  /** Returns the number of replicas at each loop's last tick. */
  int getReplicaCount();

  /** Returns the size of the unapplied entries at each loop's last tick. */
  long getUnappliedBytes();

  /** Returns whether a shard lacked a leader or a follower at its last tick. */
  boolean hasAbsentPeer();

  /** Returns the lowest WAL position that a peer may need. */
  long getUnreplicatedPosition();

  /** Returns the lowest WAL position from which a follower, even an absent one, can catch up. */
  long getArchivePosition();

  /**
   * Submits every shard's applied state to the checkpoint writer, and starts to relocate unapplied
   * entries from before {@code relocationPosition}. Calls {@code onWritten} once on each loop.
   */
  void writeCheckpoints(long relocationPosition, Consumer<UnappliedEntries> onWritten);

  /** Continues what {@link BackPressure#shouldPauseReplication} has paused. */
  void resumeReplication();

  /**
   * Starts the replica of a split's child, whose first checkpoint has become durable.
   *
   * @param hasLiveBatch the parent's {@link ReplicaRows#hasLiveBatch} at the split
   */
  void startChild(
      int childId,
      ShardCheckpoint checkpoint,
      InitialVerification inherited,
      boolean hasLiveBatch,
      Runnable onStarted);

  /** Tells a child that this broker will never apply the split that created it. */
  void skipSplit(int childId, int leaderId, InitialVerification inherited, KeyRange parentRange);

  /**
   * Deletes the replicas of retired shards, whose ranges a merged shard needs on this broker.
   *
   * @param ownerId the shard that has {@code range} at {@code rangeVersion}
   * @return whether a part of the range belongs to the replica of a later split of that shard
   */
  CompletableFuture<Boolean> removeRetiredReplicas(int ownerId, KeyRange range, long rangeVersion);
}
