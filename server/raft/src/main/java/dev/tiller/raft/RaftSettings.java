package dev.tiller.raft;

import dev.tiller.settings.Setting;
import dev.tiller.settings.SettingDefaults;

/** Timeouts and size limits of a {@link RaftNode}. A leader sends heartbeats on every tick. */
public record RaftSettings(
    @Setting(
            name = "election-ticks",
            defaultValue = "10",
            min = "" + RaftSettings.MIN_ELECTION_TICKS,
            max = "1000",
            description =
                "The minimum election timeout. Each timeout is drawn from 1 to 1.5 times "
                    + "this.")
        int electionTicks,
    @Setting(
            name = "demotion-ticks",
            defaultValue = "120",
            min = "" + RaftSettings.MIN_ELECTION_TICKS,
            max = "1000000",
            isPublic = true,
            description =
                "The ticks after which a silent replica is "
                    + "[demoted](guarantees.md#faults). Each shard's leader applies its own "
                    + "value.")
        int demotionTicks,
    @Setting(
            name = "max-append-bytes",
            defaultValue = "1 MiB",
            max = Setting.MAX_BATCH_SIZE,
            description =
                "The size at which an append request takes no further entry, and the base"
                    + " size of a WAL read.")
        int maxAppendBytes,
    @Setting(
            name = "max-inflight-bytes",
            defaultValue = "12 MiB",
            description =
                "Unacknowledged bytes per follower at which the leader stops sending, "
                    + "unless the follower is catching up.")
        long maxInflightBytes,
    @Setting(
            name = "max-cached-bytes",
            defaultValue = "4 MiB",
            description = "Bytes of entries in memory above which flushed entries are evicted.")
        long maxCachedBytes) {
  /** Leaves room for the election's tie-break interval and for one late heartbeat. */
  public static final int MIN_ELECTION_TICKS = 4;

  /** Production values, for a tick of 100 ms. */
  public static final RaftSettings DEFAULTS = SettingDefaults.createDefaults(RaftSettings.class);

  private static final long MIN_CATCH_UP_WINDOW_BYTES = 1 << 20;

  public RaftSettings {
    if (electionTicks < MIN_ELECTION_TICKS) {
      throw new IllegalArgumentException(
          "electionTicks " + electionTicks + " is below " + MIN_ELECTION_TICKS);
    }
    if (demotionTicks < 1) {
      throw new IllegalArgumentException("demotionTicks " + demotionTicks + " must be positive");
    }
    if (maxAppendBytes < 1 || maxInflightBytes < 1 || maxCachedBytes < 1) {
      throw new IllegalArgumentException(
          "maxAppendBytes %d, maxInflightBytes %d and maxCachedBytes %d must be positive"
              .formatted(maxAppendBytes, maxInflightBytes, maxCachedBytes));
    }
  }

  /**
   * Returns the window of a replica that is behind, whether it receives entries or a snapshot's
   * changes. The quorum of a saturated shard uses all of {@code maxInflightBytes}, so that window
   * would never let it gain. The minimum keeps a small window from limiting it by latency.
   */
  public long getCatchUpWindowBytes() {
    return Math.max(2 * maxInflightBytes, MIN_CATCH_UP_WINDOW_BYTES);
  }
}
