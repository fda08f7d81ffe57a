package dev.tiller.simulator.scenario;

import static dev.tiller.simulator.scenario.Pipeline.INPUT;
import static dev.tiller.simulator.scenario.Pipeline.KEY;
import static dev.tiller.simulator.scenario.Pipeline.createMessage;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tiller.client.AnonymousSession;
import dev.tiller.client.Delivery;
import dev.tiller.client.ErrorCode;
import dev.tiller.client.IdempotentReceipt;
import dev.tiller.client.LowLevelClient;
import dev.tiller.client.Message;
import dev.tiller.client.ProducerSession;
import dev.tiller.client.ReceiveOptions;
import dev.tiller.client.StateChange;
import dev.tiller.client.TillerClient;
import dev.tiller.client.TimerChange;
import dev.tiller.client.admin.BackupProgress;
import dev.tiller.client.admin.ClusterOptions;
import dev.tiller.client.admin.ClusterStatus;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.client.admin.QuotaLimits;
import dev.tiller.client.admin.RestoreOptions;
import dev.tiller.client.admin.TopicAdmin;
import dev.tiller.simulator.cluster.SimulatedBroker;
import dev.tiller.simulator.cluster.SimulatedCluster;
import dev.tiller.simulator.disk.SimulatedDisk;
import dev.tiller.simulator.network.SimulatedNetwork.SentRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A cluster is formed from the backup of an idle one. */
class RestoreScenarioTest {
  private static final String PRODUCER = "ledger";
  private static final ReceiveOptions LONG_LEASE =
      new ReceiveOptions(1, Duration.ofSeconds(5), Duration.ofHours(1), 1);

  static Stream<Pipeline> createSingleBrokers() {
    return Pipeline.createSizedPipelines(1, Map.of());
  }

  @ScenarioTest
  void restoresShardsAndEffectsOnAnyNumberOfBrokers(Pipeline source) {
    Map<String, String> expectedStates = source.saveOnManyKeys(20);
    source.awaitResult(source.getAdmin().splitShard(source.findShard(INPUT).shardId()));
    source.runForMs(4000);
    source.saveMessage(createMessage("delayed", "d").withDelay(Duration.ofSeconds(5)));
    expectedStates.put("delayed", "d");
    createBackup(source);
    ClusterStatus original = getStatus(source);
    source.saveMessages(KEY + 0, "later");

    for (int brokerCount : List.of(1, 5)) {
      Pipeline copy = restoreCopy(source, brokerCount);

      ClusterStatus restored = getStatus(copy);
      assertThat(restored.clusterId()).isNotEqualTo(original.clusterId());
      assertThat(listRanges(restored)).isEqualTo(listRanges(original));
      copy.runForMs(5000);
      copy.verifyEffects(expectedStates);
    }
  }

  @ParameterizedTest
  @MethodSource("createSingleBrokers")
  void oneReplicaBecomesThreeByDefault(Pipeline source) {
    Map<String, String> expectedStates = source.saveOnManyKeys(5);
    createBackup(source);
    Pipeline copy = source.startEmptyCopy(3);

    copy.awaitResult(restoreWithDefaults(copy));

    assertThat(getStatus(copy).shards()).allMatch(shard -> shard.replicaIds().size() == 3);
    copy.listBrokers().get(0).crashProcess(true);
    copy.listBrokers().get(0).getDisk().eraseData();
    copy.listBrokers().get(0).startProcess();
    copy.verifyEffects(expectedStates);
  }

  @ScenarioTest
  void replicaCountIsNotLoweredByDefault(Pipeline source) {
    createBackup(source);
    Pipeline copy = source.startEmptyCopy(1);

    assertThatThrownBy(() -> copy.awaitResult(restoreWithDefaults(copy)))
        .hasMessageContaining("--replicas");
  }

