package dev.tiller.simulator.workload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.broker.security.ClusterCredential;
import dev.tiller.simulator.cluster.SimulatedCluster;
import dev.tiller.simulator.runtime.Scheduler;
import dev.tiller.simulator.runtime.SimulatedProcess;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Broker 1, the only seed of the clients, is replaced by broker 2. */
class WorkloadTest {
  private static final int STEP_MS = 3000;

  private final SimulatedCluster cluster =
      LongStream.iterate(1, seed -> seed + 1)
          .mapToObj(WorkloadTest::createCluster)
          .filter(candidate -> candidate.listBrokers().size() == 1)
          .findFirst()
          .orElseThrow();
  private final Scheduler scheduler = cluster.getScheduler();
  private final History history = new History(scheduler);
  private final Workload workload = new Workload(cluster, history);
  private final List<SimulatedProcess> clients = workload.listProcesses();

  @Test
  void clientThatKnowsOnlyRemovedBrokersIsRestarted() {
    scheduler.runForMs(STEP_MS);
    for (SimulatedProcess client : clients) {
      cluster
          .getNetwork()
          .blockPath("broker1", client.getHost(), SimulatedCluster.PROGRESS_TIMEOUT_MS);
    }

    replaceBrokerAndDrainQueues();

    assertThat(clients).noneMatch(SimulatedProcess::isAlive);
  }

  @Test
  void clientThatHasLearnedOfAMemberIsNotRestarted() {
    scheduler.runForMs(STEP_MS);

    replaceBrokerAndDrainQueues();

    assertThat(clients).allMatch(SimulatedProcess::isAlive);
  }

  private void replaceBrokerAndDrainQueues() {
    cluster.addBroker();
    cluster.awaitSuccess(() -> cluster.getAdmin().drainBroker(1));
    scheduler.runForMs(STEP_MS);
    cluster.awaitSuccess(() -> cluster.getAdmin().removeBroker(1));
    scheduler.runForMs(STEP_MS);
    assertThat(cluster.listBrokers()).singleElement().hasToString("broker2");

    workload.drainQueues();

    assertThat(history.findViolations()).isEmpty();
  }

  private static SimulatedCluster createCluster(long seed) {
    return new SimulatedCluster(
        new Scheduler(seed, null),
        new SimpleMeterRegistry(),
        Map.of(),
        new ClusterCredential("secret"));
  }
}
