package dev.tiller.simulator.scenario;

import static dev.tiller.simulator.scenario.Pipeline.INPUT;
import static dev.tiller.simulator.scenario.Pipeline.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.controller.agent.ControlAgent;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.simulator.cluster.SimulatedBroker;
import java.util.List;
import java.util.Map;
import java.util.Optional;

class ProbeScenarioTest {
  private static final int DETECTION_MS = 10_000;

  /** Follows "Restart and upgrade" in docs/operations.md. */
  @ScenarioTest
  void rollingRestartKeepsEveryShardAvailable(Pipeline pipeline) {
    pipeline.startApplication().client().newWorker(INPUT).start(Pipeline::stageEffects);
    for (SimulatedBroker broker : pipeline.listBrokers()) {
      pipeline.runUntil(() -> checkSafeToStop(pipeline, broker).isEmpty());
      pipeline.awaitResult(getAgent(broker).handOverLeadership());
      assertThat(checkCanServe(pipeline, broker)).hasValue("the broker is stopping");
      assertThat(pipeline.listBrokers())
          .filteredOn(other -> other != broker)
          .allMatch(other -> checkSafeToStop(pipeline, other).isPresent());
      broker.crashProcess(false);
      pipeline.saveMessages(KEY, "ab");
      broker.startProcess();
      pipeline.runUntil(() -> checkCanServe(pipeline, broker).isEmpty());
    }

    pipeline.verifyEffects(Map.of(KEY, "ababab"));
  }

  @ScenarioTest
  void stopIsUnsafeUntilRestartedPeerIsVerified(Pipeline pipeline) {
    SimulatedBroker restarted = pipeline.listBrokers().get(0);
    SimulatedBroker next = pipeline.listBrokers().get(1);
    restarted.crashProcess(false);
    restarted.startProcess();
    restarted.setDiskDelayMs(10 * DETECTION_MS);

    assertThat(checkSafeToStop(pipeline, next)).isPresent();
    pipeline.runUntil(
        () -> checkSafeToStop(pipeline, next).orElseThrow().contains("broker 1 restarted"));
    pipeline.runForMs(DETECTION_MS);
    assertThat(checkSafeToStop(pipeline, restarted).orElseThrow())
        .contains("not yet copied and verified");
    restarted.setDiskDelayMs(0);
    pipeline.runUntil(() -> checkSafeToStop(pipeline, next).isEmpty());
  }

  @ScenarioTest
  void leaderIsUnsafeToStopWhileItsFollowersHaveNoLink(Pipeline pipeline) {
    List<SimulatedBroker> brokers = pipeline.listBrokers();
    SimulatedBroker leader = brokers.get(0);
    pipeline
        .awaitResult(pipeline.getAdmin().getClusterStatus(true))
        .shards()
        .forEach(shard -> pipeline.transferLeadership(shard.shardId(), leader));
    pipeline.runUntil(() -> checkSafeToStop(pipeline, leader).isEmpty());

    pipeline.blockPath(brokers.get(1).getProcess(), brokers.get(2).getProcess(), 2 * DETECTION_MS);
    pipeline.runForMs(DETECTION_MS);

    assertThat(checkSafeToStop(pipeline, leader))
        .get()
        .asString()
        .contains("broker 2 has no link to brokers [3]");
    pipeline.runUntil(() -> checkSafeToStop(pipeline, leader).isEmpty());
  }

  @ScenarioTest
  void relayToTheControllerDoesNotCountAsALink(Pipeline pipeline) {
    pipeline.addBroker();
    List<SimulatedBroker> brokers = pipeline.listBrokers();
    pipeline.runUntil(() -> checkCanServe(pipeline, brokers.get(3)).isEmpty());
    int shardId = pipeline.findShard(INPUT).shardId();
    pipeline.transferLeadership(RouteKeys.CONTROLLER_SHARD_ID, brokers.get(1));
    pipeline.transferLeadership(shardId, brokers.get(0));
    pipeline.awaitResult(pipeline.getAdmin().moveReplica(shardId, 3, 4));
    pipeline.runUntil(() -> !pipeline.findShard(INPUT).replicaIds().contains(3));

    pipeline.blockPath(brokers.get(3).getProcess(), brokers.get(1).getProcess(), 2 * DETECTION_MS);
    pipeline.runForMs(DETECTION_MS);

    assertThat(checkSafeToStop(pipeline, brokers.get(0)))
        .get()
        .asString()
        .contains("has no link to brokers");
  }

  /** Follows "Replacing a disk" in docs/operations.md. */
  @ScenarioTest
  void emptiedBrokerIsSafeToStopOnlyOnceTheNextDiskCanBeReplaced(Pipeline pipeline) {
    pipeline.saveMessages(KEY, "ab");
    pipeline.runUntil(() -> checkSafeToStop(pipeline, pipeline.listBrokers().get(0)).isEmpty());

    for (SimulatedBroker broker : pipeline.listBrokers()) {
      broker.crashProcess(false);
      pipeline.runForMs(DETECTION_MS);
      broker.getDisk().eraseData();
      broker.startProcess();
      pipeline.runUntil(() -> checkSafeToStop(pipeline, broker).isEmpty());
    }

    pipeline.startApplication().client().newWorker(INPUT).start(Pipeline::stageEffects);
    pipeline.verifyEffects(Map.of(KEY, "ab"));
  }

  @ScenarioTest
  void brokersCanServeWhileOneOfTheirShardsWaits(Pipeline pipeline) {
    pipeline.addBroker();
    List<SimulatedBroker> brokers = pipeline.listBrokers();
    pipeline.runUntil(() -> checkCanServe(pipeline, brokers.get(3)).isEmpty());
    pipeline.awaitResult(
        pipeline.getAdmin().moveReplica(pipeline.findShard(INPUT).shardId(), 3, 4));
    pipeline.runUntil(() -> !pipeline.findShard(INPUT).replicaIds().contains(3));

    brokers.get(1).crashProcess(false);
    brokers.get(3).crashProcess(false);
    pipeline.runForMs(DETECTION_MS);

    assertThat(pipeline.findShard(INPUT).leaderId()).isZero();
    assertThat(checkCanServe(pipeline, brokers.get(0))).isEmpty();
    assertThat(checkSafeToStop(pipeline, brokers.get(0)).orElseThrow())
        .contains("broker 2 is unreachable");

    brokers.get(2).crashProcess(false);
    pipeline.runForMs(DETECTION_MS);
    assertThat(checkCanServe(pipeline, brokers.get(0)).orElseThrow()).contains("reaches neither");
  }

  private static Optional<String> checkCanServe(Pipeline pipeline, SimulatedBroker broker) {
    return pipeline.awaitResult(getAgent(broker).getProbes().checkCanServe());
  }

  private static Optional<String> checkSafeToStop(Pipeline pipeline, SimulatedBroker broker) {
    return pipeline.awaitResult(getAgent(broker).getProbes().checkSafeToStop());
  }

  private static ControlAgent getAgent(SimulatedBroker broker) {
    return broker.findBroker().getControlAgent();
  }
}