  @ScenarioTest
  void earlierLeaseEndsAtOnceWithoutCountingAnAttempt(Pipeline source) {
    source.awaitResult(
        source.getAdmin().updateQueue(INPUT, QueueOptions.DEFAULT.withMaxAttempts(1)));
    source.saveMessages(KEY, "a");
    Delivery earlier = receiveMessage(source);
    createBackup(source);

    Delivery restored = receiveMessage(restoreCopy(source, 3));

    assertThat(restored.messageId()).isEqualTo(earlier.messageId());
    assertThat(restored.attempt()).isEqualTo(1);
  }

  @ScenarioTest
  void timersTtlsAndQuotasContinue(Pipeline source) {
    source.awaitResult(
        source.getAdmin().getQuotaAdmin().setQuota(INPUT, new QuotaLimits(null, 1, null)));
    source.saveMessages(KEY, "a");
    List<TimerChange> timers =
        List.of(
            TimerChange.set("cancelled", Duration.ZERO, new byte[0]),
            TimerChange.set("kept", Duration.ofSeconds(30), new byte[0]));
    Delivery first = receiveMessage(source);
    source.saveMessages(KEY, "b");
    source.saveMessage(createMessage(KEY, "c").withTtl(Duration.ofSeconds(20)));
    source.awaitResult(
        getRequests(source).commit(first.lease(), 1, StateChange.KEEP, List.of(), timers));
    source.runForMs(1000);
    createBackup(source);

    Pipeline copy = restoreCopy(source, 3);
    copy.awaitResult(
        getRequests(copy)
            .commit(
                receiveMessage(copy).lease(),
                1,
                StateChange.KEEP,
                List.of(),
                List.of(TimerChange.cancel("cancelled"))));
    copy.runForMs(40_000);

    assertThat(copy.getStats(INPUT).expiredTotal()).isEqualTo(1);
    assertThat(copy.awaitResult(copy.getAdmin().getQuotaAdmin().listQuotas()).get(0).usedBytes())
        .isPositive();
    assertThat(receiveMessage(copy).timerName()).isEqualTo("kept");
  }

  @ScenarioTest
  void delayedMessagesAndTimersKeepTheirIds(Pipeline source) {
    source.saveMessages(KEY, "a");
    List<TimerChange> timers =
        List.of(
            TimerChange.set("indexed", Duration.ofSeconds(20), new byte[1000]),
            TimerChange.set("unindexed", Duration.ofSeconds(25), new byte[0]));
    String lease = receiveMessage(source).lease();
    source.awaitResult(getRequests(source).commit(lease, 1, StateChange.KEEP, List.of(), timers));
    source.saveMessage(createMessage(KEY, "b").withDelay(Duration.ofSeconds(30)));
    createBackup(source);
    source.runForMs(31_000);
    List<String> expectedIds = commitMessages(source, 3);

    Pipeline copy = restoreCopy(source, 3);
    copy.runForMs(31_000);

    assertThat(commitMessages(copy, 3)).doesNotHaveDuplicates().isEqualTo(expectedIds);
  }

  @ScenarioTest
  void topicsAndIdempotencyRecordsContinue(Pipeline source) {
    TopicAdmin topics = source.getAdmin().getTopicAdmin();
    source.awaitResult(topics.putTopic("events"));
    source.awaitResult(topics.putSubscription("events", INPUT));
    Message event = Message.toTopic("events", KEY, new byte[1]);
    IdempotentReceipt receipt =
        source.awaitResult(source.getCluster().getOperatorClient().sendIdempotent(event, "first"));
    createBackup(source);

    Pipeline copy = restoreCopy(source, 3);
    TillerClient client = copy.getCluster().getOperatorClient();

    assertThat(copy.awaitResult(client.sendIdempotent(event, "first")))
        .isEqualTo(new IdempotentReceipt(receipt.messageId(), true));
    assertThat(copy.awaitResult(client.sendIdempotent(event, "second")).duplicate()).isFalse();
    assertThat(copy.getStats(INPUT).ready()).isEqualTo(2);
    assertThat(receiveMessage(copy).messageId()).isEqualTo(receipt.messageId());
  }

