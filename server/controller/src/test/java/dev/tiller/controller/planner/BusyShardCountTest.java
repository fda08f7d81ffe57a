package dev.tiller.controller.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.controller.PlannerSettings;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BusyShardCountTest {
  @ParameterizedTest
  @CsvSource({"3, 0, 9", "3, 1, 9", "3, 4, 24", "8, 6, 96", "9, 4, 36", "200, 8, 1600"})
  void followsTheReportedLoops(int brokerCount, int loopCount, int expectedCount) {
    BrokerCapacity capacity = new BrokerCapacity(1, false, false, Map.of(), 0, loopCount);
    List<BrokerView> brokers =
        IntStream.rangeClosed(1, brokerCount)
            .mapToObj(
                brokerId ->
                    new BrokerView(
                        brokerId, "", BrokerView.State.UP, false, false, 1, false, capacity))
            .toList();
    ClusterView view = new ClusterView(0, brokers, List.of(), 0, ExpectedRates.NONE, true);
    Projection projection = new Projection(view, Plan.EMPTY, PlannerSettings.DEFAULT);

    assertThat(
            BusyShardCount.computeCount(projection.getEligibleBrokers(), PlannerSettings.DEFAULT))
        .isEqualTo(expectedCount);
  }
}
