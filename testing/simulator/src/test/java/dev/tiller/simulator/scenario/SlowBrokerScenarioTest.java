package dev.tiller.simulator.scenario;

import static dev.tiller.simulator.scenario.Pipeline.INPUT;
import static dev.tiller.simulator.scenario.Pipeline.KEY;
import static dev.tiller.simulator.scenario.Pipeline.createMessage;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.Producer;
import dev.tiller.client.SendReceipt;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.simulator.cluster.SimulatedBroker;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.ObjIntConsumer;

/** A broker that is slow, but not slow enough for an election, loses its leaderships. */
class SlowBrokerScenarioTest {
  private static final int SEND_INTERVAL_MS = 250;

  @ScenarioTest
  void aBrokerWithSlowThreadsLosesItsLeaderships(Pipeline pipeline) {
    verifyEvacuation(pipeline, false, (broker, delayMs) -> broker.getProcess().setDelayMs(delayMs));
  }

  @ScenarioTest
  void aBrokerWithASlowDiskLosesItsLeaderships(Pipeline pipeline) {
    verifyEvacuation(pipeline, false, SimulatedBroker::setDiskDelayMs);
  }

  @ScenarioTest
  void aBrokerWithASlowNetworkLosesItsLeaderships(Pipeline pipeline) {
    verifyEvacuation(pipeline, false, SimulatedBroker::setNetworkDelayMs);
  }

  @ScenarioTest
  void aControllerLeaderWithSlowThreadsLosesItsLeaderships(Pipeline pipeline) {
    verifyEvacuation(pipeline, true, (broker, delayMs) -> broker.getProcess().setDelayMs(delayMs));
  }

  @ScenarioTest
  void aControllerLeaderWithASlowNetworkLosesItsLeaderships(Pipeline pipeline) {
    verifyEvacuation(pipeline, true, SimulatedBroker::setNetworkDelayMs);
  }

  private static void verifyEvacuation(
      Pipeline pipeline, boolean leadsController, ObjIntConsumer<SimulatedBroker> delaySetter) {
    List<SimulatedBroker> replicas = pipeline.listReplicas(INPUT);
    int slowId = pipeline.findShard(INPUT).leaderId();
    pipeline.transferLeadership(
        RouteKeys.CONTROLLER_SHARD_ID, replicas.get(leadsController ? 0 : 1));
    Producer producer =
        pipeline.awaitResult(pipeline.startApplication().client().openProducerAsync("producer"));
    List<CompletableFuture<SendReceipt>> sends = new ArrayList<>();

    delaySetter.accept(replicas.get(0), 400);
    while (sends.size() * SEND_INTERVAL_MS < (leadsController ? 60_000 : 20_000)) {
      sends.add(producer.send(createMessage(KEY, "a")));
      pipeline.runForMs(SEND_INTERVAL_MS);
    }

    assertThat(pipeline.awaitResult(pipeline.getAdmin().getClusterStatus(true)).shards())
        .allSatisfy(shard -> assertThat(shard.leaderId()).isNotIn(0, slowId));
    sends.forEach(pipeline::awaitResult);
    delaySetter.accept(replicas.get(0), 0);
    pipeline.verifyEffects(Map.of(KEY, "a".repeat(sends.size())));
  }
}
