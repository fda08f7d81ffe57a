package dev.tiller.shard.replica;

import dev.tiller.protocol.wire.LoopTimes;
import dev.tiller.protocol.wire.ShardRoute;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.Row;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;

/**
 * Controls the shard replicas of one broker. Thread-safe; no method blocks.
 *
 * <p>Futures complete on an arbitrary thread, and never once the broker has halted. Every command
 * is safe to repeat or to deliver late. Commands to a leader are not durable: they end with its
 * leadership, so the caller repeats them until {@link #listReplicas} shows their effect.
 */
public interface ReplicaManager {
  /** The {@link #getStorageHangMs} at which a broker counts as failed. */
  int STORAGE_HANG_TIMEOUT_MS = 30_000;

  /** The membership index with which {@link #removeReplica} deletes a retired shard. */
  long RETIRED_INDEX = Long.MAX_VALUE;

  /** Starts the recovered replicas. Call it once, before any other method. */
  void start(int brokerId);

  /**
   * Durably creates a replica of one of the cluster's first shards. Does nothing if this broker has
   * or had state of that shard, or holds an overlapping range. The first election needs the
   * enlarged quorum (3 of 3, 4 of 5), so a late request is safe even on an emptied broker.
   *
   * @param voterIds every replica of the shard; the first one campaigns at once
   * @param initialRows identical on every replica
   */
  CompletableFuture<Void> createReplica(
      int shardId, KeyRange range, List<Integer> voterIds, List<Row> initialRows);

  /** Describes every local replica, in order of shard ID. */
  CompletableFuture<List<ReplicaStatus>> listReplicas();

  /**
   * Sets the voters towards which a shard led here moves, replacing any earlier target. Each new
   * member is added as a learner, caught up and promoted, and then the surplus members are removed.
   * A surplus leader finally transfers leadership, and its successor needs the command again. So
   * does a leader after one of the target's voters has restarted.
   *
   * @return whether this broker leads the shard; the change itself takes longer
   */
  CompletableFuture<Boolean> changeMembership(int shardId, MoveTarget target);

  /** Starts to transfer leadership; returns false unless led here, or if the target lags. */
  CompletableFuture<Boolean> transferLeadership(int shardId, int targetId);

  /**
   * Splits a shard led here. It keeps the lowest part of its range, and the children get its
   * members and consecutive IDs. A shard makes one attempt at a time.
   *
   * @param expectedEndKey the split happens only if the range still ends here. The caller must use
   *     each child ID with one pair of {@code shardId} and {@code expectedEndKey} only, which makes
   *     retries safe.
   */
  CompletableFuture<SplitResult> splitShard(
      int shardId, long expectedEndKey, int firstChildShardId, SplitPoint splitPoint);

  /**
   * Deletes the local replica and its rows, leaving a tombstone.
   *
   * @param membershipIndex the index of a committed membership that excludes this broker. A replica
   *     that knows a later membership that includes it stays.
   * @param memberStartKeys by shard ID, the start key of each shard whose current members include
   *     this broker. One that starts within the deleted range comes from a split that this broker
   *     missed, so its absence does not count as a lost disk.
   * @return whether no replica of the shard remains here
   */
  CompletableFuture<Boolean> removeReplica(
      int shardId, long membershipIndex, Map<Integer, Long> memberStartKeys);

  /**
   * Marks a replica verified because an operator states that its disk lost nothing.
   *
   * @return whether this broker has a replica of the shard
   */
  CompletableFuture<Boolean> vouchForReplica(int shardId);

  /**
   * Sets the loads of the shards that this broker has or is about to get, by which each new replica
   * is assigned to an event loop.
   */
  void setShardLoads(List<ShardLoad> loads);

  /**
   * Sets, by shard ID, the index of a committed membership in which this broker is no voter.
   * Without rows of that shard, it ignores candidates and leaders that have not committed that
   * index: its disk may have been replaced after it left the shard. Also call it before {@link
   * #start}.
   */
  void setExclusionIndexes(Map<Integer, Long> membershipIndexes);

  /**
   * Makes this broker ignore the peers of each retired shard of which it has no rows. Otherwise:
   * (1) a paused leader misses the shard's retirement; (2) a second replica's disk is rolled back;
   * (3) this broker, whose disk was replaced, completes their quorum as an empty voter.
   *
   * @param isRetired takes a shard ID, on any thread
   */
  void setRetiredShards(IntPredicate isRetired);

  /**
   * States that no earlier disk of this broker held a shard with an ID above {@code
   * lastEarlierShardId}. If this disk has no record of such a shard, the broker has only missed its
   * split, and does not count as a lost disk. That holds even if the shard's parent is retired, and
   * also for a shard with a lower ID that starts within the former range of a local replica.
   *
   * @param voterRoutes by ID, the shards in which this broker is a voter. In any other, it counts
   *     as a lost disk until a leader offers a snapshot: it may be a former member with an old
   *     disk.
   */
  void setDiskOrigin(int lastEarlierShardId, Map<Integer, ShardRoute> voterRoutes);

  /** Sets the cluster's feature level, from which voters may be demoted. */
  void setFeatureLevel(int featureLevel);

  /** Returns the free space of the data volume above its reserve. */
  long getFreeDiskBytes();

  /** Returns the age of the oldest unflushed log write at the last tick, or 0. */
  long getFlushDelayMs();

  /** Returns when a point read was last slow, in monotonic time, or {@link Long#MIN_VALUE}. */
  long getLastSlowReadMs();

  /**
   * Returns for how long the checkpoint store's writes, or all reads, have made no progress. It is
   * 0 below a third of {@link #STORAGE_HANG_TIMEOUT_MS}, and for a disk that is only slow or full.
   */
  long getStorageHangMs();

  /** Returns the running totals of each loop that owns replicas. */
  List<LoopTimes> listLoopTimes();

  /** Returns the index, in {@link #listLoopTimes}, of the loop that owns a local replica. */
  int getLoopIndex(int shardId);
}
