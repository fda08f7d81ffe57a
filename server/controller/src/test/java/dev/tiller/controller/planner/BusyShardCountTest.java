package dev.tiller.controller.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.controller.PlannerSettings;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BusyShardCountTest {
  @ParameterizedTest
  @CsvSource({"3, 0, 3", "3, 1, 3", "3, 4, 8", "8, 6, 12", "9, 4, 4", "200, 8, 8"})
  void followsTheReportedLoops(int brokerCount, int loopCount, int expectedCount) {
    assertThat(
            BusyShardCount.computeCountPerBroker(brokerCount, loopCount, PlannerSettings.DEFAULT))
        .isEqualTo(expectedCount);
  }
}
