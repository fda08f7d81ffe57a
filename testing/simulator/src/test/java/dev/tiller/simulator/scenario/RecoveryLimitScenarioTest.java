package dev.tiller.simulator.scenario;

import static dev.tiller.simulator.scenario.Pipeline.INPUT;
import static dev.tiller.simulator.scenario.Pipeline.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.ErrorCode;
import dev.tiller.client.Producer;
import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.BrokerDescription;
import dev.tiller.client.admin.ClusterStatus;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.shard.replica.ReplicaStatus;
import dev.tiller.simulator.cluster.SimulatedBroker;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/**
 * Faults at the limits of what a cluster recovers from. Only the last assertion of each test throws
 * {@link AssertionFailedError}, so a broken setup fails the test.
 */
class RecoveryLimitScenarioTest {
  static final int RECOVERY_TIMEOUT_MS = 60_000;

  @Test
  void brokerRestoredToWhenItWasTheOnlyControllerReplicaStartsNoSecondController() {
    Pipeline pipeline = createSingleBrokerPipeline();
    addBroker(pipeline);
    addBroker(pipeline);
    pipeline.listBrokers().get(0).getDisk().takeBackup();

    assertThatRestoreStartsNoSecondController(pipeline);
  }

  @ParameterizedTest
  @ValueSource(strings = {"restart", "empty disk and vouch", "vouch"})
  void onlyControllerReplicaWaitsForAStoppedBrokerAfterARestart(String remedy) {
    Pipeline pipeline = createSingleBrokerPipeline();
    AdminClient admin = pipeline.getAdmin();
    SimulatedBroker restarted = pipeline.listBrokers().get(0);
    SimulatedBroker stopped = addBroker(pipeline);
    stopped.crashProcess(false);
    restarted.crashProcess(false);
    restarted.startProcess();
    pipeline.runForMs(10_000);

    BrokerDescription description = pipeline.awaitResult(admin.describeBroker(restarted + ":1"));
    assertThat(description.replicas().get(0).waitReason())
        .isEqualTo("broker 1 restarted and its disk is unverified; broker 2 is unreachable");
    if (remedy.equals("empty disk and vouch")) {
      stopped.getDisk().eraseData();
      stopped.startProcess();
      pipeline.runForMs(30_000);
      description = pipeline.awaitResult(admin.describeBroker(restarted + ":1"));
      assertThat(description.replicas().get(0).waitReason())
          .endsWith("broker 2 restarted with lost data");
    }
    if (remedy.equals("restart")) {
      stopped.startProcess();
    } else {
      pipeline.awaitResult(admin.vouchForDisk(description, List.of()));
    }

    assertThat(pipeline.awaitResult(admin.createQueue("new", QueueOptions.DEFAULT)).name())
        .isEqualTo("new");
  }

  @Test
  void stalePeerConfirmsNoRestoredOnlyControllerReplica() {
    Pipeline pipeline = createSingleBrokerPipeline();
    AdminClient admin = pipeline.getAdmin();
    SimulatedBroker peer = addDrainedBroker(pipeline);
    pipeline.listBrokers().get(0).getDisk().takeBackup();
    addBroker(pipeline);
    addBroker(pipeline);
    peer.crashProcess(false);
    growController(pipeline);
    int queueId = pipeline.awaitResult(admin.createQueue("first", QueueOptions.DEFAULT)).id();

    assertThat(restoreAndPutQueue(pipeline, peer::startProcess)).isEqualTo(queueId);
  }

  @Test
  void emptiedPeerConfirmsNoRestoredOnlyControllerReplica() {
    Pipeline pipeline = createSingleBrokerPipeline();
    AdminClient admin = pipeline.getAdmin();
    SimulatedBroker peer = addDrainedBroker(pipeline);
    pipeline.listBrokers().get(0).getDisk().takeBackup();
    addBroker(pipeline);
    addBroker(pipeline);
    growController(pipeline);
    int queueId = pipeline.awaitResult(admin.createQueue("first", QueueOptions.DEFAULT)).id();
    peer.crashProcess(false);
    peer.getDisk().eraseData();

    AdminClient restoredAdmin = restoreFirstBroker(pipeline, peer::startProcess);
    CompletableFuture<Integer> firstAttempt = putQueue(restoredAdmin);
    // Neither knows the controller's brokers, which offer metadata only after the broker timeout.
    pipeline.runForMs(15_000);

    assertThat(
            pipeline.awaitResult(
                firstAttempt.isCompletedExceptionally() ? putQueue(restoredAdmin) : firstAttempt))
        .isEqualTo(queueId);
  }

