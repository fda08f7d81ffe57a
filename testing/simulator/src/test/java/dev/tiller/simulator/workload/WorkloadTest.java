package dev.tiller.simulator.workload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.broker.security.ClusterCredential;
import dev.tiller.simulator.cluster.SimulatedBroker;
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
          .filter(candidate -> candidate.listBrokers().size() == 3)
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
      for (SimulatedBroker broker : cluster.listBrokers()) {
        cluster
            .getNetwork()
            .blockPath(broker.toString(), client.getHost(), SimulatedCluster.PROGRESS_TIMEOUT_MS);
      }
    }

    replaceBrokersAndDrainQueues();

    assertThat(clients).noneMatch(SimulatedProcess::isAlive);
  }

  @Test
  void clientThatHasLearnedOfAMemberIsNotRestarted() {
    scheduler.runForMs(STEP_MS);

    replaceBrokersAndDrainQueues();

    assertThat(clients).allMatch(SimulatedProcess::isAlive);
  }

  private void replaceBrokersAndDrainQueues() {
    List<Integer> brokerIds = List.of(1, 2, 3);
    brokerIds.forEach(id -> cluster.addBroker());
    brokerIds.forEach(id -> cluster.awaitSuccess(() -> cluster.getAdmin().drainBroker(id)));
    scheduler.runForMs(STEP_MS);
    brokerIds.forEach(id -> cluster.awaitSuccess(() -> cluster.getAdmin().removeBroker(id)));
    scheduler.runForMs(STEP_MS);
    assertThat(cluster.listBrokers())
        .map(Object::toString)
        .containsExactly("broker4", "broker5", "broker6");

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