  @ScenarioTest
  void laterLeasesAndMessageIdsAreNotReused(Pipeline source) {
    createBackup(source);
    source.saveMessages(KEY, "a");
    Delivery lost = receiveMessage(source);
    Pipeline copy = source.startEmptyCopy(3);
    // Only the restore, which the first broker coordinates, can then raise the counters.
    copy.listBrokers().stream()
        .skip(1)
        .forEach(broker -> broker.getProcess().shiftClocks(-86_400_000, 86_400_000));
    copy.awaitResult(copy.getCluster().restoreBackup(""));

    assertThat(
            copy.awaitErrorCode(
                getRequests(copy).commit(lost.lease(), StateChange.KEEP, List.of())))
        .isEqualTo(ErrorCode.INVALID_REQUEST);
    copy.saveMessages(KEY, "b");
    Delivery next = receiveMessage(copy);
    assertThat(next.fencingToken()).isGreaterThan(lost.fencingToken());
    assertThat(next.messageId()).isNotEqualTo(lost.messageId());
  }

  @ScenarioTest
  void producersOfTheOldClusterAreRefused(Pipeline source) {
    LowLevelClient old = getRequests(source);
    ProducerSession named = source.awaitResult(old.openProducer(PRODUCER));
    AnonymousSession anonymous = source.awaitResult(old.openAnonymousSession(INPUT));
    source.awaitResult(old.send(named.id(), named.epoch(), 1, List.of(createMessage(KEY, "a"))));
    createBackup(source);
    source.awaitResult(old.send(named.id(), named.epoch(), 2, List.of(createMessage(KEY, "b"))));
    ProducerSession later = source.awaitResult(old.openProducer("later"));

    Pipeline copy = restoreCopy(source, 3);

    LowLevelClient requests = getRequests(copy);
    assertThat(copy.awaitErrorCode(requests.openProducer(PRODUCER, named.epoch())))
        .isEqualTo(ErrorCode.SESSION_EXPIRED);
    assertThat(
            copy.awaitErrorCode(
                requests.send(
                    anonymous.id(), anonymous.epoch(), 1, List.of(createMessage(KEY, "x")))))
        .isEqualTo(ErrorCode.SESSION_EXPIRED);
    assertThat(copy.awaitResult(requests.openProducer("later")).epoch())
        .isGreaterThan(later.epoch());
    ProducerSession reopened = copy.awaitResult(requests.openProducer(PRODUCER));
    assertThat(reopened.nextSequence()).isEqualTo(2);
    copy.awaitResult(
        requests.send(reopened.id(), reopened.epoch(), 2, List.of(createMessage(KEY, "b"))));
    copy.verifyEffects(Map.of(KEY, "ab"));
  }

  @ScenarioTest
  void damagedBackupLeavesTheBrokersEmpty(Pipeline source) {
    source.saveOnManyKeys(5);
    int shardId = source.findShard(INPUT).shardId();
    String backupId = createBackup(source);
    byte[] file =
        source
            .getCluster()
            .getBackups()
            .getFiles()
            .ceilingEntry(backupId + "/shard-" + shardId + "-")
            .getValue();
    file[file.length - 1] ^= 1;
    Pipeline copy = source.startEmptyCopy(5);

    assertThatThrownBy(() -> copy.awaitResult(copy.getCluster().restoreBackup("")))
        .hasMessageContaining("is damaged");

    copy.runForMs(2000);
    assertThat(copy.listBrokers()).noneMatch(RestoreScenarioTest::hasJoined);
    copy.awaitResult(
        copy.getAdmin().initCluster(copy.getCluster().listClientSeeds(), ClusterOptions.DEFAULT));
    copy.awaitResult(copy.getAdmin().createQueue(INPUT, QueueOptions.DEFAULT));
    copy.awaitResult(copy.getAdmin().createQueue(Pipeline.OUTPUT, QueueOptions.DEFAULT));
    copy.saveMessages(KEY + 0, "b");
    copy.verifyEffects(Map.of(KEY + 0, "b", KEY + 1, ""));
  }

