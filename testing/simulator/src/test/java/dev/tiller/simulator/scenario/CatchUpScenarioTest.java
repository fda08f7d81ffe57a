package dev.tiller.simulator.scenario;

import static dev.tiller.simulator.scenario.Pipeline.INPUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.Producer;
import dev.tiller.client.admin.ClusterStatus;
import dev.tiller.simulator.cluster.SimulatedBroker;
import dev.tiller.simulator.cluster.SimulatedCluster;
import dev.tiller.simulator.scenario.Pipeline.Application;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

class CatchUpScenarioTest {
  private static final int BODY_BYTES = 900;
  private static final int KEY_COUNT = 300;
  private static final int SEND_INTERVAL_MS = 25;
  private static final int LOAD_DURATION_MS = 20_000;

  /** The snapshot takes about 14 s, in which the log grows by five times what is retained. */
  static Stream<Pipeline> createPipelines() {
    return createPipelinesWithRetention(200_000);
  }

  private static Stream<Pipeline> createPipelinesWithRetention(int retainedWalBytes) {
    return Pipeline.createConfiguredPipelines(
        Map.of(
            "replication.disk.max-retained-wal-bytes", String.valueOf(retainedWalBytes),
            "replication.snapshots.bytes-per-second", "20000",
            "replication.snapshots.chunk-bytes", "1024",
            "replication.max-batch-bytes", "8192",
            "replication.raft.max-append-bytes", "8192",
            "replication.raft.max-inflight-bytes", "65536"));
  }

  @ParameterizedTest
  @MethodSource("createPipelines")
  void emptiedBrokerNeedsOneSnapshotPerShardUnderSustainedWrites(Pipeline pipeline) {
    Producer producer = storeStates(pipeline);
    SimulatedBroker emptied = pipeline.listReplicas(INPUT).get(2);
    double initialCount = pipeline.readCounter("tiller.replication.snapshots.installed");

    emptied.crashProcess(false);
    emptied.getDisk().eraseData();
    emptied.startProcess();
    sendMessages(pipeline, producer, LOAD_DURATION_MS / SEND_INTERVAL_MS);

    List<ClusterStatus.Shard> shards =
        pipeline.awaitResult(pipeline.getAdmin().getClusterStatus(true)).shards();
    assertThat(shards).allMatch(shard -> shard.health() == ClusterStatus.Health.HEALTHY);
    pipeline.verifyEffects(Map.of());
    assertThat(pipeline.readCounter("tiller.replication.snapshots.installed") - initialCount)
        .isEqualTo(shards.size());
    assertThat(pipeline.readCounter("tiller.replication.snapshots.aborted")).isZero();
  }

  @Test
  @ExpectedToFail(
      value = "A shard does not slow down for a replica that its quorum does not need",
      withExceptions = AssertionFailedError.class)
  void replicaThatIsSlowerThanTheWritesCatchesUp() {
    verifyCatchUpUnderLoad(
        createPipelines().findFirst().orElseThrow(), broker -> broker.setDiskDelayMs(100));
  }

  @Test
  @ExpectedToFail(
      value = "The successor commits nothing until the only other voter has caught up",
      withExceptions = AssertionFailedError.class)
  void shardServesWithinThreeSecondsIfItsLeaderFailsWhileAFollowerLags() {
    Pipeline pipeline = createPipelinesWithRetention(8192).findFirst().orElseThrow();
    Producer producer = storeStates(pipeline);
    List<SimulatedBroker> replicas = pipeline.listReplicas(INPUT);
    replicas.get(2).getProcess().pauseForMs(5000);
    sendMessages(pipeline, producer, 5000 / SEND_INTERVAL_MS);

    replicas.get(0).crashProcess(true);
    CompletableFuture<?> send = producer.send(Pipeline.createMessage("key0", "x"));
    pipeline.runForMs(3000);
    boolean isSavedInTime = send.isDone();

    // The shard does resume without the leader.
    pipeline.awaitResult(send);
    assertThat(isSavedInTime).as("the send is saved within 3 s").isTrue();
  }

