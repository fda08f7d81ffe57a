package dev.tiller.simulator.scenario;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.client.Message;
import dev.tiller.client.Producer;
import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.ClusterStatus;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.protocol.FeatureLevel;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.packed.ProtobufRequest;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.ShardRoute;
import dev.tiller.simulator.cluster.ReplicaInspector;
import dev.tiller.simulator.cluster.SimulatedBroker;
import dev.tiller.simulator.cluster.SimulatedCluster;
import dev.tiller.simulator.runtime.Scheduler;
import dev.tiller.storage.checkpoint.CheckpointBatch;
import dev.tiller.storage.checkpoint.CheckpointStore;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The third broker misses splits and merges of one shard, and a second broker then fails. */
class MissedMergeScenarioTest {
  private static final int POLL_MS = 100;
  private static final int MAX_POLL_COUNT = 100;

  private static final Map<String, String> SHORT_LOG_SETTINGS =
      Map.of(
          "replication.disk.wal-retention-ms", "300", "replication.checkpoints.interval-ms", "500");

  private record Queue(String name, long startKey) {}

  private final MeterRegistry meters = new SimpleMeterRegistry();
  private SimulatedCluster cluster;
  private Scheduler scheduler;
  private AdminClient admin;
  private Producer producer;
  private SimulatedBroker absent;

  /** Adjacent queues of the last shard, in the order of their route keys. */
  private List<Queue> queues;

  @Test
  void brokerThatMissedAPartOfARetiredShardIsNoLostDisk() {
    startCluster(SHORT_LOG_SETTINGS);
    createQueues();
    absent.crashProcess(false);
    missMergeAndLoseSecondDisk();
  }

  @Test
  void brokerThatHasBeenDownSinceTheInitIsNoLostDisk() {
    startCluster(SHORT_LOG_SETTINGS);
    absent.crashProcess(false);
    createQueues();
    missMergeAndLoseSecondDisk();
  }

  @Test
  void brokerThatIsUpgradedAfterItMissedAMergeIsNoLostDisk() {
    startCluster(SHORT_LOG_SETTINGS);
    createQueues();
    absent.crashProcess(false);
    deleteDiskOrigin();
    missMergeAndLoseSecondDisk();
  }

  @Test
  void replacedDiskThatMissedAMergeIsNoLostDisk() {
    replaceDiskAndCrash(0);
    missMergeAndLoseSecondDisk();
  }

  @Test
  void replacedDiskThatCrashedBeforeItsFirstFetchIsNoLostDisk() {
    replaceDiskAndCrash(20_000);
    missMergeAndLoseSecondDisk();
  }

  /** Until the crash, each request of a broker to the controller takes {@code delayMs}. */
  private void replaceDiskAndCrash(int delayMs) {
    startCluster(SHORT_LOG_SETTINGS);
    createQueues();
    absent.crashProcess(false);
    absent.getDisk().eraseData();
    cluster
        .getNetwork()
        .setRequestDelayFunction(
            body ->
                ProtobufRequest.unwrapRequest(body).getController().hasInternal() ? delayMs : 0);
    absent.startProcess();
    scheduler.runForMs(15_000);
    checkState(new ReplicaInspector(cluster).areAllVotersVerified(), "a voter is unverified");
    absent.crashProcess(false);
    cluster.getNetwork().setRequestDelayFunction(body -> 0);
    scheduler.runForMs(delayMs);
  }

  /** The store has two copies of each local record. */
  private void deleteDiskOrigin() {
    CheckpointStore store = absent.getDisk().getStore();
    CheckpointBatch batch = new CheckpointBatch();
    store
        .scan(ByteString.EMPTY, ByteString.fromHex("ff"), Integer.MAX_VALUE, Long.MAX_VALUE)
        .rows()
        .stream()
        .filter(row -> row.key().toStringUtf8().contains("disk-origin/"))
        .forEach(row -> batch.delete(row.key()));
    store.write(batch);
    store.flush();
  }

  private void missMergeAndLoseSecondDisk() {
    splitAt(queues.get(1).startKey() + 1);
    splitAt(queues.get(2).startKey());
    deleteAndAwaitMerge(queues.get(1));
    sendMessages(queues.get(0), 200);
    scheduler.runForMs(3000);

    cluster.listBrokers().subList(0, 2).forEach(broker -> broker.crashProcess(false));
    cluster.listBrokers().get(1).getDisk().eraseData();
    cluster.listBrokers().forEach(SimulatedBroker::startProcess);

    new ReplicaInspector(cluster).awaitEqualReplicas();
    sendMessages(queues.get(2), 1);
  }

