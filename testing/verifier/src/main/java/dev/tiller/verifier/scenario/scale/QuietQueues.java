package dev.tiller.verifier.scenario.scale;

import dev.tiller.localcluster.LocalCluster;
import dev.tiller.verifier.load.LoadResult;
import dev.tiller.verifier.load.LoadRun;
import dev.tiller.verifier.scenario.ScenarioContext;
import dev.tiller.verifier.scenario.ScenarioReport;
import dev.tiller.verifier.workload.WorkloadBuilder;

/** Light, verified two-stage traffic on queues of its own, whose latency must not suffer. */
final class QuietQueues implements AutoCloseable {
  static final double MAX_P99_MS = 100;

  private static final int SENDS_PER_SECOND = 500;
  private static final int WARMUP_SECONDS = 2;
  private static final int MAX_SECONDS = 3600;

  private final LoadRun run;

  /** Starts the traffic and returns when its measurement has begun. */
  QuietQueues(ScenarioContext context, LocalCluster cluster, String name) {
    run =
        context.connectLoad(
            cluster,
            new WorkloadBuilder(name)
                .setLoad(SENDS_PER_SECOND, WARMUP_SECONDS, MAX_SECONDS)
                .setField("queues.count", 8)
                .setField("queues.zipf", 0)
                .setField("keys.count", 10_000)
                .setField("producers.count", 2)
                .setStageField("workers", 2));
    run.prepareAndStart();
    run.sleepUntilMeasuredTime(0);
  }

  /** Ends the traffic and checks its effects and its latency. */
  void finishAndCheck(ScenarioReport report) {
    run.stopSending();
    LoadResult result = report.expectVerified(run.finishAndVerify());
    report.expectAtMost(result.workload() + ".refused_sends", (double) result.refusedSends(), 0);
    report.expectP99AtMost(result, MAX_P99_MS);
  }

  @Override
  public void close() {
    run.close();
  }
}
