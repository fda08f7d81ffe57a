package dev.tiller.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.tiller.client.Delivery;
import dev.tiller.client.LowLevelClient;
import dev.tiller.client.Message;
import dev.tiller.client.Producer;
import dev.tiller.client.ProducerSession;
import dev.tiller.client.ReceiveOptions;
import dev.tiller.client.StateChange;
import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.ClusterStatus;
import dev.tiller.client.admin.QueueInfo;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.protocol.ProtocolVersion;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.packed.ProtobufRequest;
import dev.tiller.protocol.packed.RequestBody;
import dev.tiller.protocol.routing.ConnectionPool;
import dev.tiller.protocol.routing.RouterSettings;
import dev.tiller.protocol.wire.Ping;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.TransferRequest;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.replication.format.ShardCheckpoint;
import dev.tiller.replication.store.MetadataKind;
import dev.tiller.simulator.cluster.ReplicaInspector;
import dev.tiller.simulator.cluster.SimulatedBroker;
import dev.tiller.simulator.cluster.SimulatedCluster;
import dev.tiller.simulator.runtime.Scheduler;
import dev.tiller.transport.EventLoop;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/**
 * What a retired shard leaves behind. Its range has a producer name and the ID of a later queue.
 */
class MergeScenarioTest {
  private static final String SINK = "sink";
  private static final String QUEUE = "merged";
  private static final int MERGE_MS = 8000;

  /**
   * The queues 2 and 3 are the sink and the merged one. Only queue 7 follows that in the key space.
   */
  private static final long RETIRED_KEY = RouteKeys.ofHash(RouteKeys.toQueueId(3), 1);

  private final SimulatedCluster cluster =
      Stream.iterate(1L, seed -> seed + 1)
          .map(MergeScenarioTest::startCluster)
          .filter(candidate -> candidate.listBrokers().size() == 3)
          .findFirst()
          .orElseThrow();
  private final Scheduler scheduler = cluster.getScheduler();
  private final AdminClient admin = cluster.getAdmin();
  private final LowLevelClient client = cluster.getOperatorClient().getLowLevelClient();
  private final String producerName =
      IntStream.iterate(0, number -> number + 1)
          .mapToObj(number -> "producer" + number)
          .filter(name -> RouteKeys.ofProducerName(name) >= RETIRED_KEY)
          .findFirst()
          .orElseThrow();

  private int queueCount = 3;