  /** The snapshot's sender is deleted, and the receiver would wait 5 s for its next chunk. */
  @Test
  void unfinishedSnapshotOfARetiredShardDoesNotDelayTheMerge() {
    Map<String, String> settings = new HashMap<>(SHORT_LOG_SETTINGS);
    settings.put("replication.snapshots.bytes-per-second", "5000");
    settings.put("replication.snapshots.chunk-bytes", "256");
    settings.put("replication.snapshots.max-transfer-count", "4");
    startCluster(settings);
    createQueues();
    Queue queue = queues.get(3);
    splitAt(queue.startKey() + 1);
    int partId = findShard(queue.startKey() + 1).shardId();
    absent.crashProcess(false);
    sendMessages(queue, 400);
    cluster.awaitResult(producer.closeAsync(Duration.ofSeconds(1)));
    scheduler.runForMs(3000);
    absent.startProcess();
    scheduler.runForMs(5000);
    assertThat(listLocalRoutes()).noneMatch(route -> route.getShardId() == partId);
    delayHeartbeatsAfterAbsorption();

    deleteAndAwaitMerge(queue);
    scheduler.runForMs(1000);

    assertThat(listLocalRoutes()).anyMatch(route -> route.getEndKey() == RouteKeys.END_KEY);
  }

  @Test
  void laterPartDoesNotOvertakeTheReplicaThatHasAMergeToApply() {
    replayMergeAndLoseSecondBroker(FeatureLevel.MAX);
  }

  @Test
  @ExpectedToFail(
      value = "Below feature level 5, a part does not name its ancestors",
      withExceptions = AssertionError.class)
  void laterPartDoesNotOvertakeThatReplicaBeforeTheUpgradeIsFinalized() {
    replayMergeAndLoseSecondBroker(FeatureLevel.V4);
  }

  private void replayMergeAndLoseSecondBroker(int featureLevel) {
    startCluster(
        Map.of(
            "control.initial-feature-level", Integer.toString(featureLevel),
            "replication.checkpoints.interval-ms", "120000",
            "replication.checkpoints.wal-bytes", "10000000",
            "replication.disk.wal-retention-ms", "120000",
            "replication.disk.max-retained-wal-bytes", "100000000",
            "replication.raft.max-append-bytes", "256",
            "replication.raft.max-inflight-bytes", "1024",
            "replication.raft.demotion-ticks", "10000"));
    createQueues();
    splitAt(queues.get(3).startKey() + 1);
    scheduler.runForMs(1000);
    setAbsentBrokerIsolated(20_000);
    long endMs = scheduler.getNowMs() + 20_000;
    sendMessages(queues.get(0), 600);
    deleteAndAwaitMerge(queues.get(3));
    splitAt(RouteKeys.END_KEY - 1);
    splitAt(queues.get(1).startKey());
    assertThat(scheduler.getNowMs()).isLessThan(endMs);
    absent.setNetworkDelayMs(50);

    scheduler.runForMs(endMs + 3000 - scheduler.getNowMs());
    cluster.listBrokers().get(0).crashProcess(false);

    cluster.awaitSuccess(() -> producer.send(createMessage(queues.get(1))));
    assertThat(meters.counter("tiller.replication.replicas.discarded").count()).isZero();
  }

  @Test
  @ExpectedToFail(
      value = "Only the controller removes a retired replica that has missed a split",
      withExceptions = AssertionError.class)
  void retiredReplicaThatMissedASplitIsRemovedWithoutTheController() {
    missMergeAndCrashSecondBroker(/* isSplitMissed= */ true, /* isControllerAvailable= */ false);
  }

  @Test
  void retiredReplicaThatMissedASplitIsRemovedByTheController() {
    missMergeAndCrashSecondBroker(/* isSplitMissed= */ true, /* isControllerAvailable= */ true);
  }

  @Test
  void retiredReplicaThatMissedNoSplitIsRemovedWithoutTheController() {
    missMergeAndCrashSecondBroker(/* isSplitMissed= */ false, /* isControllerAvailable= */ false);
  }

  /** Requires a commit of the absorbing shard, whose quorum needs the returned broker. */
  private void missMergeAndCrashSecondBroker(boolean isSplitMissed, boolean isControllerAvailable) {
    Map<String, String> settings = new HashMap<>(SHORT_LOG_SETTINGS);
    settings.put("replication.raft.demotion-ticks", "10000");
    startCluster(settings);
    createQueues();
    splitAt(queues.get(1).startKey() + 1);
    if (!isSplitMissed) {
      splitAt(queues.get(2).startKey());
    }
    scheduler.runForMs(1000);
    setAbsentBrokerIsolated(20_000);
    long endMs = scheduler.getNowMs() + 20_000;
    // The entry of an earlier split often reaches the broker when the isolation ends.
    scheduler.runForMs(5000);
    splitAt(queues.get(2).startKey());
    deleteAndAwaitMerge(queues.get(1));
    sendMessages(queues.get(0), 200);
    int leaderId = cluster.awaitSuccess(() -> admin.getClusterStatus(true)).controllerLeaderId();
    checkState(scheduler.getNowMs() < endMs, "the isolation ended before the merge");
    if (!isControllerAvailable) {
      cluster
          .getNetwork()
          .setRequestDelayFunction(
              body ->
                  ProtobufRequest.unwrapRequest(body).getController().hasInternal() ? 600_000 : 0);
    }

    scheduler.runForMs(endMs + 3000 - scheduler.getNowMs());
    cluster.listBrokers().subList(0, 2).stream()
        .filter(broker -> broker.findBroker().getControlAgent().getBrokerId() != leaderId)
        .forEach(broker -> broker.crashProcess(false));

    cluster.awaitSuccess(() -> producer.send(createMessage(queues.get(0))));
  }

