package dev.tiller.simulator.scenario;

import static dev.tiller.simulator.scenario.Pipeline.INPUT;
import static dev.tiller.simulator.scenario.Pipeline.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.client.ErrorCode;
import dev.tiller.client.admin.ClusterStatus;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.simulator.cluster.SimulatedBroker;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** No replica moves to a broker that cannot hold it, and no move waits for such a broker. */
class MoveTargetScenarioTest {
  @ScenarioTest
  void brokerWithoutItsVolumeReceivesNoReplica(Pipeline pipeline) {
    pipeline.saveMessages(KEY, "ab");
    int shardId = eraseTwoInputReplicas(pipeline);

    pipeline.awaitResult(pipeline.getAdmin().setBalancingEnabled(true));
    pipeline.awaitResult(pipeline.getAdmin().drainBroker(1));
    pipeline.runForMs(30_000);

    assertThat(getStatus(pipeline).shards())
        .filteredOn(shard -> shard.shardId() > 0 && shard.shardId() != shardId)
        .isNotEmpty()
        .allSatisfy(shard -> assertThat(shard.replicaIds()).doesNotContain(5, 6));
    assertThat(pipeline.findShard(INPUT).health()).isEqualTo(ClusterStatus.Health.WAITING);
  }

  @ScenarioTest
  void onlyAnOperatorMovesTheParentToABrokerThatLacksItsChild(Pipeline pipeline) {
    int parentId = splitBeforeInput(pipeline);
    int childId = eraseTwoInputReplicas(pipeline);

    assertThat(
            pipeline.awaitErrorCode(
                pipeline.getAdmin().moveReplica(RouteKeys.CONTROLLER_SHARD_ID, 2, 5)))
        .isEqualTo(ErrorCode.CONFLICT);
    pipeline.awaitResult(pipeline.getAdmin().moveReplica(parentId, 2, 5));
    pipeline.awaitResult(pipeline.getAdmin().setBalancingEnabled(true));
    pipeline.awaitResult(pipeline.getAdmin().drainBroker(1));
    pipeline.runForMs(30_000);

    assertThat(listDataShardIds(pipeline, 5)).containsExactlyInAnyOrder(parentId, childId);
    assertThat(listDataShardIds(pipeline, 6)).containsExactly(childId);
    assertThat(pipeline.findShard(INPUT).health()).isEqualTo(ClusterStatus.Health.WAITING);
  }

  @ScenarioTest
  void delayedMoveOfTheParentIsCancelledOnlyIfItsTargetRestarts(Pipeline pipeline) {
    int parentId = splitBeforeInput(pipeline);
    int childId = eraseTwoInputReplicas(pipeline);

    startDelayedMove(pipeline, parentId, 5);
    SimulatedBroker target = pipeline.listBrokers().get(4);
    target.crashProcess(false);
    target.startProcess();
    pipeline.runForMs(30_000);
    assertThat(listDataShardIds(pipeline, 5)).containsExactly(childId);

    startDelayedMove(pipeline, parentId, 6);
    pipeline.runForMs(30_000);
    assertThat(listDataShardIds(pipeline, 6)).containsExactlyInAnyOrder(parentId, childId);
  }

  @ScenarioTest
  void brokerWithAFullDiskReceivesNoReplica(Pipeline pipeline) {
    addBrokers(pipeline, 1);
    pipeline.listBrokers().get(3).getDisk().setFreeBytes(300);
    pipeline.runForMs(5000);
    int shardId = pipeline.findShard(INPUT).shardId();

    assertThat(pipeline.awaitErrorCode(pipeline.getAdmin().moveReplica(shardId, 1, 4)))
        .isEqualTo(ErrorCode.CONFLICT);
    pipeline.awaitResult(pipeline.getAdmin().setBalancingEnabled(true));
    pipeline.runForMs(30_000);

    assertThat(getStatus(pipeline).brokers().get(3).replicaCount()).isZero();
  }

