package dev.tiller.shard;

import java.util.List;
import java.util.function.Consumer;

/**
 * The logic that a shard's leader runs. An instance is created once the leader has applied every
 * entry of earlier terms, and is discarded when leadership ends or the shard's range changes. All
 * methods run on the shard's loop.
 */
public interface ShardService {
  /** Handles a request. Requests of one connection arrive in order, starting right at creation. */
  void onCall(Call call);

  /** Runs just before the open batch is sealed. What it writes or registers joins that batch. */
  void beforeSeal();

  /** Runs for each batch once it is committed, before its {@link RowStore#afterCommit} actions. */
  default void onBatchCommitted(long batch) {}

  /** Runs once another replica's barrier entry is committed, and once it has got a snapshot. */
  default void onReplicaStarted() {}

  /** Cancels timers. The host fails the unanswered calls, and the store must not be used again. */
  void stop();

  /** Returns the number of messages that this instance has stored or committed: its load so far. */
  default long getOperationCount() {
    return 0;
  }

  /** Returns about how many messages wait for admission, here or in producers. */
  default long getWaitingSendCount() {
    return 0;
  }

  /** Returns whether the shard has stopped because it has evidence that it lost committed data. */
  default boolean isRolledBack() {
    return false;
  }

  /** Returns whether commits keep being refused or delayed by a full or unavailable shard. */
  default boolean isRefusingCommits() {
    return false;
  }

  /** Returns whether sends keep being refused or delayed by a full or unavailable destination. */
  default boolean isRefusingForwarding() {
    return false;
  }

  /**
   * Returns whether a deferred voter may be spared the rows of {@code table} that are deleted soon
   * after their insertion. A forced recovery must be able to use a replica that lacks such rows and
   * their deletions.
   */
  default boolean canOmitRows(int table) {
    return false;
  }

  /** Returns ascending route keys that divide the recent load into at most {@code partCount}. */
  default List<Long> chooseSplitKeys(int partCount) {
    return List.of();
  }

  /** Returns ascending keys near {@code splitKeys} at which a split is cheaper. */
  default List<Long> alignSplitKeys(List<Long> splitKeys) {
    return splitKeys;
  }

  /**
   * Returns a split key that divides the rows under {@code routeKey}, if they are stored there on
   * behalf of many route keys, and otherwise none.
   */
  default List<Long> divideRowsOf(long routeKey) {
    return List.of();
  }

  /** Returns about how many bytes {@link #prepareSplit} would now write for each split key. */
  default long estimateBytesPerChild() {
    return 0;
  }

  /**
   * Prepares to start a new shard at each of {@code splitKeys}, which ascend inside the range. The
   * service either passes false and continues, or writes each new shard's own rows under its key
   * and passes true. In that case the host seals the open batch with the split inside the callback,
   * delivers no more calls, discards later writes and {@code afterCommit} actions, and stops the
   * service after that batch's actions ran.
   */
  default void prepareSplit(List<Long> splitKeys, Consumer<Boolean> onPrepared) {
    onPrepared.accept(false);
  }
}
