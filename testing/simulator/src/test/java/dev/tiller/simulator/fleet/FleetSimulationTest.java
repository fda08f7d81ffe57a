package dev.tiller.simulator.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.verifier.load.LoadPlan;
import dev.tiller.verifier.workload.Schedule;
import dev.tiller.verifier.workload.Workload;
import dev.tiller.verifier.workload.WorkloadBuilder;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class FleetSimulationTest {
  @Test
  void aRunIsVerifiedAndRepeatable() {
    FleetSimulation.Result result = runFleet();

    assertThat(result.loads().get(0).passed()).isTrue();
    assertThat(result.loads().get(0).commits()).isEqualTo(200);
    assertThat(result.steps().get(0).brokers())
        .allSatisfy(broker -> assertThat(broker.cpuUtilization()).isStrictlyBetween(0.0, 1.0));
    assertThat(runFleet().steps()).isEqualTo(result.steps());
  }

  @ParameterizedTest
  @EnumSource(FleetFault.Kind.class)
  void faultReducesTheWorkOfABrokerAndLosesNothing(FleetFault.Kind kind) {
    FleetSimulation simulation = createSimulation();
    simulation.setFault(new FleetFault(kind, 500));

    FleetSimulation.Result result = runLoad(simulation, 7);

    assertThat(result.loads().get(0).passed()).isTrue();
    assertThat(result.loads().get(0).commits()).isEqualTo(1400);
    FleetActivity activity = result.steps().get(0);
    assertThat(activity.computePercentile(0, BrokerActivity::cpuUtilization))
        .isLessThan(activity.computePercentile(50, BrokerActivity::cpuUtilization) / 2);
  }

  private static FleetSimulation.Result runFleet() {
    return runLoad(createSimulation(), 1);
  }

  private static FleetSimulation createSimulation() {
    return new FleetSimulation(new FleetSpec(1, 3, 4, 40, 2, 1000, 3, 40, 2, 1, Map.of()));
  }

  private static FleetSimulation.Result runLoad(FleetSimulation simulation, int durationSeconds) {
    Workload workload =
        new WorkloadBuilder("main")
            .setLoad(100, 0, durationSeconds)
            .setField("queues.count", 4)
            .build();
    LoadPlan plan = new LoadPlan("main", workload, Schedule.create(workload), true);
    return simulation.runLoads(List.of(plan), null);
  }
}