  @ScenarioTest
  void moveToAnUnreachableBrokerIsCancelled(Pipeline pipeline) {
    pipeline.saveMessages(KEY, "ab");
    addBrokers(pipeline, 1);
    ClusterStatus.Shard shard = pipeline.findShard(INPUT);
    // Broker 4 must still reach the controller's leader.
    int leaderId = getStatus(pipeline).controllerLeaderId() % 3 + 1;
    SimulatedBroker leader = pipeline.listBrokers().get(leaderId - 1);
    pipeline.transferLeadership(shard.shardId(), leader);
    pipeline.blockPath(leader.getProcess(), pipeline.listBrokers().get(3).getProcess(), 3_600_000);

    pipeline.awaitResult(pipeline.getAdmin().moveReplica(shard.shardId(), leaderId % 3 + 1, 4));

    awaitShard(pipeline, MoveTargetScenarioTest::isHealthy);
    assertThat(pipeline.findShard(INPUT).replicaIds()).containsExactlyInAnyOrder(1, 2, 3);
    pipeline.verifyEffects(Map.of(KEY, "ab"));
  }

  @ScenarioTest
  void missingLinkToOneLeaderDoesNotStopTheRepairsOfAnother(Pipeline pipeline) {
    addBrokers(pipeline, 1);
    List<SimulatedBroker> brokers = pipeline.listBrokers();
    splitBeforeInput(pipeline);
    // Repairs start in key order, so the shards of broker 1 take the move slots of broker 4 first.
    for (ClusterStatus.Shard shard : getStatus(pipeline).shards()) {
      pipeline.transferLeadership(
          shard.shardId(), brokers.get(shard.endKey() == RouteKeys.END_KEY ? 1 : 0));
    }
    pipeline.blockPath(brokers.get(0).getProcess(), brokers.get(3).getProcess(), 3_600_000);

    brokers.get(2).crashProcess(false);
    pipeline.runForMs(120_000);

    ClusterStatus status = getStatus(pipeline);
    assertThat(status.shards())
        .filteredOn(shard -> shard.leaderId() == 2)
        .isNotEmpty()
        .allSatisfy(shard -> assertThat(shard.replicaIds()).containsExactlyInAnyOrder(1, 2, 4));
    assertThat(status.brokers().get(3).fault()).contains("no replica from brokers [1]");
  }

  @ScenarioTest
  void leaderWithoutALinkToTheOnlyTargetHandsOverTheRepair(Pipeline pipeline) {
    loseBrokerWithoutLinksToItsReplacement(pipeline, 1);

    assertThat(getStatus(pipeline).shards())
        .allSatisfy(shard -> assertThat(shard.replicaIds()).containsExactlyInAnyOrder(1, 2, 4));
  }

  @ScenarioTest
  void votersWithoutALinkToTheOnlyTargetDoNotAlternateAsLeaders(Pipeline pipeline) {
    loseBrokerWithoutLinksToItsReplacement(pipeline, 2);

    int changeCount = 0;
    for (int second = 0; second < 120; second++) {
      int leaderId = pipeline.findShard(INPUT).leaderId();
      pipeline.runForMs(1000);
      changeCount += pipeline.findShard(INPUT).leaderId() == leaderId ? 0 : 1;
    }
    assertThat(changeCount).as("leader changes in one backoff").isLessThanOrEqualTo(2);
  }

  private static void loseBrokerWithoutLinksToItsReplacement(Pipeline pipeline, int linkCount) {
    addBrokers(pipeline, 1);
    List<SimulatedBroker> brokers = pipeline.listBrokers();
    pipeline.transferLeadership(pipeline.findShard(INPUT).shardId(), brokers.get(0));
    for (SimulatedBroker voter : brokers.subList(0, linkCount)) {
      pipeline.blockPath(voter.getProcess(), brokers.get(3).getProcess(), 3_600_000);
    }
    brokers.get(2).crashProcess(false);
    pipeline.runForMs(240_000);
  }

