package dev.tiller.simulator.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.verifier.load.LoadPlan;
import dev.tiller.verifier.load.LoadResult;
import dev.tiller.verifier.measurement.StepResult;
import dev.tiller.verifier.workload.Schedule;
import dev.tiller.verifier.workload.Workload;
import dev.tiller.verifier.workload.WorkloadBuilder;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Offers three brokers more than their disks can write, and then half of that limit again. */
class OverloadScenarioTest {
  /** Three disks of 40 MB/s at 7.5 KB per commit and a cost scale of 10. */
  private static final double LIMIT_COMMITS_PER_S = 1600;

  /** With 4 workers of 16 slots, a lease that waits for a long queue of writes limits the rate. */
  @ParameterizedTest
  @CsvSource({"8, 64, 0.9", "4, 16, 0.8"})
  void saturatedDisksKeepTheirRateAndRecover(int workerCount, int concurrency, double minFraction) {
    Workload workload =
        new WorkloadBuilder("main")
            .setField("queues.count", 50)
            .setField("keys.zipf", 0.4)
            .setField("producers.count", 8)
            .setStageField("workers", workerCount)
            .setStageField("concurrency", concurrency)
            .setStageField("lease_ms", 10_000)
            .setHandlerTime(3, 20)
            .build();
    List<Double> sendRates = List.of(400.0, 1050.0, 1050.0, 400.0, 400.0, 400.0, 400.0);
    LoadPlan plan =
        new LoadPlan("main", workload, Schedule.create(4, 4, sendRates, List.of()), true);
    FleetSpec spec = new FleetSpec(1, 3, 2, 10, 1, 40, 1, 2, 2, 1, Map.of());

    LoadResult result = new FleetSimulation(spec).runLoads(List.of(plan), null).loads().get(0);

    assertThat(result.passed()).isTrue();
    assertThat(result.steps().subList(1, 3))
        .extracting(StepResult::commitsPerS)
        .allMatch(rate -> rate >= minFraction * LIMIT_COMMITS_PER_S);
    assertThat(result.lastStep().latencyMs().p99()).isLessThan(1000);
    assertThat(result.lastStep().sendsPerS()).isGreaterThan(0.98 * 400);
  }
}
