package dev.tiller.simulator.scenario;

import static dev.tiller.simulator.scenario.Pipeline.INPUT;
import static dev.tiller.simulator.scenario.Pipeline.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.Producer;
import dev.tiller.client.admin.ClusterStatus;
import dev.tiller.client.admin.ClusterStatus.Health;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.simulator.cluster.SimulatedBroker;
import dev.tiller.simulator.disk.SimulatedDisk;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The status lists no shard as healthy that refuses its requests. */
class StatusScenarioTest {
  static Stream<Pipeline> createSlowSnapshotPipelines() {
    return Pipeline.createConfiguredPipelines(
        Map.of(
            "replication.snapshots.bytes-per-second", "2000",
            "replication.snapshots.chunk-bytes", "256",
            "replication.disk.wal-retention-ms", "300"));
  }

  @ParameterizedTest
  @MethodSource("createSlowSnapshotPipelines")
  void shardIsBlockedWhileItsQuorumNeedsASnapshot(Pipeline pipeline) {
    pipeline.saveMessages(KEY, "a".repeat(500));
    List<SimulatedBroker> brokers = pipeline.listReplicas(INPUT);
    brokers.forEach(broker -> broker.crashProcess(false));
    brokers.get(2).getDisk().eraseData();
    brokers.forEach(SimulatedBroker::startProcess);
    pipeline.runUntil(() -> pipeline.findShard(INPUT).leaderId() != 0);

    CompletableFuture<?> send = startSend(pipeline);
    pipeline.runForMs(2000);
    ClusterStatus.Shard shard = pipeline.findShard(INPUT);

    assertThat(send).isNotDone();
    assertThat(shard.health()).isEqualTo(Health.BLOCKED);
    assertThat(shard.reason()).contains("cannot commit", "needs a snapshot");
    pipeline.runUntil(() -> pipeline.findShard(INPUT).health() == Health.HEALTHY);
  }

  @ScenarioTest
  void shardThatRefusesSendsNamesTheFullDisk(Pipeline pipeline) {
    SimulatedBroker follower = pipeline.listReplicas(INPUT).get(2);
    int followerId = pipeline.listBrokers().indexOf(follower) + 1;
    follower.getDisk().setFreeBytes(300);
    pipeline.runForMs(2000);
    CompletableFuture<?> send = startSend(pipeline);
    pipeline.runForMs(2000);

    ClusterStatus.Shard shard = pipeline.findShard(INPUT);
    assertThat(send).isNotDone();
    assertThat(shard.health()).isEqualTo(Health.BLOCKED);
    assertThat(shard.reason()).contains("the disk of broker " + followerId + " is full");
    assertThat(getFault(pipeline, follower)).contains("its disk is full");

    follower.getDisk().setFreeBytes(SimulatedDisk.AMPLE_FREE_BYTES);
    pipeline.awaitResult(send);
    pipeline.verifyEffects(Map.of(KEY, "b"));
  }

  @ScenarioTest
  void shardNamesTheFollowerThatItsLeaderDoesNotReach(Pipeline pipeline) {
    List<SimulatedBroker> brokers = pipeline.listBrokers();
    pipeline.transferLeadership(RouteKeys.CONTROLLER_SHARD_ID, brokers.get(0));
    pipeline.transferLeadership(pipeline.findShard(INPUT).shardId(), brokers.get(1));

    pipeline.blockPath(brokers.get(1).getProcess(), brokers.get(2).getProcess(), 60_000);
    pipeline.runForMs(10_000);

    ClusterStatus.Shard shard = pipeline.findShard(INPUT);
    assertThat(shard.health()).isEqualTo(Health.UNDER_REPLICATED);
    assertThat(shard.reason()).isEqualTo("broker 3 receives nothing from the leader");
  }

  private static String getFault(Pipeline pipeline, SimulatedBroker broker) {
    return pipeline
        .awaitResult(pipeline.getAdmin().getClusterStatus(false))
        .brokers()
        .get(pipeline.listBrokers().indexOf(broker))
        .fault();
  }

  private static CompletableFuture<?> startSend(Pipeline pipeline) {
    Producer producer = pipeline.startApplication().client().openProducer();
    return producer.send(Pipeline.createMessage(KEY, "b"));
  }
}
