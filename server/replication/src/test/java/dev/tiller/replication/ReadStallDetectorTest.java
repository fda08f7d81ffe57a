package dev.tiller.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ReadStallDetectorTest {
  private static final int TICK_MS = 100;

  private final AtomicLong graceDeadlineMs = new AtomicLong(Long.MIN_VALUE);
  private final ReadStallDetector detector = new ReadStallDetector(TICK_MS, graceDeadlineMs);
  private long nowMs;

  @Test
  void shortReadsDoNotMaskAHungRead() {
    detector.recordSubmission();
    for (int count = 0; count < 10; count++) {
      completeRead(500);
    }

    assertThat(measureStallMs(detector, TICK_MS)).isEqualTo(5100);
  }

  @Test
  void gracePeriodCoversOtherLoopsForAtMostAMinute() {
    completeRead(3_600_000);
    ReadStallDetector otherDetector = new ReadStallDetector(TICK_MS, graceDeadlineMs);
    otherDetector.recordSubmission();

    assertThat(measureStallMs(otherDetector, 60_000)).isZero();
    assertThat(measureStallMs(otherDetector, 5000)).isBetween(5000L, 5000L + TICK_MS);
  }

  private void completeRead(int durationMs) {
    long submissionTick = detector.recordSubmission();
    measureStallMs(detector, durationMs);
    detector.recordCompletion(submissionTick, nowMs);
  }

  private long measureStallMs(ReadStallDetector target, int durationMs) {
    long stallMs = 0;
    for (int count = 0; count < durationMs / TICK_MS; count++) {
      nowMs += TICK_MS;
      stallMs = target.recordTick(nowMs);
    }
    return stallMs;
  }
}
