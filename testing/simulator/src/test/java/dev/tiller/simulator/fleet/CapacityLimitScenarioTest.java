package dev.tiller.simulator.fleet;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.verifier.load.LoadPlan;
import dev.tiller.verifier.load.LoadResult;
import dev.tiller.verifier.measurement.StepResult;
import dev.tiller.verifier.workload.Schedule;
import dev.tiller.verifier.workload.WorkloadBuilder;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Open bugs of brokers that lack CPU time. A wrong effect is never an expected failure. */
class CapacityLimitScenarioTest {
  /** With a speed ratio of 1, the last step has a p99 of 240 ms. */
  @Test
  @ExpectedToFail(
      value = "A slow broker stores the outputs that fast ones admit, and its own sends wait",
      withExceptions = AssertionError.class)
  void brokersOfUnequalSpeedRecoverFromAnOverload() {
    WorkloadBuilder workload =
        new WorkloadBuilder("main")
            .setField("queues.count", 20)
            .setField("keys.zipf", 0.4)
            .setField("producers.count", 8)
            .setStageField("workers", 8)
            .setHandlerTime(3, 20);
    Schedule schedule = Schedule.create(1, 4, List.of(80.0, 240.0, 240.0, 80.0, 80.0), List.of());
    FleetSpec spec = new FleetSpec(1, 4, 1, 40, /* speedRatio= */ 4, 1000, 1, 2, 2, 1, Map.of());

    LoadResult result = runLoad(spec, workload, schedule);

    assertThat(result.lastStep().latencyMs().p99()).isLessThan(1000);
  }

  @Test
  @ExpectedToFail(
      value = "A queue's commits wait in their worker's window behind those of all other queues",
      withExceptions = AssertionError.class)
  void backlogOfCommitsWith200OutputsStallsNoQueue() {
    WorkloadBuilder workload =
        new WorkloadBuilder("main")
            .setField("queues.count", 5)
            .setPayloadBytes(30)
            .setStageField("workers", 4)
            .setOutputCount(200);
    Schedule schedule = Schedule.create(0, 1, List.of(60.0, 0.1, 0.1, 0.1), List.of());
    FleetSpec spec = new FleetSpec(1, 3, 2, 20, 1, 1000, 1, 2, 2, 1, Map.of());

    LoadResult result = runLoad(spec, workload, schedule);

    assertThat(result.steps()).extracting(StepResult::maxStallMs).allMatch(ms -> ms <= 1000);
  }

  private static LoadResult runLoad(FleetSpec spec, WorkloadBuilder workload, Schedule schedule) {
    workload.setStageField("concurrency", 64).setStageField("lease_ms", 10_000);
    LoadPlan plan = new LoadPlan("main", workload.build(), schedule, true);
    LoadResult result = new FleetSimulation(spec).runLoads(List.of(plan), null).loads().get(0);
    checkState(result.passed(), "the verification failed: %s", result.verdict());
    return result;
  }
}