  @Test
  void onlyControllerReplicaGrowsOnceTheOldestPeerHasSavedTheTargets() {
    Pipeline pipeline = createSingleBrokerPipeline();
    SimulatedBroker peer = addDrainedBroker(pipeline);
    peer.crashProcess(false);
    addBroker(pipeline);
    addBroker(pipeline);

    pipeline.awaitResult(pipeline.getAdmin().setControllerReplicaCount(3));
    pipeline.runForMs(30_000);
    assertThat(getStatus(pipeline).shards().get(0).replicaIds()).containsExactly(1);
    assertThat(getStatus(pipeline).shards().get(0).reason())
        .contains("waits until broker 2 has saved its targets (start, replace or remove");

    peer.startProcess();
    pipeline.runUntil(() -> getStatus(pipeline).shards().get(0).replicaIds().size() == 3);
  }

  @Test
  void emptiedPeerConfirmsRestartsAfterItHasReachedTheController() {
    Pipeline pipeline = createSingleBrokerPipeline();
    AdminClient admin = pipeline.getAdmin();
    SimulatedBroker peer = addDrainedBroker(pipeline);
    List<SimulatedBroker> brokers = pipeline.listBrokers();
    brokers.forEach(broker -> broker.crashProcess(false));
    peer.getDisk().eraseData();
    brokers.forEach(SimulatedBroker::startProcess);
    pipeline.runForMs(30_000);
    BrokerDescription description =
        pipeline.awaitResult(admin.describeBroker(brokers.get(0) + ":1"));
    pipeline.awaitResult(admin.vouchForDisk(description, List.of()));
    pipeline.runForMs(10_000);

    brokers.forEach(broker -> broker.crashProcess(false));
    brokers.forEach(SimulatedBroker::startProcess);

    assertThat(pipeline.awaitErrorCode(admin.createQueue("new", QueueOptions.DEFAULT))).isNull();
  }

  @Test
  void onlyControllerReplicaAwaitsNoBrokerThatWasRemovedJustBeforeARestart() {
    Pipeline pipeline = createSingleBrokerPipeline();
    AdminClient admin = pipeline.getAdmin();
    SimulatedBroker restarted = pipeline.listBrokers().get(0);
    addDrainedBroker(pipeline).crashProcess(false);
    restarted.setDiskDelayMs(100);

    pipeline.awaitResult(admin.removeBroker(2));
    restarted.crashProcess(true);
    restarted.startProcess();

    assertThat(pipeline.awaitErrorCode(admin.createQueue("new", QueueOptions.DEFAULT))).isNull();
  }

  @Test
  void removedBrokerExitsOnlyAfterTheOnlyControllerReplicaHasSavedItsRemoval() {
    Pipeline pipeline = createSingleBrokerPipeline();
    AdminClient admin = pipeline.getAdmin();
    SimulatedBroker restarted = pipeline.listBrokers().get(0);
    SimulatedBroker removed = addDrainedBroker(pipeline);
    restarted.setDiskDelayMs(100);

    CompletableFuture<Void> removal = admin.removeBroker(2);
    pipeline.runUntil(() -> removed.isRemoved() && !removal.isCompletedExceptionally());
    restarted.crashProcess(true);
    restarted.startProcess();

    assertThat(pipeline.awaitErrorCode(admin.createQueue("new", QueueOptions.DEFAULT))).isNull();
  }

  @Test
  void moveOfTheOnlyControllerReplicaToADeadBrokerIsCancelled() {
    Pipeline pipeline = createSingleBrokerPipeline();
    AdminClient admin = pipeline.getAdmin();
    SimulatedBroker source = pipeline.listBrokers().get(0);
    SimulatedBroker target = addBroker(pipeline);
    target.setDiskDelayMs(5000);
    pipeline.awaitResult(admin.moveReplica(0, 1, 2));
    pipeline.runForMs(1500);
    target.crashProcess(false);
    source.crashProcess(false);
    source.startProcess();
    pipeline.runForMs(5000);
    pipeline.awaitResult(
        admin.vouchForDisk(pipeline.awaitResult(admin.describeBroker(source + ":1")), List.of()));

    pipeline.awaitResult(admin.drainBroker(2));
    pipeline.runForMs(30_000);

    assertThat(pipeline.awaitErrorCode(admin.removeBroker(2))).isNull();
  }

