package dev.tiller.verifier.scenario.scale;

import dev.tiller.localcluster.LocalCluster;
import dev.tiller.localcluster.Waiting;
import dev.tiller.verifier.load.LoadRun;
import dev.tiller.verifier.measurement.MetricNames;
import dev.tiller.verifier.measurement.StepResult.Latency;
import dev.tiller.verifier.scenario.Scenario;
import dev.tiller.verifier.scenario.ScenarioContext;
import dev.tiller.verifier.scenario.ScenarioReport;
import dev.tiller.verifier.workload.WorkloadBuilder;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.stream.IntStream;

/** Creates many queues, leaves them idle, and then spreads a low rate over all of them. */
public final class ManyQueuesScenario implements Scenario {
  private static final int QUEUES_PER_STAGE = 30_000;
  private static final int WORKERS_PER_STAGE = 10_000;
  private static final int SENDS_PER_SECOND = 1000;
  private static final Duration ATTACH_TIME = Duration.ofSeconds(15);
  private static final Duration IDLE_TIME = Duration.ofSeconds(15);
  private static final double MAX_LATENCY_RATIO = 1.25;

  @Override
  public String getName() {
    return "many-queues";
  }

  @Override
  public String getDescription() {
    return "60,000 queues are created quickly, cost little when idle and deliver without delay.";
  }

  @Override
  public void run(ScenarioContext context, ScenarioReport report) throws IOException {
    WorkloadBuilder quietWorkload =
        createWorkload("quiet_queues", context.applyScale(QUEUES_PER_STAGE))
            .setStageField("workers", context.applyScale(WORKERS_PER_STAGE));
    try (LocalCluster cluster = context.startCluster(3);
        BrokerProbe probe = new BrokerProbe(cluster);
        LoadRun run = context.connectLoad(cluster, quietWorkload)) {

      report.expectAtMost("creation_s", BrokerProbe.measureSeconds(run::createQueues), 60);
      context.warmUp(cluster, report);
      run.startWorkers();
      Waiting.sleep(ATTACH_TIME);
      report.expectAtMost("idle.busiest_broker_cores", measureBusiestBrokerCores(probe), 0.1);
      run.closeWorkers(ATTACH_TIME).join();

      run.start(Instant.now());
      Latency busy =
          report
              .expectVerified(context.runLoad(cluster, createWorkload("busy_queue", 1)))
              .lastStep()
              .latencyMs();
      Latency quiet = report.expectVerified(run.finishAndVerify()).lastStep().latencyMs();
      report.addFigure("busy_queue.p50_ms", busy.p50());
      report.addFigure("busy_queue.p99_ms", busy.p99());
      report.expectAtMost("quiet_queues.p50_ms", quiet.p50(), MAX_LATENCY_RATIO * busy.p50());
      report.addFigure("quiet_queues.p99_ms", quiet.p99());
      probe.checkResidentMemory(report, "quiet_queues");
    }
  }

  private static WorkloadBuilder createWorkload(String name, int queueCount) {
    return new WorkloadBuilder(name)
        .setLoad(SENDS_PER_SECOND, 10, 15)
        .setField("queues.count", queueCount)
        .setField("queues.zipf", 0)
        .setStageField("concurrency", 16);
  }

  private static double measureBusiestBrokerCores(BrokerProbe probe) {
    double[] beforeNs = probe.readMetric(MetricNames.CPU_TIME_NS).toArray();
    Waiting.sleep(IDLE_TIME);
    double[] afterNs = probe.readMetric(MetricNames.CPU_TIME_NS).toArray();
    return IntStream.range(0, afterNs.length)
        .mapToDouble(index -> (afterNs[index] - beforeNs[index]) / IDLE_TIME.toNanos())
        .max()
        .orElseThrow();
  }
}