  /**
   * Moves the input's shard to brokers 3, 5 and 6, restarts the last two empty, and returns its ID.
   */
  private static int eraseTwoInputReplicas(Pipeline pipeline) {
    addBrokers(pipeline, 3);
    int shardId = pipeline.findShard(INPUT).shardId();
    for (int sourceId = 1; sourceId <= 2; sourceId++) {
      pipeline.awaitResult(pipeline.getAdmin().moveReplica(shardId, sourceId, sourceId + 4));
      int targetId = sourceId + 4;
      awaitShard(pipeline, shard -> isHealthy(shard) && shard.replicaIds().contains(targetId));
    }
    List<SimulatedBroker> emptied = pipeline.listBrokers().subList(4, 6);
    for (SimulatedBroker broker : emptied) {
      broker.crashProcess(false);
      broker.getDisk().eraseData();
    }
    pipeline.runForMs(5000);
    emptied.forEach(SimulatedBroker::startProcess);
    pipeline.runForMs(10_000);
    return shardId;
  }

  /** Returns the ID of the parent of the input's new shard. */
  private static int splitBeforeInput(Pipeline pipeline) {
    int parentId = pipeline.findShard(INPUT).shardId();
    int queueId = pipeline.awaitResult(pipeline.getAdmin().getQueue(INPUT)).id();
    long splitKey = RouteKeys.ofKey(queueId, ByteString.copyFromUtf8(KEY));
    pipeline.awaitResult(pipeline.getAdmin().splitShard(parentId, splitKey));
    awaitShard(pipeline, shard -> isHealthy(shard) && shard.shardId() != parentId);
    return parentId;
  }

  /** For 5 s, broker {@code targetId} reaches the controller's leader but not the shard's. */
  private static void startDelayedMove(Pipeline pipeline, int shardId, int targetId) {
    int leaderId = getStatus(pipeline).controllerLeaderId() % 3 + 1;
    SimulatedBroker leader = pipeline.listBrokers().get(leaderId - 1);
    pipeline.transferLeadership(shardId, leader);
    pipeline.runForMs(2000);
    pipeline.blockPath(
        leader.getProcess(), pipeline.listBrokers().get(targetId - 1).getProcess(), 5000);
    pipeline.awaitResult(pipeline.getAdmin().moveReplica(shardId, leaderId % 3 + 1, targetId));
  }

  private static List<Integer> listDataShardIds(Pipeline pipeline, int brokerId) {
    return getStatus(pipeline).shards().stream()
        .filter(shard -> shard.shardId() > 0 && shard.replicaIds().contains(brokerId))
        .map(ClusterStatus.Shard::shardId)
        .toList();
  }

  private static void addBrokers(Pipeline pipeline, int count) {
    pipeline.awaitResult(pipeline.getAdmin().setControllerReplicaCount(Pipeline.BROKER_COUNT));
    for (int index = 1; index <= count; index++) {
      pipeline.addBroker();
      long expectedCount = Pipeline.BROKER_COUNT + index;
      pipeline.runUntil(
          () ->
              getStatus(pipeline).brokers().stream().filter(ClusterStatus.Broker::up).count()
                  == expectedCount);
    }
  }

  private static void awaitShard(Pipeline pipeline, Predicate<ClusterStatus.Shard> condition) {
    pipeline.runUntil(
        () -> {
          pipeline.runForMs(1000);
          return condition.test(pipeline.findShard(INPUT));
        });
  }

  private static boolean isHealthy(ClusterStatus.Shard shard) {
    return shard.health() == ClusterStatus.Health.HEALTHY;
  }

  private static ClusterStatus getStatus(Pipeline pipeline) {
    return pipeline.awaitResult(pipeline.getAdmin().getClusterStatus(true));
  }
}
