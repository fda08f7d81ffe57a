package dev.tiller.replication.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.DoubleSummaryStatistics;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs endless background work on a disk that gives it half of its time while the log waits. */
class BackgroundRateTest {
  private static final int TICK_MS = 100;

  private final BackgroundRate rate = new BackgroundRate(TICK_MS);
  private double pendingBytes;
  private DoubleSummaryStatistics delaysMs = new DoubleSummaryStatistics();

  @ParameterizedTest
  @ValueSource(doubles = {60e6, 250e6, 2000e6})
  void usesWhatTheLogLeavesOfAnyDisk(double diskBytesPerS) {
    runTicks(diskBytesPerS, 0.6, 10);

    assertThat(runTicks(diskBytesPerS, 0.6, 200)).isBetween(0.3, 0.4);
    assertThat(delaysMs.getMax()).isLessThan(40);
  }

  @Test
  void speedsUpOnceTheLogIsIdle() {
    runTicks(250e6, 0.8, 50);
    runTicks(250e6, 0, 20);

    assertThat(runTicks(250e6, 0, 10)).isGreaterThan(0.99);
  }

  @Test
  void keepsAShareOfACongestedDiskThatGrowsWithTheCheckpointPressure() {
    rate.updateRate(500, 100e6, 0);
    assertThat(rate.getBytesPerS()).isEqualTo(25_000_000);

    rate.updateRate(500, 100e6, 0.5);
    assertThat(rate.getBytesPerS()).isEqualTo(200_000_000);

    rate.updateRate(500, 0, 0);
    assertThat(rate.getBytesPerS()).isEqualTo(8 << 20);
  }

  @Test
  void urgentWriteIsReportedOnceAndLeavesTheLimitOfOtherWork() {
    rate.recordUrgentWrite();
    rate.updateRate(500, 100e6, 0);

    assertThat(rate.getBytesPerS()).isEqualTo(25_000_000);
    assertThat(rate.pollUrgentWrites()).isTrue();
    assertThat(rate.pollUrgentWrites()).isFalse();
  }

  /** Returns the fraction of the disk that the background work got. */
  private double runTicks(double diskBytesPerS, double logFraction, int tickCount) {
    delaysMs = new DoubleSummaryStatistics();
    double tickBytes = diskBytesPerS * TICK_MS / 1000;
    double totalBytes = 0;
    for (int count = 0; count < tickCount; count++) {
      pendingBytes += logFraction * tickBytes;
      double backgroundBytes =
          Math.min(
              rate.getBytesPerS() * TICK_MS / 1000.0,
              Math.max(tickBytes / 2, tickBytes - pendingBytes));
      pendingBytes = Math.max(0, pendingBytes - (tickBytes - backgroundBytes));
      totalBytes += backgroundBytes;
      double delayMs =
          pendingBytes == 0
              ? 0
              : 1000 * pendingBytes / (Math.max(0.5, logFraction) * diskBytesPerS);
      delaysMs.accept(delayMs);
      rate.recordUsage((long) backgroundBytes);
      rate.updateRate(delayMs, logFraction * diskBytesPerS, 0);
    }
    return totalBytes / tickCount / tickBytes;
  }
}