  @ScenarioTest
  void fullDiskIsRefusedUntilItHasRoom(Pipeline source) {
    Map<String, String> expectedStates = source.saveOnManyKeys(20);
    createBackup(source);
    Pipeline copy = source.startEmptyCopy(3);
    SimulatedDisk disk = copy.listBrokers().get(2).getDisk();
    disk.setFreeBytes(300);
    copy.runForMs(1000);

    assertThatThrownBy(() -> copy.awaitResult(copy.getCluster().restoreBackup("")))
        .hasMessageContaining("disk");

    assertThat(copy.listBrokers()).noneMatch(RestoreScenarioTest::hasJoined);
    disk.setFreeBytes(SimulatedDisk.AMPLE_FREE_BYTES);
    copy.runForMs(1000);
    copy.awaitResult(copy.getCluster().restoreBackup(""));
    copy.verifyEffects(expectedStates);
  }

  @ScenarioTest
  void clockBeforeTheBackupIsRefused(Pipeline source) {
    createBackup(source);
    Pipeline copy = source.startEmptyCopy(1);
    copy.listBrokers().get(0).getProcess().shiftClocks(-60_000, 60_000);

    assertThatThrownBy(() -> copy.awaitResult(copy.getCluster().restoreBackup("")))
        .hasMessageContaining("before the backup");
  }

  /** The crashes fall before, between and after the orders. */
  @ScenarioTest
  void interruptedRestoreCanBeRepeated(Pipeline source) {
    Map<String, String> expectedStates = source.saveOnManyKeys(10);
    createBackup(source);
    source.listBrokers().forEach(broker -> broker.crashProcess(false));

    for (int joinedCount = 0; joinedCount <= 4; joinedCount++) {
      Pipeline copy = source.startEmptyCopy(4);
      CompletableFuture<BackupProgress> result =
          copy.getCluster().repeatUntilSuccess(() -> copy.getCluster().restoreBackup(""));
      int minJoinedCount = joinedCount;
      copy.runForMs(20);
      copy.runUntil(
          () ->
              copy.listBrokers().stream().filter(RestoreScenarioTest::hasJoined).count()
                  >= minJoinedCount);
      copy.listBrokers().forEach(broker -> broker.crashProcess(true));
      copy.listBrokers().forEach(SimulatedBroker::startProcess);

      copy.awaitResult(result);
      copy.verifyEffects(expectedStates);
      copy.listBrokers().forEach(broker -> broker.crashProcess(false));
    }
  }

  @ScenarioTest
  void noBrokerJoinsWhileOneIsLoading(Pipeline source) {
    Map<String, String> expectedStates = source.saveOnManyKeys(5);
    createBackup(source);
    Pipeline copy = source.startEmptyCopy(4);
    copy.listBrokers().get(3).setDiskDelayMs(10_000);
    List<BackupProgress> reports = new ArrayList<>();

    CompletableFuture<BackupProgress> result =
        copy.getAdmin()
            .restoreCluster(
                copy.getCluster().listClientSeeds(),
                RestoreOptions.of(SimulatedCluster.BACKUP_LOCATION),
                reports::add);

    copy.runForMs(9000);
    assertThat(copy.listBrokers()).noneMatch(RestoreScenarioTest::hasJoined);
    assertThat(reports).isNotEmpty().allMatch(report -> report.clusterId().isEmpty());
    copy.listBrokers().get(3).setDiskDelayMs(0);
    assertThat(copy.awaitResult(result).alreadyFormed()).isFalse();
    copy.verifyEffects(expectedStates);
  }

