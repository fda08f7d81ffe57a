package dev.tiller.verifier.scenario.scale;

import dev.tiller.client.LowLevelClient;
import dev.tiller.client.Message;
import dev.tiller.client.ReceiveOptions;
import dev.tiller.client.StateChange;
import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.localcluster.LocalCluster;
import dev.tiller.verifier.fault.FaultInjector;
import dev.tiller.verifier.measurement.StepResult;
import dev.tiller.verifier.scenario.Scenario;
import dev.tiller.verifier.scenario.ScenarioContext;
import dev.tiller.verifier.scenario.ScenarioReport;
import dev.tiller.verifier.workload.WorkloadBuilder;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Measures what slow flushes cost, and shows that replies wait for them. */
public final class DurableAckScenario implements Scenario {
  private static final Duration SLOW_FLUSH = Duration.ofMillis(2);

  /** So much longer than a request without a flush that a premature reply is unmistakable. */
  private static final Duration PROBE_FLUSH = Duration.ofMillis(100);

  private static final int PROBE_MESSAGE_COUNT = 10;
  private static final String PROBE_NAME = "flush-probe";

  @Override
  public String getName() {
    return "durable-ack";
  }

  @Override
  public String getDescription() {
    return "With every flush slowed to 2 ms, throughput stays at 80% of the peak.";
  }

  @Override
  public void run(ScenarioContext context, ScenarioReport report) throws IOException {
    List<FaultInjector> injectors = new ArrayList<>();
    try (LocalCluster cluster =
            context.startCluster(3, broker -> injectors.add(FaultInjector.attach(broker)));
        BrokerProbe probe = new BrokerProbe(cluster)) {
      PeakSearch search = new PeakSearch(context, report, cluster);
      StepResult normal = search.findPeak(new WorkloadBuilder("normal"));
      injectors.forEach(injector -> injector.setMinSyncDuration(SLOW_FLUSH));
      StepResult slow = search.findPeak(new WorkloadBuilder("slow_flush"));
      report.expectAtLeast(
          "slow_flush.percent_of_peak", 100 * slow.commitsPerS() / normal.commitsPerS(), 80);
      report.addFigure(
          "normal.broker_flushes_per_1000_commits",
          normal.fsyncsPer1000Commits() / injectors.size());
      report.expectAtMost(
          "slow_flush.broker_flushes_per_1000_commits",
          slow.fsyncsPer1000Commits() / injectors.size(),
          20);
      probe.checkResidentMemory(report, "slow_flush");

      injectors.forEach(injector -> injector.setMinSyncDuration(PROBE_FLUSH));
      report.expectAtLeast(
          "flush_probe.fastest_reply_ms",
          measureFastestReplyMs(probe.getClient()),
          (double) PROBE_FLUSH.toMillis());
    }
  }

  private static double measureFastestReplyMs(TillerClient client) {
    client.getAdminClient().createQueue(PROBE_NAME, QueueOptions.DEFAULT).join();
    LowLevelClient operations = client.getLowLevelClient();
    long epoch = operations.openProducer(PROBE_NAME).join().epoch();
    ReceiveOptions options = ReceiveOptions.DEFAULT.withWaitTime(Duration.ofMinutes(1));
    DoubleSummaryStatistics timesMs = new DoubleSummaryStatistics();
    for (int index = 0; index < PROBE_MESSAGE_COUNT; index++) {
      int sequence = index + 1;
      List<Message> messages = List.of(Message.of(PROBE_NAME, "key-" + index, new byte[1]));
      timeRequest(timesMs, () -> operations.send(PROBE_NAME, epoch, sequence, messages));
      String lease =
          timeRequest(timesMs, () -> operations.receive(PROBE_NAME, options)).get(0).lease();
      timeRequest(timesMs, () -> operations.commit(lease, StateChange.KEEP, List.of()));
    }
    return timesMs.getMin();
  }

  private static <T> T timeRequest(
      DoubleSummaryStatistics timesMs, Supplier<CompletableFuture<T>> request) {
    long startNs = System.nanoTime();
    T result = request.get().join();
    timesMs.accept((System.nanoTime() - startNs) / 1e6);
    return result;
  }
}
