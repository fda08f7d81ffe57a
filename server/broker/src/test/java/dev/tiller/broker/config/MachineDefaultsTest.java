package dev.tiller.broker.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MachineDefaultsTest {
  private static final String LOOP_COUNT = "loop-count";

  @ParameterizedTest
  @CsvSource({"1, 4096, 1", "6, 3072, 6", "32, 512, 4", "32, 2048, 8", "64, 32768, 16"})
  void loopCountFollowsCoresAndHeap(int coreCount, long heapMib, String expectedCount) {
    assertThat(new MachineDefaults(coreCount, heapMib << 20).addDefaults(Map.of()))
        .isEqualTo(Map.of(LOOP_COUNT, expectedCount));
  }

  @Test
  void keepsAConfiguredLoopCount() {
    assertThat(new MachineDefaults(6, 4L << 30).addDefaults(Map.of(LOOP_COUNT, "2")))
        .containsEntry(LOOP_COUNT, "2");
  }
}