  @Test
  void slowReplicaDelaysNoSendAndIsNamedInTheStatus() {
    Pipeline pipeline = createPipelines().findFirst().orElseThrow();
    Producer producer = storeStates(pipeline);
    SimulatedBroker slowBroker = pipeline.listReplicas(INPUT).get(2);
    slowBroker.setDiskDelayMs(200);

    for (int index = 0; index < LOAD_DURATION_MS / SEND_INTERVAL_MS; index++) {
      CompletableFuture<?> send =
          producer.send(Pipeline.createMessage("key" + index % KEY_COUNT, "x".repeat(BODY_BYTES)));
      pipeline.runForMs(SEND_INTERVAL_MS);
      assertThat(send).as("send %d", index).isCompleted();
    }

    ClusterStatus.Shard shard = pipeline.findShard(INPUT);
    assertThat(shard.health()).isEqualTo(ClusterStatus.Health.UNDER_REPLICATED);
    int brokerId = pipeline.listBrokers().indexOf(slowBroker) + 1;
    assertThat(shard.reason()).startsWith("broker " + brokerId + " ");
  }

  @Test
  void fastReplicaCatchesUpAlthoughLittleLogIsRetained() {
    verifyCatchUpUnderLoad(
        createPipelinesWithRetention(8192).findFirst().orElseThrow(), broker -> {});
  }

  /** The disks write quickly, but the leader appends several entries per step of the transfer. */
  @Test
  void snapshotCompletesAlthoughTheLogGrowsByMoreThanABatchPerStep() {
    Pipeline pipeline =
        Pipeline.createConfiguredPipelines(
                Map.of(
                    "replication.disk.max-retained-wal-bytes", "200000",
                    "replication.snapshots.chunk-bytes", "4096",
                    "replication.snapshots.bytes-per-second", "100000",
                    "replication.raft.max-inflight-bytes", "65536",
                    "replication.max-batch-bytes", "512"))
            .findFirst()
            .orElseThrow();
    Producer producer = storeStates(pipeline);
    SimulatedBroker emptied = pipeline.listReplicas(INPUT).get(2);
    pipeline.listBrokers().forEach(broker -> broker.setReadDelayMs(SEND_INTERVAL_MS / 2));

    emptied.crashProcess(false);
    emptied.getDisk().eraseData();
    emptied.startProcess();
    sendMessages(pipeline, producer, LOAD_DURATION_MS / SEND_INTERVAL_MS);

    assertThat(pipeline.readCounter("tiller.replication.snapshots.aborted")).isZero();
    ClusterStatus.Shard shard = pipeline.findShard(INPUT);
    assertThat(shard.health()).as(shard.reason()).isEqualTo(ClusterStatus.Health.HEALTHY);
  }

  private static void verifyCatchUpUnderLoad(Pipeline pipeline, Consumer<SimulatedBroker> fault) {
    Producer producer = storeStates(pipeline);
    SimulatedBroker emptied = pipeline.listReplicas(INPUT).get(2);

    emptied.crashProcess(false);
    emptied.getDisk().eraseData();
    emptied.startProcess();
    fault.accept(emptied);
    sendMessages(pipeline, producer, SimulatedCluster.PROGRESS_TIMEOUT_MS / SEND_INTERVAL_MS);
    ClusterStatus.Shard shardUnderLoad = pipeline.findShard(INPUT);

    // Without the writes, the same duration suffices.
    pipeline.createInspector().awaitEqualReplicas();
    assertThat(shardUnderLoad.health())
        .as(shardUnderLoad.reason())
        .isEqualTo(ClusterStatus.Health.HEALTHY);
  }

  /** Starts a worker that stores each body as its key's state, and sends to every key. */
  private static Producer storeStates(Pipeline pipeline) {
    Application application = pipeline.startApplication();
    Producer producer = application.client().openProducer();
    application
        .client()
        .newWorker(INPUT)
        .concurrency(16)
        .start((message, transaction) -> transaction.setState(message.body()));
    sendMessages(pipeline, producer, KEY_COUNT);
    return producer;
  }

  private static void sendMessages(Pipeline pipeline, Producer producer, int messageCount) {
    CompletableFuture<?>[] sends = new CompletableFuture<?>[messageCount];
    for (int index = 0; index < messageCount; index++) {
      String body = String.format("%" + BODY_BYTES + "d", index);
      sends[index] = producer.send(Pipeline.createMessage("key" + index % KEY_COUNT, body));
      pipeline.runForMs(SEND_INTERVAL_MS);
    }
    pipeline.awaitResult(CompletableFuture.allOf(sends));
  }
}