  @Test
  void onlyControllerReplicaResumesAfterAPowerLossDuringAJoin() {
    Pipeline pipeline = createSingleBrokerPipeline();
    pipeline.addBroker();
    List<SimulatedBroker> brokers = pipeline.listBrokers();
    brokers.get(1).setNetworkDelayMs(200);
    while (getStatus(pipeline).brokers().size() == 1) {
      pipeline.runForMs(10);
    }
    brokers.get(1).crashProcess(true);
    brokers.get(1).setNetworkDelayMs(0);
    pipeline.runForMs(5000);

    brokers.get(0).crashProcess(true);
    brokers.forEach(SimulatedBroker::startProcess);
    pipeline.runForMs(RECOVERY_TIMEOUT_MS);

    BrokerDescription description =
        pipeline.awaitResult(pipeline.getAdmin().describeBroker(brokers.get(0) + ":1"));
    assertThat(description.replicas().get(0).waitReason()).isEqualTo("");
  }

  @Test
  void peerThatIsEmptiedJustAfterItsJoinConfirmsNoRestart() {
    Pipeline pipeline = createSingleBrokerPipeline();
    pipeline.addBroker();
    List<SimulatedBroker> brokers = pipeline.listBrokers();
    // Broker 1 saves the registration before the join ends.
    brokers.get(1).setNetworkDelayMs(200);
    while (getStatus(pipeline).brokers().stream().filter(broker -> broker.up()).count() < 2) {
      pipeline.runForMs(10);
    }
    pipeline.runForMs(100);

    brokers.forEach(broker -> broker.crashProcess(true));
    brokers.get(1).getDisk().eraseData();
    brokers.forEach(SimulatedBroker::startProcess);
    pipeline.runForMs(RECOVERY_TIMEOUT_MS);

    BrokerDescription description =
        pipeline.awaitResult(pipeline.getAdmin().describeBroker(brokers.get(0) + ":1"));
    assertThat(description.replicas().get(0).waitReason())
        .endsWith("broker 2 restarted with lost data");
  }

  @Test
  void interruptedRemovalOfADeadBrokerCompletesAfterAVouch() {
    Pipeline pipeline = createSingleBrokerPipeline();
    AdminClient admin = pipeline.getAdmin();
    SimulatedBroker restarted = pipeline.listBrokers().get(0);
    addDrainedBroker(pipeline).crashProcess(false);
    restarted.setDiskDelayMs(100);
    CompletableFuture<Void> removal = admin.removeBroker(2);
    while (getStatus(pipeline).brokers().size() == 2) {
      pipeline.runForMs(1);
    }

    restarted.crashProcess(true);
    restarted.startProcess();
    pipeline.runForMs(RECOVERY_TIMEOUT_MS);

    assertThat(pipeline.awaitErrorCode(removal)).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    BrokerDescription description = pipeline.awaitResult(admin.describeBroker(restarted + ":1"));
    assertThat(description.replicas().get(0).waitReason()).endsWith("broker 2 is unreachable");
    pipeline.awaitResult(admin.vouchForDisk(description, List.of()));
    assertThat(getStatus(pipeline).brokers()).hasSize(1);
  }

  @Test
  void restoredOnlyReplicaOfAMovedShardLosesNoLaterSend() {
    Pipeline pipeline = createSingleBrokerPipeline();
    addBroker(pipeline);
    moveToSecondBroker(pipeline, 0);
    pipeline.listBrokers().get(0).getDisk().takeBackup();

    assertThatRestoreAfterAMoveLosesNoSend(pipeline);
  }

  @Test
  @ExpectedToFail(
      value = "The copy names no other broker, like the disk of a cluster that never grew",
      withExceptions = AssertionFailedError.class)
  void copyOfTheOnlyBrokerLosesNoSendAfterItsShardHasMoved() {
    Pipeline pipeline = createSingleBrokerPipeline();
    pipeline.runForMs(10_000);
    pipeline.listBrokers().get(0).getDisk().takeBackup();
    addBroker(pipeline);
    moveToSecondBroker(pipeline, 0);

    assertThatRestoreAfterAMoveLosesNoSend(pipeline);
  }

