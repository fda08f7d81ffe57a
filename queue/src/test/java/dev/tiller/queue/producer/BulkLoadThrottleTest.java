package dev.tiller.queue.producer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.queue.producer.BulkLoadThrottle.Sample;
import dev.tiller.queue.runtime.QueueServiceSettings;
import org.junit.jupiter.api.Test;

class BulkLoadThrottleTest {
  private static final long INTERVAL_MS = 500;
  private static final int STORED_PER_INTERVAL = 1000;
  private static final double CHECKPOINT_BYTES_PER_MS = 100_000;

  private Sample sample = new Sample(0, 0, 0, 0);
  private final BulkLoadThrottle throttle =
      new BulkLoadThrottle(new QueueServiceSettings.BulkLoad(50, 4 << 20), sample);

  @Test
  void loadBesideConsumedTrafficSettlesAtHalfOfTheCheckpointCapacity() {
    runLoad(CHECKPOINT_BYTES_PER_MS, 10);

    assertThat(throttle.getLimitBytesPerMs()).isBetween(48_000.0, 52_000.0);
  }

  @Test
  void limitEndsWhenNothingIsConsumed() {
    runLoad(CHECKPOINT_BYTES_PER_MS, 10);
    runLoad(CHECKPOINT_BYTES_PER_MS, 0);

    assertThat(throttle.getLimitBytesPerMs()).isInfinite();
  }

  @Test
  void limitEndsWhenTheLoadFalls() {
    runLoad(CHECKPOINT_BYTES_PER_MS, 10);
    runLoad(CHECKPOINT_BYTES_PER_MS / 10, 10);

    assertThat(throttle.getLimitBytesPerMs()).isInfinite();
  }

  @Test
  void loadThatWorkersKeepUpWithIsNotLimited() {
    runLoad(CHECKPOINT_BYTES_PER_MS, STORED_PER_INTERVAL * 9 / 10);

    assertThat(throttle.getLimitBytesPerMs()).isInfinite();
  }

  /** Models a broker whose smoothed checkpoint utilization is proportional to the send rate. */
  private void runLoad(double offeredBytesPerMs, int committedPerInterval) {
    for (int interval = 0; interval < 60; interval++) {
      double bytesPerMs = Math.min(offeredBytesPerMs, throttle.getLimitBytesPerMs());
      throttle.onSendStarted((long) (bytesPerMs * INTERVAL_MS));
      sample =
          new Sample(
              sample.timeMs() + INTERVAL_MS,
              sample.storedCount() + STORED_PER_INTERVAL,
              sample.committedCount() + committedPerInterval,
              0.75 * sample.checkpointUtilization() + 0.25 * bytesPerMs / CHECKPOINT_BYTES_PER_MS);
      throttle.updateLimit(sample);
    }
  }
}
