package dev.tiller.controller;

/**
 * Parameters of placement, repair, splitting and balancing.
 *
 * @param shardsPerBroker the initial shards of each broker, and the fewest busy ones that it should
 *     lead
 * @param repairDelayMs a broker that is down this long has its replicas replaced
 * @param loadWindowMs how long an imbalance must last; the time constants of load averages are
 *     multiples of it
 * @param minSplitOperationsPerS a shard with less load is never split by load
 * @param maxShardBytes a larger shard is split
 * @param expectedSendsPerShard the least expected rate for which a shard is created in advance
 * @param maxMovesPerBroker the most replicas that one broker sends or receives at a time
 * @param maxPeerCount balancing moves no replica to a broker that would have more replication peers
 * @param mergeDelayMs a shard that is empty for this long is merged; also the interval of that
 *     check
 */
public record PlannerSettings(
    int shardsPerBroker,
    int repairDelayMs,
    int loadWindowMs,
    int minSplitOperationsPerS,
    long maxShardBytes,
    int expectedSendsPerShard,
    int maxMovesPerBroker,
    int maxPeerCount,
    int mergeDelayMs) {
  /** The production settings. */
  public static final PlannerSettings DEFAULT =
      new PlannerSettings(3, 30_000, 2000, 500, 4L << 30, 1000, 2, 12, 30_000);

  /** No shard is split once the cluster has this many. */
  public static final int MAX_SHARD_COUNT = 65_536;

  /** A smaller shard is copied in about a second. */
  public static final long SMALL_SHARD_BYTES = 128L << 20;

  /** The highest {@link #shardsPerBroker}. */
  public static final int MAX_SHARDS_PER_BROKER = 64;

  /** Checks the range of each setting. */
  public PlannerSettings {
    if (shardsPerBroker < 1 || shardsPerBroker > MAX_SHARDS_PER_BROKER) {
      throw new IllegalArgumentException(
          "shardsPerBroker is %d but must be from 1 to %d"
              .formatted(shardsPerBroker, MAX_SHARDS_PER_BROKER));
    }
    requireAtLeast("repairDelayMs", repairDelayMs, 0);
    requireAtLeast("mergeDelayMs", mergeDelayMs, 1);
    requireAtLeast("loadWindowMs", loadWindowMs, 2);
    requireAtLeast("minSplitOperationsPerS", minSplitOperationsPerS, 1);
    requireAtLeast("maxShardBytes", maxShardBytes, 1);
    requireAtLeast("expectedSendsPerShard", expectedSendsPerShard, 1);
    requireAtLeast("maxMovesPerBroker", maxMovesPerBroker, 1);
  }

  private static void requireAtLeast(String parameter, long value, long min) {
    if (value < min) {
      throw new IllegalArgumentException(
          "%s is %d but must be at least %d".formatted(parameter, value, min));
    }
  }
}