  private static void assertThatRestoreAfterAMoveLosesNoSend(Pipeline pipeline) {
    SimulatedBroker restored = pipeline.listBrokers().get(0);
    SimulatedBroker target = pipeline.listBrokers().get(1);
    moveToSecondBroker(pipeline, pipeline.findShard(INPUT).shardId());

    restored.crashProcess(false);
    restored.getDisk().restoreBackup();
    target.getProcess().pauseForMs(5000);
    restored.startProcess();
    Producer producer = pipeline.startApplication(List.of(restored)).client().openProducer();
    pipeline.awaitResult(producer.send(Pipeline.createMessage(KEY, "a")));
    pipeline.runForMs(RECOVERY_TIMEOUT_MS);

    assertThat(pipeline.getStats(INPUT).ready()).as("ready messages").isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"restart", "empty disk", "remove", "vouch"})
  void onlyReplicaOfAQueueShardWaitsForAStoppedBrokerAfterARestart(String remedy) {
    Pipeline pipeline = createSingleBrokerPipeline();
    AdminClient admin = pipeline.getAdmin();
    SimulatedBroker restarted = pipeline.listBrokers().get(0);
    addBroker(pipeline);
    moveToSecondBroker(pipeline, 0);
    SimulatedBroker stopped = addDrainedBroker(pipeline);
    stopped.crashProcess(false);
    restarted.crashProcess(false);
    restarted.startProcess();
    pipeline.runForMs(10_000);

    BrokerDescription description = pipeline.awaitResult(admin.describeBroker(restarted + ":1"));
    assertThat(description.replicas().get(0).waitReason())
        .isEqualTo("broker 1 restarted and its disk is unverified; broker 3 is unreachable");
    switch (remedy) {
      case "vouch" -> pipeline.awaitResult(admin.vouchForDisk(description, List.of()));
      case "remove" -> pipeline.awaitResult(admin.removeBroker(3));
      case "empty disk" -> {
        stopped.getDisk().eraseData();
        stopped.startProcess();
      }
      default -> stopped.startProcess();
    }

    assertThatSendIsSaved(pipeline);
  }

  static void moveToSecondBroker(Pipeline pipeline, int shardId) {
    pipeline.awaitResult(pipeline.getAdmin().moveReplica(shardId, 1, 2));
    pipeline.runUntil(
        () ->
            getStatus(pipeline).shards().stream()
                .anyMatch(
                    shard -> shard.shardId() == shardId && shard.replicaIds().equals(List.of(2))));
    pipeline.runForMs(10_000);
  }

  static SimulatedBroker addDrainedBroker(Pipeline pipeline) {
    SimulatedBroker broker = addBroker(pipeline);
    int brokerId = pipeline.listBrokers().size();
    pipeline.awaitResult(pipeline.getAdmin().drainBroker(brokerId));
    pipeline.runForMs(10_000);
    return broker;
  }

  static Pipeline createSingleBrokerPipeline() {
    return Pipeline.createSizedPipelines(1, Map.of()).findFirst().orElseThrow();
  }

  private static void assertThatRestoreStartsNoSecondController(Pipeline pipeline) {
    AdminClient admin = pipeline.getAdmin();
    growController(pipeline);
    int firstId = pipeline.awaitResult(admin.createQueue("first", QueueOptions.DEFAULT)).id();

    int secondId = restoreAndPutQueue(pipeline, () -> {});

    assertThat(secondId).as("the ID of the existing queue").isEqualTo(firstId);
  }

  private static void growController(Pipeline pipeline) {
    pipeline.awaitResult(pipeline.getAdmin().setControllerReplicaCount(3));
    pipeline.runUntil(() -> getStatus(pipeline).shards().get(0).replicaIds().size() == 3);
  }

  private static int restoreAndPutQueue(Pipeline pipeline, Runnable beforeStart) {
    return pipeline.awaitResult(putQueue(restoreFirstBroker(pipeline, beforeStart)));
  }

  private static CompletableFuture<Integer> putQueue(AdminClient admin) {
    return admin.putQueue("first", QueueOptions.DEFAULT).thenApply(queue -> queue.id());
  }

  /** Restores broker 1 while the last two are paused, and returns a client with it as the seed. */
  private static AdminClient restoreFirstBroker(Pipeline pipeline, Runnable beforeStart) {
    List<SimulatedBroker> brokers = pipeline.listBrokers();
    SimulatedBroker restored = brokers.get(0);
    restored.crashProcess(false);
    restored.getDisk().restoreBackup();
    brokers
        .subList(brokers.size() - 2, brokers.size())
        .forEach(broker -> broker.getProcess().pauseForMs(5000));
    beforeStart.run();
    restored.startProcess();
    return pipeline.startApplication(List.of(restored)).client().getAdminClient();
  }

  @Test
  void shardResumesAfterALearnerCrashesAsItIsPromotedBesideADeadVoter() {
    Pipeline pipeline =
        Pipeline.createConfiguredPipelines(Map.of("control.planner.repair-delay-ms", "30000"))
            .findFirst()
            .orElseThrow();
    int shardId = pipeline.findShard(INPUT).shardId();
    List<SimulatedBroker> voters = pipeline.listReplicas(INPUT);
    SimulatedBroker learner = addBroker(pipeline);
    // The crash must precede the learner's acknowledgement of its promotion.
    learner.setDiskDelayMs(10);
    voters.get(2).crashProcess(true);
    pipeline.saveMessages(KEY, "a");
    int deadId = pipeline.listBrokers().indexOf(voters.get(2)) + 1;
    pipeline.awaitResult(pipeline.getAdmin().moveReplica(shardId, deadId, 4));
    pipeline.runUntil(() -> countVoters(pipeline, voters.get(0), shardId) == 4);

    learner.crashProcess(false);
    learner.startProcess();

    assertThatSendIsSaved(pipeline);
  }

  @Test
  @ExpectedToFail(
      value = "A restarted replica counts only in a quorum of all three voters",
      withExceptions = AssertionFailedError.class)
  void shardResumesWithOneBrokerDownAndAnotherRestarted() {
    Pipeline pipeline = Pipeline.createPipelines().findFirst().orElseThrow();
    List<SimulatedBroker> brokers = pipeline.listReplicas(INPUT);
    brokers.get(2).crashProcess(true);
    pipeline.saveMessages(KEY, "a");

    brokers.get(1).crashProcess(false);
    brokers.get(1).startProcess();

    assertThatSendIsSaved(pipeline);
  }

  @Test
  @ExpectedToFail(
      value = "No command makes one of three replicas a quorum",
      withExceptions = AssertionFailedError.class)
  void shardResumesFromTheRemainingDiskAfterTwoAreLost() {
    Pipeline pipeline = Pipeline.createPipelines().findFirst().orElseThrow();
    AdminClient admin = pipeline.getAdmin();
    pipeline.saveMessages(KEY, "a");
    List<SimulatedBroker> emptied = pipeline.listReplicas(INPUT).subList(1, 3);
    for (SimulatedBroker broker : emptied) {
      broker.crashProcess(true);
      broker.getDisk().eraseData();
    }
    pipeline.runForMs(3000);
    emptied.forEach(SimulatedBroker::startProcess);
    pipeline.runForMs(3000);

    for (SimulatedBroker broker : pipeline.listBrokers()) {
      BrokerDescription description = pipeline.awaitResult(admin.describeBroker(broker + ":1"));
      pipeline.awaitResult(admin.vouchForDisk(description, List.of()));
    }

    assertThatSendIsSaved(pipeline);
  }

  static void assertThatSendIsSaved(Pipeline pipeline) {
    CompletableFuture<?> send =
        pipeline.startApplication().client().openProducer().send(Pipeline.createMessage(KEY, "b"));
    pipeline.runForMs(RECOVERY_TIMEOUT_MS);
    assertThat(send.isDone() && !send.isCompletedExceptionally()).as("%s", send).isTrue();
  }

  static SimulatedBroker addBroker(Pipeline pipeline) {
    pipeline.addBroker();
    int brokerCount = pipeline.listBrokers().size();
    pipeline.runUntil(() -> getStatus(pipeline).brokers().size() == brokerCount);
    pipeline.runForMs(6000);
    return pipeline.listBrokers().get(brokerCount - 1);
  }

  static int countVoters(Pipeline pipeline, SimulatedBroker broker, int shardId) {
    List<ReplicaStatus> replicas = pipeline.createInspector().findReplicas(broker);
    return Objects.requireNonNullElse(replicas, List.<ReplicaStatus>of()).stream()
        .filter(replica -> replica.shardId() == shardId)
        .mapToInt(replica -> replica.membership().voterIds().size())
        .sum();
  }

  static ClusterStatus getStatus(Pipeline pipeline) {
    return pipeline.awaitResult(pipeline.getAdmin().getClusterStatus(true));
  }
}
