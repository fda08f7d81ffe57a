package dev.tiller.simulator.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.verifier.load.LoadPlan;
import dev.tiller.verifier.workload.Schedule;
import dev.tiller.verifier.workload.Workload;
import dev.tiller.verifier.workload.WorkloadBuilder;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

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

  private static FleetSimulation.Result runFleet() {
    Workload workload =
        new WorkloadBuilder("main").setLoad(100, 0, 1).setField("queues.count", 4).build();
    LoadPlan plan = new LoadPlan("main", workload, Schedule.create(workload), true);
    return new FleetSimulation(new FleetSpec(1, 3, 4, 40, 2, 3, 40, 2, 1, Map.of()))
        .runLoads(List.of(plan), null);
  }
}
