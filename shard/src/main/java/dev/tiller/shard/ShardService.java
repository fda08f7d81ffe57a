package dev.tiller.shard;

import java.util.OptionalLong;
import java.util.function.Consumer;

/**
 * The logic that a shard's leader runs. An instance is created once the leader has applied every
 * entry of earlier terms, and is discarded when leadership ends or the shard splits. All methods
 * run on the shard's loop.
 */
public interface ShardService {
  /** Handles a request. Requests of one connection arrive in order, starting right at creation. */
  void onCall(Call call);

  /** Runs just before the open batch is sealed. What it writes or registers joins that batch. */
  void beforeSeal();

  /** Cancels timers. The host fails the unanswered calls, and the store must not be used again. */
  void stop();

  /** Returns the number of messages that this instance has stored or committed: its load so far. */
  default long getOperationCount() {
    return 0;
  }

  /** Returns a route key that divides the recent load about evenly, if there is one. */
  default OptionalLong chooseSplitKey() {
    return OptionalLong.empty();
  }

  /**
   * Prepares to give the route keys from {@code splitKey} upward to a new shard. The service either
   * passes false and continues, or writes the new shard's own rows under {@code splitKey} and
   * passes true. In that case the host seals the open batch with the split inside the callback,
   * delivers no more calls, discards later writes and {@code afterCommit} actions, and stops the
   * service after that batch's actions ran.
   */
  default void prepareSplit(long splitKey, Consumer<Boolean> onPrepared) {
    onPrepared.accept(false);
  }
}
