package dev.tiller.verifier.scenario.cluster;

import dev.tiller.localcluster.LocalBroker;
import dev.tiller.localcluster.LocalCluster;
import dev.tiller.localcluster.Waiting;
import dev.tiller.verifier.scenario.Scenario;
import dev.tiller.verifier.scenario.ScenarioContext;
import dev.tiller.verifier.scenario.ScenarioReport;
import java.io.IOException;
import java.time.Duration;

/** Restarts a second broker of three while the first is silent, and again while it has exited. */
public final class DeadVoterScenario implements Scenario {
  private static final Duration OUTAGE = Duration.ofSeconds(15);

  /** No shard has a quorum while the second broker starts. */
  private static final int MAX_STALL_MS = 10_000;

  @Override
  public String getName() {
    return "dead-voter";
  }

  @Override
  public String getDescription() {
    return "One of three brokers has been dead for 15 s and a second restarts. The cluster resumes"
        + " without an operator.";
  }

  @Override
  public void run(ScenarioContext context, ScenarioReport report) throws IOException {
    try (LocalCluster cluster = context.startCluster(3);
        ClusterOperator operator = new ClusterOperator(cluster)) {
      LocalBroker dead = cluster.getBroker(0);
      new BackgroundLoad(context, report, cluster)
          .runProcedure(
              "dead_voter",
              MAX_STALL_MS,
              () -> {
                dead.getProcess().pause();
                report.addFigure("dead_voter.silent.ready_s", restartSecondBroker(cluster));
                dead.getProcess().resume();
                operator.awaitHealthy();
                dead.getProcess().kill();
                report.addFigure("dead_voter.exited.ready_s", restartSecondBroker(cluster));
                dead.start();
                cluster.awaitReady(dead);
                operator.awaitHealthy();
              });
    }
  }

  /** Returns the seconds from the kill until each of the broker's shards has a leader. */
  private static double restartSecondBroker(LocalCluster cluster) {
    Waiting.sleep(OUTAGE);
    LocalBroker broker = cluster.getBroker(1);
    long startNanos = System.nanoTime();
    broker.getProcess().kill();
    broker.start();
    cluster.awaitReady(broker);
    return (System.nanoTime() - startNanos) / 1e9;
  }
}