  private void startCluster(Map<String, String> settings) {
    Map<String, String> allSettings = new HashMap<>(settings);
    allSettings.put("control.planner.merge-delay-ms", "1000");
    allSettings.put("control.planner.shards-per-broker", "1");
    allSettings.put("control.planner.repair-delay-ms", "600000");
    allSettings.put("queue.timing.session-retention-ms", "600000");
    cluster =
        Stream.iterate(1L, seed -> seed + 1)
            .map(seed -> new SimulatedCluster(new Scheduler(seed, null), meters, allSettings))
            .filter(candidate -> candidate.listBrokers().size() == 3)
            .findFirst()
            .orElseThrow();
    scheduler = cluster.getScheduler();
    admin = cluster.getAdmin();
    producer = cluster.getOperatorClient().openProducer();
    absent = cluster.listBrokers().get(2);
  }

  private void createQueues() {
    cluster.awaitResult(admin.setBalancingEnabled(false));
    List<Queue> allQueues = new ArrayList<>();
    for (int number = 0; number < 16; number++) {
      String name = "queue" + number;
      int queueId = cluster.awaitResult(admin.createQueue(name, QueueOptions.DEFAULT)).id();
      allQueues.add(new Queue(name, RouteKeys.getQueueStart(queueId)));
    }
    allQueues.sort(Comparator.comparingLong(Queue::startKey));
    queues = allQueues.subList(allQueues.size() - 4, allQueues.size());
    assertThat(findShard(queues.get(0).startKey()).endKey()).isEqualTo(RouteKeys.END_KEY);
  }

  /** The reply to a heartbeat from before the merge would remove the retired shard. */
  private void delayHeartbeatsAfterAbsorption() {
    AtomicBoolean hasAbsorption = new AtomicBoolean();
    cluster
        .getNetwork()
        .setRequestDelayFunction(
            body -> {
              Request request = ProtobufRequest.unwrapRequest(body);
              if (request.getTransfer().hasAbsorbShards()) {
                // A heartbeat that already waits at the controller ends first.
                return hasAbsorption.getAndSet(true) ? 0 : 700;
              }
              return hasAbsorption.get() && request.getController().hasInternal() ? 2500 : 0;
            });
  }

  private List<ShardRoute> listLocalRoutes() {
    return absent.findBroker().getReplicaHost().listRoutes();
  }

  private void setAbsentBrokerIsolated(long durationMs) {
    String host = absent.getProcess().getHost();
    for (SimulatedBroker peer : cluster.listBrokers().subList(0, 2)) {
      cluster.getNetwork().blockPath(host, peer.getProcess().getHost(), durationMs);
      cluster.getNetwork().blockPath(peer.getProcess().getHost(), host, durationMs);
    }
  }

  private void sendMessages(Queue queue, int count) {
    for (int index = 0; index < count; index++) {
      cluster.awaitResult(producer.send(createMessage(queue)));
    }
  }

  private void splitAt(long key) {
    for (int count = 0; findShard(key).startKey() != key; count++) {
      assertThat(count).isLessThan(MAX_POLL_COUNT);
      int shardId = findShard(key).shardId();
      cluster.awaitResult(admin.splitShard(shardId, key).exceptionally(failure -> null));
      scheduler.runForMs(POLL_MS);
    }
  }

  private void deleteAndAwaitMerge(Queue queue) {
    cluster.awaitSuccess(
        () -> admin.deleteQueue(queue.name(), RouteKeys.getQueueId(queue.startKey())));
    for (int count = 0; findShard(queue.startKey() + 1).startKey() > queue.startKey(); count++) {
      assertThat(count).isLessThan(MAX_POLL_COUNT);
      scheduler.runForMs(POLL_MS);
    }
  }

  private ClusterStatus.Shard findShard(long key) {
    return cluster.awaitSuccess(() -> admin.getClusterStatus(true)).shards().stream()
        .filter(shard -> shard.startKey() <= key && key < shard.endKey())
        .findFirst()
        .orElseThrow();
  }

  private static Message createMessage(Queue queue) {
    return Message.of(queue.name(), "key", new byte[200]);
  }
}
