package dev.tiller.simulator.scenario;

import static dev.tiller.simulator.scenario.Pipeline.INPUT;
import static dev.tiller.simulator.scenario.Pipeline.KEY;
import static dev.tiller.simulator.scenario.Pipeline.createMessage;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.admin.ClusterStatus;
import dev.tiller.simulator.cluster.SimulatedBroker;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Follows "Change its brokers" in docs/cluster.md and "Troubleshooting" in docs/operations.md. */
class ClusterProcedureScenarioTest {
  @ScenarioTest
  void replacingADeadBrokerKeepsEachEffectOnce(Pipeline pipeline) {
    pipeline.saveMessages(KEY, "ab");
    int brokerId = pipeline.findShard(INPUT).leaderId();
    pipeline.listReplicas(INPUT).get(0).crashProcess(true);
    pipeline.saveMessages(KEY, "c");

    pipeline.addBroker();
    pipeline.runUntil(() -> listBrokerIds(pipeline).size() == 4);
    pipeline.awaitResult(pipeline.getAdmin().drainBroker(brokerId));
    pipeline.saveMessages(KEY, "d");
    pipeline.runUntil(
        () -> {
          pipeline.runForMs(500);
          return pipeline.awaitErrorCode(pipeline.getAdmin().removeBroker(brokerId)) == null;
        });

    assertThat(listBrokerIds(pipeline)).hasSize(3).doesNotContain(brokerId);
    pipeline.verifyEffects(Map.of(KEY, "abcd"));
  }

  @ScenarioTest
  void waitingShardResumesWhenItsBrokersAreStarted(Pipeline pipeline) {
    pipeline.saveMessages(KEY, "ab");
    List<SimulatedBroker> majority = pipeline.listReplicas(INPUT).subList(0, 2);
    majority.forEach(broker -> broker.crashProcess(true));
    CompletableFuture<?> send =
        pipeline.startApplication().client().openProducer().send(createMessage(KEY, "c"));
    pipeline.runForMs(10_000);
    assertThat(send).isNotDone();

    majority.forEach(SimulatedBroker::startProcess);

    pipeline.awaitResult(send);
    pipeline.verifyEffects(Map.of(KEY, "abc"));
  }

  private static List<Integer> listBrokerIds(Pipeline pipeline) {
    return pipeline.awaitResult(pipeline.getAdmin().getClusterStatus(false)).brokers().stream()
        .map(ClusterStatus.Broker::brokerId)
        .toList();
  }
}
