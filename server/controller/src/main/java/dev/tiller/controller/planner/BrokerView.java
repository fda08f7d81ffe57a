package dev.tiller.controller.planner;

/**
 * What the planner knows about a broker.
 *
 * @param warmingUp it became the leader of a shard, or had an unverified replica, within the last
 *     load window
 * @param freeDiskBytes the space that new replicas may take, or 0 if it must receive none
 * @param missingData a shard waits for data that it lacks, so it may run without its volume
 */
public record BrokerView(
    int brokerId,
    String zone,
    State state,
    boolean draining,
    boolean warmingUp,
    long freeDiskBytes,
    boolean missingData,
    BrokerCapacity capacity) {
  /** A broker needs this many times a new replica's size in free space. */
  private static final int DISK_HEADROOM_FACTOR = 2;

  /** A broker's liveness, from best to worst. */
  public enum State {
    UP,
    /** It sends heartbeats, but is much slower than the others. */
    SLOW,
    /** It is shutting down, or has not yet reported to a new controller leader. */
    TRANSITIONING,
    DOWN,
    /** It has been down for the repair delay, or slow for twice as long. */
    FAILED
  }

  /** Returns whether {@code freeDiskBytes} suffice for new replicas of {@code replicaBytes}. */
  public static boolean canStoreBytes(long freeDiskBytes, long replicaBytes) {
    return freeDiskBytes > DISK_HEADROOM_FACTOR * replicaBytes;
  }

  /** Returns whether the broker may be given a replica or a leadership. */
  boolean isEligible() {
    return state == State.UP && !draining;
  }

  /** Returns whether the move of {@code shard} to this broker must be cancelled. */
  boolean isUnfitAsTarget(ShardView shard) {
    return isLeaving()
        || state == State.DOWN
        || shard.unreachableIds().contains(brokerId)
        || (isRunning() && freeDiskBytes == 0 && !shard.targetExempt());
  }

  /** Returns whether the broker sends heartbeats. A shard that needs a split may make it slow. */
  boolean isRunning() {
    return state == State.UP || state == State.SLOW;
  }

  /** Returns whether the broker's replicas must be replaced. */
  boolean isLeaving() {
    return state == State.FAILED || draining;
  }
}
