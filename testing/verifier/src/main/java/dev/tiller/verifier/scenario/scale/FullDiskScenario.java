package dev.tiller.verifier.scenario.scale;

import dev.tiller.client.ErrorCode;
import dev.tiller.client.Producer;
import dev.tiller.client.TillerClient;
import dev.tiller.client.TillerException;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.localcluster.LocalCluster;
import dev.tiller.localcluster.Waiting;
import dev.tiller.verifier.fault.FaultInjector;
import dev.tiller.verifier.load.LoadRun;
import dev.tiller.verifier.measurement.Event;
import dev.tiller.verifier.scenario.Scenario;
import dev.tiller.verifier.scenario.ScenarioContext;
import dev.tiller.verifier.scenario.ScenarioReport;
import dev.tiller.verifier.workload.WorkloadBuilder;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletionException;

/** Sends without workers until small volumes are full, restarts the brokers, and starts workers. */
public final class FullDiskScenario implements Scenario {
  /** The last volume never fills, so its leaders must follow the free space of their followers. */
  private static final List<Long> VOLUME_BYTES = List.of(4L << 30, 4L << 30, 8L << 30);

  private static final int SENDS_PER_SECOND = 20_000;
  private static final Duration TIMEOUT = Duration.ofMinutes(10);
  private static final Duration REFUSAL_PERIOD = Duration.ofSeconds(10);
  private static final String PROBE_QUEUE = "full-disk-probe";

  /** Refusals that follow an unanswered attempt are reported as an unknown outcome. */
  private static final Set<ErrorCode> REFUSAL_CODES =
      Set.of(ErrorCode.OVERLOADED, ErrorCode.OUTCOME_UNKNOWN);

  @Override
  public String getName() {
    return "full-disk";
  }

  @Override
  public String getDescription() {
    return "On a full disk, sends are refused, workers drain the backlog and sending resumes.";
  }

  @Override
  public void run(ScenarioContext context, ScenarioReport report) throws IOException {
    WorkloadBuilder workload = new WorkloadBuilder("full_disk").setLoad(SENDS_PER_SECOND, 0, 3600);
    try (LocalCluster cluster =
            context.startCluster(
                3,
                broker ->
                    FaultInjector.attach(broker)
                        .setQuotaBytes(VOLUME_BYTES.get(broker.getIndex())));
        BrokerProbe probe = new BrokerProbe(cluster);
        LoadRun run = context.connectLoad(cluster, workload);
        TillerClient client =
            TillerClient.builder(cluster.getBootstrap()).sendTimeout(REFUSAL_PERIOD).build();
        Producer producer = client.openProducer()) {
      client.getAdminClient().createQueue(PROBE_QUEUE, QueueOptions.DEFAULT).join();
      run.prepareAndStart();
      run.closeWorkers(TIMEOUT).join();
      Waiting.requireWithin("a refused send", TIMEOUT, () -> isSendRefused(producer));
      run.stopSending();
      report.addFigure("full_disk.saved_sends", (double) run.countEvents(Event.SAVED_SEND));
      report.addFigure("full_disk.used_mib", probe.measureDiskMib());
      report.addFigure("full_disk.restart_s", probe.restartAllBrokers(() -> {}));

      run.startWorkers();
      report.addFigure(
          "full_disk.until_sends_resume_s",
          BrokerProbe.measureSeconds(
              () ->
                  Waiting.requireWithin("a saved send", TIMEOUT, () -> !isSendRefused(producer))));
      report.expectVerified(run.finishAndVerify());
      probe.checkResidentMemory(report, "full_disk");
    }
  }

  /** Returns whether a send was refused as overloaded for the whole {@link #REFUSAL_PERIOD}. */
  private static boolean isSendRefused(Producer producer) {
    try {
      producer.send(PROBE_QUEUE, null, new byte[1]).join();
      return false;
    } catch (CompletionException e) {
      if (e.getCause() instanceof TillerException failure
          && REFUSAL_CODES.contains(failure.getCode())) {
        return true;
      }
      throw e;
    }
  }
}
