package dev.tiller.queue.flow;

import static com.google.common.primitives.Doubles.constrainToRange;

import dev.tiller.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * Shares one loop among the {@link TokenBucket}s of its shards. A round divides a bounded amount
 * equally among the flows that need it, and the loop handles all its input between two rounds.
 * Rounds therefore follow each other as fast as the loop finishes the work that they admit,
 * whatever the latency of the network. Owned by that loop. See docs/internals/flow-control.md.
 */
public final class FlowScheduler {
  /**
   * A saturated loop's rounds last this long, so its system calls serve many messages each. Longer
   * ones admit bursts that other loops must finish. See journal/steady-rate.md.
   */
  private static final long TARGET_ROUND_NANOS = 2_000_000;

  private static final double MAX_ROUND_CHANGE_FACTOR = 1.125;
  private static final int MAX_ROUND_FACTOR = 32;
  private static final long LONG_ITERATION_NANOS = 10_000_000;
  private static final int MAX_LONG_ITERATION_FACTOR = 4;

  /** Above the 1 ms to which a loop with spare time extends its iterations. */
  private static final long SATURATED_DELAY_NANOS = 2_000_000;

  private static final double DELAY_WINDOW_NANOS = 100e6;
  private static final long RATE_LIMITED_ROUND_INTERVAL_MS = 1;

  private final EventLoop loop;
  private final FlowSettings settings;

  /** The flows that need a refill, in the order of their turns. */
  private final ArrayDeque<TokenBucket> flows = new ArrayDeque<>();

  private final List<TokenBucket> roundFlows = new ArrayList<>();

  private long chargedBytes;
  private long roundNanos;
  private long roundBytes;
  private double roundFactor = 1;
  private long scheduledAtNanos;

  /** The moving average of the time for which a round has waited for the loop. */
  private double delayNanos;

  /** Whether the flows took the whole of the last round. */
  private boolean exhausted;

  private boolean roundScheduled;
  private boolean timerScheduled;

  /** Creates the scheduler of {@code loop}. */
  public FlowScheduler(EventLoop loop, FlowSettings settings) {
    this.loop = loop;
    this.settings = settings;
    roundNanos = loop.getMonotonicNanos();
    roundBytes = settings.roundBytes();
  }

  FlowSettings getSettings() {
    return settings;
  }

  /** Returns when the last round started. */
  long getRoundNanos() {
    return roundNanos;
  }

  /** Returns the size of the last round. */
  long getRoundBytes() {
    return roundBytes;
  }

  /** Returns the recent wait of a round for the loop, or 0 unless the loop is saturated. */
  double getSaturationDelayNanos() {
    return delayNanos < SATURATED_DELAY_NANOS ? 0 : delayNanos;
  }

  void addFlow(TokenBucket flow) {
    flows.add(flow);
  }

  /** Starts a round before light traffic can exhaust a balance, but not for each message. */
  void onCostCharged(long costBytes) {
    chargedBytes += costBytes;
    if (chargedBytes >= settings.getBurstBytes() / 2) {
      scheduleRound();
    }
  }

  void scheduleRound() {
    if (!roundScheduled) {
      roundScheduled = true;
      scheduledAtNanos = loop.getMonotonicNanos();
      loop.executeAfterPoll(
          () -> {
            roundScheduled = false;
            runRound();
          });
    }
  }

  private void runRound() {
    chargedBytes = 0;
    long nowNanos = loop.getMonotonicNanos();
    roundBytes = computeRoundBytes(nowNanos - roundNanos);
    double weight = Math.min(1, (nowNanos - roundNanos) / DELAY_WINDOW_NANOS);
    delayNanos += weight * ((nowNanos - scheduledAtNanos) - delayNanos);
    roundNanos = nowNanos;
    exhausted = refillFlows();
    roundFlows.forEach(TokenBucket::finishRound);
    roundFlows.clear();
    if (exhausted) {
      scheduleRound();
    } else if (!flows.isEmpty()) {
      scheduleRateLimitedRound();
    }
  }

  /**
   * Adjusts the size of consecutive rounds to {@link #TARGET_ROUND_NANOS}. Other work, such as that
   * for many connections or followers, can make every iteration long. Small rounds would then
   * starve the flows without making the loop fast.
   */
  private long computeRoundBytes(long elapsedNanos) {
    if (elapsedNanos > (exhausted ? 0 : TARGET_ROUND_NANOS)) {
      double changeFactor =
          constrainToRange(
              (double) TARGET_ROUND_NANOS / elapsedNanos,
              1 / MAX_ROUND_CHANGE_FACTOR,
              MAX_ROUND_CHANGE_FACTOR);
      roundFactor = constrainToRange(roundFactor * changeFactor, 1, MAX_ROUND_FACTOR);
    }
    double minFactor =
        Math.min(MAX_LONG_ITERATION_FACTOR, (double) elapsedNanos / LONG_ITERATION_NANOS);
    return (long) (settings.roundBytes() * Math.max(roundFactor, minFactor));
  }

  /** Gives slices in rotation, and returns whether the flows took the whole round. */
  private boolean refillFlows() {
    long sliceBytes = settings.getSliceBytes();
    long remainingBytes = roundBytes;
    while (remainingBytes > 0 && !flows.isEmpty()) {
      TokenBucket flow = flows.remove();
      if (flow.tryJoinRound()) {
        roundFlows.add(flow);
      }
      remainingBytes -= flow.refillBalance(sliceBytes);
    }
    return remainingBytes <= 0;
  }

  private void scheduleRateLimitedRound() {
    if (!timerScheduled && !roundScheduled) {
      timerScheduled = true;
      loop.schedule(
          RATE_LIMITED_ROUND_INTERVAL_MS,
          () -> {
            timerScheduled = false;
            scheduleRound();
          });
    }
  }
}
