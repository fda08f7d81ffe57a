package dev.tiller.simulator.scenario;

import static dev.tiller.simulator.scenario.Pipeline.INPUT;
import static dev.tiller.simulator.scenario.Pipeline.KEY;
import static dev.tiller.simulator.scenario.RecoveryLimitScenarioTest.RECOVERY_TIMEOUT_MS;
import static dev.tiller.simulator.scenario.RecoveryLimitScenarioTest.addBroker;
import static dev.tiller.simulator.scenario.RecoveryLimitScenarioTest.addDrainedBroker;
import static dev.tiller.simulator.scenario.RecoveryLimitScenarioTest.assertThatSendIsSaved;
import static dev.tiller.simulator.scenario.RecoveryLimitScenarioTest.countVoters;
import static dev.tiller.simulator.scenario.RecoveryLimitScenarioTest.createSingleBrokerPipeline;
import static dev.tiller.simulator.scenario.RecoveryLimitScenarioTest.getStatus;
import static dev.tiller.simulator.scenario.RecoveryLimitScenarioTest.moveToSecondBroker;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.Producer;
import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.BrokerDescription;
import dev.tiller.client.admin.ClusterStatus;
import dev.tiller.shard.replica.ReplicaStatus;
import dev.tiller.simulator.cluster.SimulatedBroker;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** Restores and restarts of only replicas after splits, and after moves that a peer missed. */
class OnlyReplicaRestoreScenarioTest {
  @Test
  void stalePeerConfirmsNoRestoredOnlyReplicaOfAMovedQueueShard() {
    Pipeline pipeline = createSingleBrokerPipeline();
    SimulatedBroker restored = pipeline.listBrokers().get(0);
    SimulatedBroker peer = addDrainedBroker(pipeline);
    restored.getDisk().takeBackup();
    peer.crashProcess(false);
    SimulatedBroker target = addBroker(pipeline);
    pipeline.awaitResult(
        pipeline.getAdmin().moveReplica(pipeline.findShard(INPUT).shardId(), 1, 3));
    pipeline.runForMs(30_000);

    restored.crashProcess(false);
    restored.getDisk().restoreBackup();
    target.getProcess().pauseForMs(10_000);
    peer.startProcess();
    restored.startProcess();
    Producer producer = pipeline.startApplication(List.of(restored)).client().openProducer();
    pipeline.awaitResult(producer.send(Pipeline.createMessage(KEY, "a")));
    pipeline.runForMs(RECOVERY_TIMEOUT_MS);

    int shardId = pipeline.findShard(INPUT).shardId();
    assertThat(countVoters(pipeline, restored, shardId) + countVoters(pipeline, target, shardId))
        .as("copies of the shard")
        .isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"restart", "empty disk", "remove"})
  void queueShardLeavesTheOnlyControllerReplicaOnceTheOldestPeerHasSavedTheTarget(String remedy) {
    Pipeline pipeline = createSingleBrokerPipeline();
    SimulatedBroker peer = addDrainedBroker(pipeline);
    peer.crashProcess(false);
    addBroker(pipeline);

    pipeline.awaitResult(
        pipeline.getAdmin().moveReplica(pipeline.findShard(INPUT).shardId(), 1, 3));
    assertThatSendIsSaved(pipeline);
    assertThat(pipeline.findShard(INPUT).reason()).contains("waits until broker 2 has saved");

    switch (remedy) {
      case "remove" -> pipeline.awaitResult(pipeline.getAdmin().removeBroker(2));
      case "empty disk" -> {
        peer.getDisk().eraseData();
        peer.startProcess();
      }
      default -> peer.startProcess();
    }
    pipeline.runUntil(() -> pipeline.findShard(INPUT).replicaIds().equals(List.of(3)));
  }

  @Test
  void oldestPeerCanBeRemovedAfterItFailsAsTheTargetOfADrain() {
    Pipeline pipeline =
        Pipeline.createSizedPipelines(1, Map.of("control.planner.repair-delay-ms", "30000"))
            .findFirst()
            .orElseThrow();
    AdminClient admin = pipeline.getAdmin();
    SimulatedBroker target = addBroker(pipeline);
    target.crashProcess(false);
    pipeline.awaitResult(admin.moveReplica(pipeline.findShard(INPUT).shardId(), 1, 2));
    pipeline.awaitResult(admin.drainBroker(1));

    addBroker(pipeline);
    pipeline.runForMs(RECOVERY_TIMEOUT_MS);

    assertThat(pipeline.awaitErrorCode(admin.removeBroker(2)))
        .as("%s", getStatus(pipeline).shards())
        .isNull();
    pipeline.runUntil(() -> pipeline.findShard(INPUT).replicaIds().equals(List.of(3)));
  }

  @Test
  void onlyReplicaRestoredToBeforeASplitWithAMovedChildWaits() {
    Pipeline pipeline = createSingleBrokerPipeline();
    int parentId = splitAfterBackupAndMoveChild(pipeline);

    restartFirstBroker(pipeline, true);

    assertThat(listWaitingShardIds(pipeline)).isEqualTo(List.of(parentId));
  }

  @Test
  @ExpectedToFail(
      value = "Nothing removes the moved child's range from the restored parent",
      withExceptions = AssertionFailedError.class)
  void vouchedParentRestoredToBeforeASplitReleasesTheRangeOfTheMovedChild() {
    Pipeline pipeline = createSingleBrokerPipeline();
    int parentId = splitAfterBackupAndMoveChild(pipeline);
    long expectedEndKey = getEndKey(pipeline, parentId);
    restartFirstBroker(pipeline, true);

    pipeline.awaitResult(
        pipeline.getAdmin().vouchForDisk(describeFirstBroker(pipeline), List.of()));
    pipeline.runForMs(RECOVERY_TIMEOUT_MS);

    ReplicaStatus parent =
        Objects.requireNonNull(
                pipeline.createInspector().findReplicas(pipeline.listBrokers().get(0)))
            .stream()
            .filter(replica -> replica.shardId() == parentId)
            .findFirst()
            .orElseThrow();
    assertThat(parent.range().end()).isEqualTo(expectedEndKey);
  }

  @Test
  void parentOfAMovedChildResumesAfterAPowerLoss() {
    Pipeline pipeline = createSingleBrokerPipeline();
    splitAfterBackupAndMoveChild(pipeline);

    restartFirstBroker(pipeline, false);

    assertThat(listWaitingShardIds(pipeline)).isEmpty();
  }

  @Test
  void onlyReplicasResumeAfterPowerLossesDuringSplits() {
    Pipeline pipeline = createSingleBrokerPipeline();
    int parentId = splitAfterBackupAndMoveChild(pipeline);
    pipeline.listBrokers().get(0).setDiskDelayMs(20);
    long endKey = getEndKey(pipeline, parentId);

    for (int delayMs = 20; delayMs <= 1200; delayMs += 20) {
      pipeline.awaitResult(pipeline.getAdmin().splitShard(parentId, endKey - delayMs));
      pipeline.runForMs(delayMs);
      restartFirstBroker(pipeline, false);

      assertThat(listWaitingShardIds(pipeline)).as("delayMs %d", delayMs).isEmpty();
      assertThat(getEndKey(pipeline, parentId)).isEqualTo(endKey - delayMs);
    }
  }

  private static long getEndKey(Pipeline pipeline, int shardId) {
    return getStatus(pipeline).shards().stream()
        .filter(shard -> shard.shardId() == shardId)
        .findFirst()
        .orElseThrow()
        .endKey();
  }

  /** Returns the ID of the parent, which stays on broker 1. Broker 2 also gets the controller. */
  private static int splitAfterBackupAndMoveChild(Pipeline pipeline) {
    addBroker(pipeline);
    moveToSecondBroker(pipeline, 0);
    pipeline.saveOnManyKeys(20);
    pipeline.listBrokers().get(0).getDisk().takeBackup();
    int parentId = pipeline.findShard(INPUT).shardId();
    int shardCount = getStatus(pipeline).shards().size();
    pipeline.awaitResult(pipeline.getAdmin().splitShard(parentId));
    pipeline.runUntil(() -> getStatus(pipeline).shards().size() > shardCount);
    moveToSecondBroker(
        pipeline,
        getStatus(pipeline).shards().stream()
            .mapToInt(ClusterStatus.Shard::shardId)
            .max()
            .orElseThrow());
    return parentId;
  }

  private static void restartFirstBroker(Pipeline pipeline, boolean shouldRestoreBackup) {
    SimulatedBroker broker = pipeline.listBrokers().get(0);
    broker.crashProcess(true);
    if (shouldRestoreBackup) {
      broker.getDisk().restoreBackup();
    }
    broker.startProcess();
    pipeline.runForMs(10_000);
  }

  private static BrokerDescription describeFirstBroker(Pipeline pipeline) {
    return pipeline.awaitResult(
        pipeline.getAdmin().describeBroker(pipeline.listBrokers().get(0) + ":1"));
  }

  private static List<Integer> listWaitingShardIds(Pipeline pipeline) {
    return describeFirstBroker(pipeline).replicas().stream()
        .filter(replica -> !replica.waitReason().isEmpty())
        .map(replica -> replica.shardId())
        .toList();
  }
}
