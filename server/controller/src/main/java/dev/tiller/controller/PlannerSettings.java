package dev.tiller.controller;

import dev.tiller.settings.Setting;
import dev.tiller.settings.SettingDefaults;

/** Parameters of placement, repair, splitting and balancing. */
public record PlannerSettings(
    @Setting(
            name = "shards-per-broker",
            defaultValue = "3",
            max = "" + PlannerSettings.MAX_SHARDS_PER_BROKER,
            isPublic = true,
            description =
                "Initial shards per broker. Load is divided into at least as many, and "
                    + "into [one or two per event "
                    + "loop](internals/placement.md#before-the-traffic).")
        int shardsPerBroker,
    @Setting(
            name = "repair-delay-ms",
            defaultValue = "30 s",
            min = "0",
            isPublic = true,
            description =
                "A broker that is down this long has its replicas replaced. Raise it if a"
                    + " reboot takes longer.")
        int repairDelayMs,
    @Setting(
            name = "load-window-ms",
            defaultValue = "2 s",
            min = "100 ms",
            max = "10 m",
            description =
                "How long an imbalance must last. The time constants of load averages are"
                    + " multiples of it.")
        int loadWindowMs,
    @Setting(
            name = "min-split-operations-per-s",
            defaultValue = "500",
            description = "A shard with less load is never split by load.")
        int minSplitOperationsPerS,
    @Setting(
            name = "max-shard-bytes",
            defaultValue = "4 GiB",
            min = "1 MiB",
            isPublic = true,
            description = "The size at which a shard splits.")
        long maxShardBytes,
    @Setting(
            name = "expected-sends-per-shard",
            defaultValue = "1000",
            description = "The least expected rate for which a shard is created in advance.")
        int expectedSendsPerShard,
    @Setting(
            name = "max-moves-per-broker",
            defaultValue = "2",
            isPublic = true,
            description = "Replicas that a broker sends or receives at a time.")
        int maxMovesPerBroker,
    @Setting(
            name = "max-peer-count",
            defaultValue = "20",
            isPublic = true,
            description =
                "Balancing moves no replica to a broker that would then have more "
                    + "replication peers.")
        int maxPeerCount,
    @Setting(
            name = "merge-delay-ms",
            defaultValue = "60 s",
            min = "100 ms",
            isPublic = true,
            description =
                "How long a shard is empty before it merges, and so answers repeated commits.")
        int mergeDelayMs) {
  /** The production settings. */
  public static final PlannerSettings DEFAULT =
      SettingDefaults.createDefaults(PlannerSettings.class);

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
