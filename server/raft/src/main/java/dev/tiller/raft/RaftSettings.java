package dev.tiller.raft;

/**
 * Timeouts and size limits of a {@link RaftNode}. A leader sends heartbeats on every tick.
 *
 * @param electionTicks minimum election timeout; each timeout is drawn from 1 to 1.5 times this
 * @param demotionTicks silence of one of three voters after which the leader demotes it
 * @param maxAppendBytes size at which an append request takes no further entry, and the base size
 *     of a WAL read
 * @param maxInflightBytes unacknowledged bytes per follower at which the leader stops sending,
 *     unless the follower is catching up
 * @param maxCachedBytes bytes of entries in memory above which flushed entries are evicted
 */
public record RaftSettings(
    int electionTicks,
    int demotionTicks,
    int maxAppendBytes,
    long maxInflightBytes,
    long maxCachedBytes) {
  /** Leaves room for the election's tie-break interval and for one late heartbeat. */
  public static final int MIN_ELECTION_TICKS = 4;

  /** Production values, for a tick of 100 ms. */
  public static final RaftSettings DEFAULTS = new RaftSettings(10, 60, 1 << 20, 8 << 20, 16 << 20);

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
