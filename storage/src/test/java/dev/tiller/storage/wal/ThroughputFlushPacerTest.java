package dev.tiller.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ThroughputFlushPacerTest {
  @ParameterizedTest
  @CsvSource({"10000, 50000", "100000, 500000", "600000, 1000000"})
  void intervalIsProportionalToTheWriteRateUpToOneMillisecond(long bytesPerMs, long expectedNanos) {
    ThroughputFlushPacer pacer = new ThroughputFlushPacer();
    long intervalNanos = 0;
    for (int i = 0; i < 1000; i++) {
      intervalNanos = pacer.updateInterval(bytesPerMs, 1_000_000);
    }

    assertThat(intervalNanos).isCloseTo(expectedNanos, withinPercentage(1));
  }
}