  @ScenarioTest
  void repeatedRestoreKeepsLaterWorkAndRefusesAnotherBackup(Pipeline source) {
    String firstId = createBackup(source);
    Pipeline copy = restoreCopy(source, 3);
    copy.saveMessages(KEY, "a");
    BackupProgress repetition = copy.awaitResult(copy.getCluster().restoreBackup(""));
    assertThat(repetition.backupId()).isEqualTo(firstId);
    assertThat(repetition.alreadyFormed()).isTrue();
    String secondId = createBackup(source);

    assertThat(copy.awaitErrorCode(copy.getCluster().restoreBackup("")))
        .isEqualTo(ErrorCode.CONFLICT);
    assertThat(copy.awaitResult(copy.getCluster().restoreBackup(firstId)).clusterId())
        .isEqualTo(repetition.clusterId());
    assertThat(copy.awaitErrorCode(copy.getCluster().restoreBackup(secondId)))
        .isEqualTo(ErrorCode.CONFLICT);
    assertThat(source.awaitErrorCode(source.getCluster().restoreBackup("")))
        .isEqualTo(ErrorCode.CONFLICT);
    copy.verifyEffects(Map.of(KEY, "a"));
  }

  /** The emptied brokers would otherwise form a quorum with the backup's rows. */
  @ScenarioTest
  void lateLoadsAndOrdersCreateNoReplicaOnEmptiedBrokers(Pipeline source) {
    createBackup(source);
    List<SentRequest> copies = new ArrayList<>();
    source
        .getNetwork()
        .setRequestListener(
            request -> {
              if (List.of("load_backup", "bootstrap_order")
                  .contains(LateRequestScenarioTest.getTypeName(request.body()))) {
                copies.add(request);
              }
            });
    Pipeline copy = restoreCopy(source, 3);
    source.getNetwork().setRequestListener(null);
    copy.saveMessages(KEY, "a");
    for (SimulatedBroker broker : copy.listBrokers()) {
      broker.crashProcess(true);
      broker.getDisk().eraseData();
      broker.startProcess();
    }

    for (int repetition = 0; repetition < 2; repetition++) {
      LateRequestScenarioTest.sendCopies(copy, copies, /* fromBroker= */ true);
      copy.runForMs(2000);
    }

    assertThat(copies).isNotEmpty();
    assertThat(copy.listBrokers()).noneMatch(RestoreScenarioTest::hasJoined);
  }

  private static boolean hasJoined(SimulatedBroker broker) {
    return broker.findBroker().getControlAgent().getBrokerId() != 0;
  }

  private static CompletableFuture<BackupProgress> restoreWithDefaults(Pipeline copy) {
    return copy.getAdmin()
        .restoreCluster(
            copy.getCluster().listClientSeeds(),
            RestoreOptions.of(SimulatedCluster.BACKUP_LOCATION),
            progress -> {});
  }

  private static Pipeline restoreCopy(Pipeline source, int brokerCount) {
    Pipeline copy = source.startEmptyCopy(brokerCount);
    copy.awaitResult(copy.getCluster().restoreBackup(""));
    return copy;
  }

  private static LowLevelClient getRequests(Pipeline pipeline) {
    return pipeline.getCluster().getOperatorClient().getLowLevelClient();
  }

  private static Delivery receiveMessage(Pipeline pipeline) {
    List<Delivery> deliveries =
        pipeline.awaitResult(getRequests(pipeline).receive(INPUT, LONG_LEASE));
    assertThat(deliveries).hasSize(1);
    return deliveries.get(0);
  }

  /** Returns the messages' IDs. */
  private static List<String> commitMessages(Pipeline pipeline, int count) {
    List<String> messageIds = new ArrayList<>();
    while (messageIds.size() < count) {
      Delivery delivery = receiveMessage(pipeline);
      messageIds.add(delivery.messageId());
      pipeline.awaitResult(
          getRequests(pipeline)
              .commit(delivery.lease(), 1, StateChange.KEEP, List.of(), List.of()));
    }
    return messageIds;
  }

  private static ClusterStatus getStatus(Pipeline pipeline) {
    return pipeline.awaitResult(pipeline.getAdmin().getClusterStatus(true));
  }

  private static List<List<Long>> listRanges(ClusterStatus status) {
    return status.shards().stream()
        .map(shard -> List.of((long) shard.shardId(), shard.startKey(), shard.endKey()))
        .toList();
  }

  private static String createBackup(Pipeline source) {
    return source.awaitResult(source.getCluster().createBackup()).backupId();
  }
}
