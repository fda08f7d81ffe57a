package dev.tiller.queue.flow;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.testsupport.ManualEventLoop;
import org.junit.jupiter.api.Test;

class LeaseDurationEstimatorTest {
  private static final long NANOS_PER_MS = 1_000_000;

  private final ManualEventLoop loop = new ManualEventLoop();
  private final LeaseDurationEstimator estimator = new LeaseDurationEstimator();
  private int leaseCount;

  @Test
  void durationIsUnboundedBeforeTheFirstLease() {
    assertThat(estimator.getDurationNanos(loop)).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void overlappingLeasesGiveTheirDurationAndNotTheIntervalOfTheirEnds() {
    for (int index = 0; index < 100; index++) {
      if (leaseCount == 10) {
        endLease();
      }
      startLease();
      loop.advanceMs(5);
    }

    // A measurement starts between an end and the next start, so it may lack one lease.
    assertThat(estimator.getDurationNanos(loop)).isBetween(45 * NANOS_PER_MS, 50 * NANOS_PER_MS);
  }

  @Test
  void timeWithoutALeaseDoesNotCount() {
    completeLease(20);
    loop.advanceMs(500);
    assertThat(estimator.getDurationNanos(loop)).isEqualTo(20 * NANOS_PER_MS);

    completeLease(10);

    assertThat(estimator.getDurationNanos(loop)).isEqualTo(10 * NANOS_PER_MS);
  }

  @Test
  void durationGrowsWhileNoLeaseEnds() {
    completeLease(20);
    startLease();
    assertThat(estimator.getDurationNanos(loop)).isEqualTo(20 * NANOS_PER_MS);

    loop.advanceMs(5000);

    assertThat(estimator.getDurationNanos(loop)).isEqualTo(5000 * NANOS_PER_MS);
  }

  @Test
  void durationIsUnboundedAfterASecondWithoutALease() {
    completeLease(20);
    loop.advanceMs(1000);
    assertThat(estimator.getDurationNanos(loop)).isEqualTo(20 * NANOS_PER_MS);

    loop.advanceMs(1);

    assertThat(estimator.getDurationNanos(loop)).isEqualTo(Long.MAX_VALUE);
  }

  private void completeLease(long durationMs) {
    startLease();
    loop.advanceMs(durationMs);
    endLease();
  }

  private void startLease() {
    estimator.onLeaseStarted(++leaseCount, loop);
  }

  private void endLease() {
    estimator.onLeaseEnded(--leaseCount, loop);
  }
}
