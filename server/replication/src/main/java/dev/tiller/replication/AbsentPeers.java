package dev.tiller.replication;

import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/**
 * Times the silence of each peer across all shards, so that no election, transfer or split delays a
 * demotion. Only the time in which this broker expects frames counts: two followers exchange none.
 * A peer that refuses connections has probably exited, and would return unverified, so it is absent
 * after half of the delay. See {@code journal/voter-demotion.md}. Thread-safe.
 */
final class AbsentPeers {
  /** The election timeouts for which a silence continues without an expectation. */
  private static final int MAX_GAP_TIMEOUT_COUNT = 2;

  private record Silence(long deadlineMs, long lastExpectationMs) {}

  private final Map<Integer, Silence> silencesByPeer = new ConcurrentHashMap<>();
  private final LongSupplier monotonicMs;
  private final long delayMs;
  private final long maxGapMs;

  AbsentPeers(ReplicationSettings settings, LongSupplier monotonicMs) {
    this.monotonicMs = monotonicMs;
    delayMs = (long) settings.raft().demotionTicks() * settings.tickMs();
    maxGapMs = (long) MAX_GAP_TIMEOUT_COUNT * settings.raft().electionTicks() * settings.tickMs();
  }

  void recordFrame(int brokerId) {
    silencesByPeer.remove(brokerId);
  }

  /** Call it at each tick for a leader's followers and for a follower's leader. */
  void recordExpectation(int brokerId) {
    continueSilence(brokerId, delayMs);
  }

  void recordRefusal(int brokerId) {
    continueSilence(brokerId, delayMs / 2);
  }

  boolean isAbsent(int brokerId) {
    Silence silence = silencesByPeer.get(brokerId);
    return silence != null && silence.lastExpectationMs() >= silence.deadlineMs();
  }

  /** Returns the time until a peer is absent, if it has been silent for an election timeout. */
  OptionalLong findRemainingMs(int brokerId) {
    Silence silence = silencesByPeer.get(brokerId);
    long nowMs = monotonicMs.getAsLong();
    return silence == null
            || nowMs - silence.lastExpectationMs() > maxGapMs
            || silence.deadlineMs() - nowMs > delayMs - maxGapMs / MAX_GAP_TIMEOUT_COUNT
        ? OptionalLong.empty()
        : OptionalLong.of(Math.max(0, silence.deadlineMs() - nowMs));
  }

  /** Makes a peer absent within {@code maxRemainingMs}, unless a frame arrives from it. */
  void continueSilence(int brokerId, long maxRemainingMs) {
    long nowMs = monotonicMs.getAsLong();
    silencesByPeer.merge(
        brokerId,
        new Silence(nowMs + maxRemainingMs, nowMs),
        (earlier, started) ->
            nowMs - earlier.lastExpectationMs() > maxGapMs
                ? started
                : new Silence(Math.min(earlier.deadlineMs(), started.deadlineMs()), nowMs));
  }
}
