package dev.tiller.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class SyncLatencyTest {
  private static final long MS = 1_000_000;

  private final SyncLatency latency = new SyncLatency(32_000_000);

  @Test
  void longSyncsAreLearnedAndKeptUnderLoad() {
    recordFlushes(32_000, 50 * MS);
    assertThat(latency.getLatencyNanos()).isEqualTo(49 * MS);

    recordFlushes(10_000_000, 50 * MS);
    assertThat(latency.getLatencyNanos()).isEqualTo(49 * MS);

    latency.recordFlush(32_000, 2 * MS);
    assertThat(latency.getLatencyNanos()).isEqualTo(2 * MS);
  }

  @Test
  void saturatedDiskAndOneStallRaiseNothing() {
    recordFlushes(6_000_000, 100 * MS);
    latency.recordFlush(4096, 3000 * MS);
    recordFlushes(6_000_000, 100 * MS);

    assertThat(latency.getLatencyNanos()).isZero();
  }

  /** A disk without a byte limit takes 40 MB/s, and then the 30 MB/s that admission leaves. */
  @Test
  @ExpectedToFail(
      value = "A large batch explains a long flush, so a sync that slows under load is congestion",
      withExceptions = AssertionError.class)
  void syncsThatBecomeLongUnderLoadAreLearned() {
    recordFlushes(40_000, MS);

    recordFlushes(2_400_000, 60 * MS);
    recordFlushes(1_800_000, 60 * MS);

    assertThat(latency.getLatencyNanos()).isGreaterThan(40 * MS);
  }

  private void recordFlushes(long sizeBytes, long durationNanos) {
    for (int count = 0; count < 100; count++) {
      latency.recordFlush(sizeBytes, durationNanos);
    }
  }
}