  @BeforeEach
  void splitQueue() {
    cluster.awaitResult(admin.setBalancingEnabled(false));
    cluster.awaitResult(admin.createQueue(SINK, QueueOptions.DEFAULT));
    cluster.awaitResult(admin.createQueue(QUEUE, QueueOptions.DEFAULT));
    splitAtRetiredKey();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void heldOutputsAreDeliveredAndAnOldHandleStopsNoShard(boolean splitsAgain) {
    sendAndDeleteName(QUEUE, 1);
    Delivery delivery = receive(QUEUE).get(0);
    List<Message> outputs = List.of(createMessage(SINK, 1), createMessage("_dead-letter", 2));
    cluster.awaitResult(client.commit(delivery.lease(), StateChange.KEEP, outputs));

    deleteAndAwaitMerge();
    if (splitsAgain) {
      createQueueInRetiredRange();
      splitAtRetiredKey();
    }

    assertThatThrownBy(
            () -> cluster.awaitResult(client.commit(delivery.lease(), StateChange.KEEP, outputs)))
        .hasMessageContaining("OUTCOME_UNKNOWN");
    assertThat(receive(SINK)).hasSize(1);
    assertThat(cluster.awaitResult(admin.getClusterStatus(false)).shards()).isEmpty();
  }

  @Test
  void shardAtARetiredKeyContinuesItsEpochsAndLosesNoSend() {
    long retiredEpoch = sendAndDeleteName(SINK, 5);
    deleteAndAwaitMerge();
    assertThat(listWatermarkSources()).doesNotContain(RETIRED_KEY);

    createQueueInRetiredRange();
    splitAtRetiredKey();

    assertThat(sendAndDeleteName(SINK, 3)).isGreaterThan(retiredEpoch);
    assertThat(cluster.awaitResult(admin.getMessageAdmin().getQueueStats(SINK)).ready())
        .isEqualTo(8);
    assertThat(listWatermarkSources()).contains(RETIRED_KEY);
  }

  /** A deposed leader of the controller repeats its requests by route key. */
  @Test
  void lateRequestsLeaveANewShardAtTheRetiredKeyAlone() {
    List<RequestBody> copies = new ArrayList<>();
    cluster
        .getNetwork()
        .setRequestListener(
            request -> {
              TransferRequest transfer =
                  ProtobufRequest.unwrapRequest(request.body()).getTransfer();
              if (transfer.hasRetireShard() || transfer.hasAbsorbShards()) {
                copies.add(request.body());
              }
            });
    deleteAndAwaitMerge();
    cluster.getNetwork().setRequestListener(null);
    int absorberId = findShard().shardId();
    String queue = createQueueInRetiredRange();
    splitAtRetiredKey();
    int shardId = findShard().shardId();
    EventLoop loop = cluster.createClientThread("broker-late");
    ConnectionPool pool =
        new ConnectionPool(
            loop,
            cluster.getNetwork(),
            () -> ProtocolVersion.createHello("").setFromBroker(true).build(),
            RouterSettings.DEFAULT);

    assertThat(copies).isNotEmpty();
    for (RequestBody copy : copies) {
      for (SimulatedBroker broker : cluster.listBrokers()) {
        for (int targetId : List.of(absorberId, shardId)) {
          loop.execute(() -> pool.send(broker + ":1", targetId, copy, response -> {}));
        }
      }
      scheduler.runForMs(1000);
    }

    sendAndDeleteName(queue, 1);
    assertThat(receive(queue)).hasSize(1);
    assertThat(findShard().shardId()).isEqualTo(shardId);
  }

  @Test
  void clientOfThePreviousReleasePreventsMerges() {
    EventLoop loop = cluster.createClientThread("previous");
    ConnectionPool pool =
        new ConnectionPool(
            loop,
            cluster.getNetwork(),
            () -> ProtocolVersion.createHello("").setMinVersion(3).setMaxVersion(3).build(),
            RouterSettings.DEFAULT);
    loop.execute(
        () ->
            pool.send(
                "broker1:1",
                Request.newBuilder().setPing(Ping.getDefaultInstance()),
                response -> {}));

    cluster.awaitResult(admin.deleteQueue(QUEUE));
    scheduler.runForMs(MERGE_MS);

    assertThat(findShard().startKey()).isEqualTo(RETIRED_KEY);
  }

  @Test
  void openLeaseDoesNotDelayTheMerge() {
    sendAndDeleteName(QUEUE, 1);
    Delivery delivery = receive(QUEUE).get(0);

    deleteAndAwaitMerge();

    assertThatThrownBy(
            () -> cluster.awaitResult(client.commit(delivery.lease(), StateChange.KEEP, List.of())))
        .hasMessageContaining("OUTCOME_UNKNOWN");
  }

  @Test
  @ExpectedToFail(
      value = "Every merge raises one bound on the fencing tokens of all absorbed route keys",
      withExceptions = CompletionException.class)
  void commitKeepsItsAnswerAfterTheMergeOfAnotherQueuesShard() {
    deleteAndAwaitMerge();
    String queue = createQueueInRetiredRange();
    sendAndDeleteName(queue, 1);
    Delivery delivery = receive(queue).get(0);
    cluster.awaitResult(client.commit(delivery.lease(), StateChange.KEEP, List.of()));
    QueueInfo other = createQueueAbove(cluster.awaitResult(admin.getQueue(queue)).id());
    long otherKey = RouteKeys.getQueueStart(other.id());
    cluster.awaitResult(admin.splitShard(findShard(otherKey).shardId(), otherKey));
    scheduler.runForMs(3000);
    cluster.awaitResult(admin.deleteQueue(other.name()));
    scheduler.runForMs(MERGE_MS);
    assertThat(findShard(otherKey).startKey()).isLessThan(otherKey);

    cluster.awaitResult(admin.deleteQueue(queue));

    cluster.awaitResult(client.commit(delivery.lease(), StateChange.KEEP, List.of()));
  }

  @Test
  void openProducerDelaysTheMergeByAMinuteAndContinues() {
    // A new client knows of the split, so its session is on the part.
    Producer producer =
        cluster.createTokenClient(cluster.createClientThread("producer"), "").openProducer();
    cluster.awaitResult(producer.send(createMessage(QUEUE, 0)));
    cluster.awaitResult(admin.deleteQueue(QUEUE));
    scheduler.runForMs(50_000);
    assertThat(findShard().startKey()).isEqualTo(RETIRED_KEY);

    scheduler.runForMs(10_000 + MERGE_MS);
    assertThat(findShard().startKey()).isLessThan(RETIRED_KEY);

    String queue = createQueueInRetiredRange();
    cluster.awaitResult(producer.send(createMessage(queue, 0)));
    assertThat(receive(queue)).hasSize(1);
  }

  @Test
  @ExpectedToFail(
      value = "A broker never deletes the tombstone of a replica",
      withExceptions = AssertionFailedError.class)
  void retiredShardLeavesNoRecordOnItsBrokers() {
    ByteString key = MetadataKind.HARD_STATE.createKey(findShard().shardId());
    deleteAndAwaitMerge();

    scheduler.runForMs(60_000);

    assertThat(cluster.listBrokers().get(0).getDisk().getStore().multiGet(List.of(key)).get(0))
        .isNull();
  }

  @Test
  @ExpectedToFail(
      value = "A shard's checkpoint keeps the record of every split",
      withExceptions = AssertionError.class)
  void retiredShardLeavesNoSplitRecordInItsParent() throws InvalidProtocolBufferException {
    int retiredId = findShard().shardId();
    deleteAndAwaitMerge();

    scheduler.runForMs(60_000);

    ByteString key = MetadataKind.CHECKPOINT.createKey(findShard().shardId());
    ByteString value =
        cluster.listBrokers().get(0).getDisk().getStore().multiGet(List.of(key)).get(0);
    assertThat(ShardCheckpoint.parseFrom(value).getSplitsList())
        .noneMatch(split -> split.getChildShardId() == retiredId);
  }

  @Test
  void producerNameKeepsItsShard() {
    ProducerSession session = cluster.awaitResult(client.openProducer(producerName));
    cluster.awaitResult(admin.deleteQueue(QUEUE));
    scheduler.runForMs(MERGE_MS);
    assertThat(findShard().startKey()).isEqualTo(RETIRED_KEY);

    cluster.awaitResult(admin.getProducerAdmin().deleteProducer(producerName, session.epoch()));
    scheduler.runForMs(MERGE_MS);

    assertThat(findShard().startKey()).isLessThan(RETIRED_KEY);
  }

  @Test
  void brokerThatMissedAMergeAndASplitCatchesUp() {
    SimulatedBroker absent = cluster.listBrokers().get(2);
    absent.crashProcess(false);
    deleteAndAwaitMerge();
    String queue = createQueueInRetiredRange();
    splitAtRetiredKey();
    sendAndDeleteName(queue, 3);

    absent.startProcess();

    new ReplicaInspector(cluster).awaitEqualReplicas();
    assertThat(receive(queue)).hasSize(3);
  }

  @Test
  void backupAfterAMergeHasTheNewQueueOfTheRetiredRange() {
    deleteAndAwaitMerge();
    String queue = createQueueInRetiredRange();
    sendAndDeleteName(queue, 3);

    String backupId = cluster.awaitResult(cluster.createBackup()).backupId();
    SimulatedCluster copy = cluster.startEmptyCopy(3);
    copy.awaitResult(copy.restoreBackup(backupId));

    assertThat(
            copy.awaitSuccess(() -> copy.getAdmin().getMessageAdmin().getQueueStats(queue)).ready())
        .isEqualTo(3);
  }

  private void deleteAndAwaitMerge() {
    cluster.awaitSuccess(() -> admin.deleteQueue(QUEUE, RouteKeys.getQueueId(RETIRED_KEY)));
    scheduler.runForMs(MERGE_MS);
    assertThat(findShard().startKey()).isLessThan(RETIRED_KEY);
  }

  private String createQueueInRetiredRange() {
    return createQueueAbove(RouteKeys.getQueueId(RETIRED_KEY)).name();
  }

  private QueueInfo createQueueAbove(int queueId) {
    while (true) {
      QueueInfo queue =
          cluster.awaitResult(admin.createQueue("queue" + ++queueCount, QueueOptions.DEFAULT));
      if (queue.id() > queueId) {
        return queue;
      }
    }
  }

  private void splitAtRetiredKey() {
    cluster.awaitResult(admin.splitShard(findShard().shardId(), RETIRED_KEY));
    scheduler.runForMs(3000);
    assertThat(findShard().startKey()).isEqualTo(RETIRED_KEY);
  }

  /** Sends through the producer's shard, and returns the producer's epoch. */
  private long sendAndDeleteName(String queue, int count) {
    ProducerSession session = cluster.awaitResult(client.openProducer(producerName));
    List<Message> messages =
        IntStream.range(0, count).mapToObj(index -> createMessage(queue, index)).toList();
    cluster.awaitResult(
        client.send(session.id(), session.epoch(), session.nextSequence(), messages));
    cluster.awaitResult(admin.getProducerAdmin().deleteProducer(producerName, session.epoch()));
    return session.epoch();
  }

  private List<Delivery> receive(String queue) {
    return cluster.awaitResult(
        client.receive(queue, new ReceiveOptions(10, Duration.ofSeconds(5), Duration.ZERO, 1)));
  }

  private List<Long> listWatermarkSources() {
    new ReplicaInspector(cluster).awaitEqualReplicas();
    scheduler.runForMs(2000);
    return ReplicaInspector.listRowKeys(cluster.listBrokers().get(0), Tables.WATERMARK).stream()
        .map(Tables::getLeadingNumber)
        .toList();
  }

  private ClusterStatus.Shard findShard() {
    return findShard(RETIRED_KEY);
  }

  private ClusterStatus.Shard findShard(long key) {
    return cluster.awaitSuccess(() -> admin.getClusterStatus(true)).shards().stream()
        .filter(shard -> shard.startKey() <= key && key < shard.endKey())
        .findFirst()
        .orElseThrow();
  }

  private static Message createMessage(String queue, int index) {
    return Message.of(queue, "key" + index, new byte[1]);
  }

  private static SimulatedCluster startCluster(long seed) {
    return new SimulatedCluster(
        new Scheduler(seed, null),
        new SimpleMeterRegistry(),
        Map.of(
            "control.planner.merge-delay-ms", "1000",
            "queue.timing.revocation-retention-ms", "600000",
            "queue.timing.session-retention-ms", "3600000",
            "control.planner.shards-per-broker", "1",
            "replication.checkpoints.interval-ms", "500"));
  }
}
