package dev.tiller.queue.flow;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.DoubleSummaryStatistics;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the controller against a disk at which three quarters of a send's writes arrive later. */
class AdmissionRateTest {
  private static final int OUTPUT_DELAY_MS = 100;

  private final AdmissionRate rate = new AdmissionRate(FlowSettings.DEFAULT);
  private final ArrayDeque<Double> delayedBytes =
      new ArrayDeque<>(Collections.nCopies(OUTPUT_DELAY_MS, 0.0));
  private long nowMs;
  private double pendingBytes;
  private double limitBytesPerS = AdmissionRate.UNLIMITED;
  private DoubleSummaryStatistics delaysMs = new DoubleSummaryStatistics();

  @ParameterizedTest
  @ValueSource(doubles = {5e6, 50e6, 500e6})
  void overloadKeepsTheDiskBusyAtAShortDelay(double capacityBytesPerS) {
    runLoad(capacityBytesPerS, 0.7, 2000);
    assertThat(limitBytesPerS).isEqualTo(AdmissionRate.UNLIMITED);
    runLoad(capacityBytesPerS, 1.5, 3000);

    assertThat(runLoad(capacityBytesPerS, 1.5, 10_000)).isBetween(0.97, 1.03);
    assertThat(delaysMs.getMax()).isLessThan(80);

    assertThat(runLoad(capacityBytesPerS, 0.7, 2000)).isGreaterThan(0.69);
    assertThat(limitBytesPerS).isEqualTo(AdmissionRate.UNLIMITED);
  }

  @Test
  void briefDelayLimitsNothing() {
    for (nowMs = 1; nowMs < 10_000; nowMs++) {
      double delayMs = nowMs % 100 < 80 ? 200 : 0;

      assertThat(rate.updateRate(nowMs, delayMs, 0, false)).isEqualTo(AdmissionRate.UNLIMITED);
    }
  }

  @Test
  void delayThatOthersCauseSlowsAShardWithoutStoppingIt() {
    runLoad(50e6, 0.5, 3000);
    for (long endMs = nowMs + 3000; nowMs < endMs; nowMs++) {
      limitBytesPerS = rate.updateRate(nowMs, 80, 0, true);
    }

    assertThat(limitBytesPerS).isBetween(0.3 * 25e6, 0.8 * 25e6);
  }

  @Test
  void shardKeepsPartOfALogThatOthersFill() {
    for (nowMs = 1; nowMs < 600_000; nowMs++) {
      limitBytesPerS = rate.updateRate(nowMs, 300, 40e6, true);
    }

    assertThat(limitBytesPerS).isEqualTo(10e6);
  }

  /** Offers a fraction of the capacity, and returns the fraction that is admitted. */
  private double runLoad(double capacityBytesPerS, double offeredFraction, int durationMs) {
    delaysMs = new DoubleSummaryStatistics();
    double offeredBytesPerS = offeredFraction * capacityBytesPerS;
    double totalBytes = 0;
    for (int count = 0; count < durationMs; count++) {
      double delayMs = 1000 * pendingBytes / capacityBytesPerS;
      delaysMs.accept(delayMs);
      limitBytesPerS =
          rate.updateRate(++nowMs, delayMs, capacityBytesPerS, limitBytesPerS < offeredBytesPerS);
      double admittedBytes = Math.min(limitBytesPerS, offeredBytesPerS) / 1000;
      rate.recordAdmission((long) admittedBytes);
      totalBytes += admittedBytes;
      delayedBytes.add(0.75 * admittedBytes);
      pendingBytes += 0.25 * admittedBytes + delayedBytes.remove();
      pendingBytes = Math.max(0, pendingBytes - capacityBytesPerS / 1000);
    }
    return 1000 * totalBytes / durationMs / capacityBytesPerS;
  }
}
