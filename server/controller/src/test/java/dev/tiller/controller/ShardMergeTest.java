package dev.tiller.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.ControllerRequest;
import dev.tiller.protocol.wire.QueueChanges;
import dev.tiller.protocol.wire.ShardRoute;
import dev.tiller.shard.replica.SplitPoint;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The controller's side of merges. The simulator tests them with real shards. */
class ShardMergeTest {
  private static final int TARGET_MS = 180_000;

  private final FakeCluster cluster = FakeCluster.startCluster(6, 3);
  private final List<Integer> initialShardIds = listShardIds();

  @Test
  void hundredDeletedQueuesLeaveNoShardAndNoReplica() {
    createAndDeleteWideQueues(100);
    assertThat(listShardIds().size()).isGreaterThan(initialShardIds.size());

    cluster.loop.advanceMs(TARGET_MS);

    assertThat(listShardIds()).isEqualTo(initialShardIds);
    assertThat(cluster.brokers)
        .allMatch(broker -> initialShardIds.containsAll(broker.replicas.keySet()));
  }

  @Test
  void brokerWithAnErasedDiskKnowsEveryRetiredShard() {
    createAndDeleteWideQueues(1);
    cluster.loop.advanceMs(TARGET_MS);
    FakeBroker broker = cluster.brokers.get(5);
    broker.killProcess();
    broker.wipeDisk();
    broker.isRetiredShard = shardId -> false;
    broker.startProcess();
    cluster.loop.advanceMs(2000);

    assertThat(cluster.shards.values())
        .anyMatch(shard -> shard.isRetired)
        .allMatch(shard -> broker.isRetiredShard.test(shard.shardId) == shard.isRetired);
    assertThat(broker.isRetiredShard.test(cluster.shards.size()))
        .as("the next split's part")
        .isFalse();
  }

  @Test
  void onlyAnErasedDiskCountsLaterShardsAsPossiblyLost() {
    createAndDeleteWideQueues(1);
    List<FakeBroker> brokers = cluster.brokers.subList(4, 6);
    brokers.forEach(FakeBroker::killProcess);
    brokers.get(1).wipeDisk();
    brokers.forEach(FakeBroker::startProcess);
    cluster.loop.advanceMs(2000);

    assertThat(brokers.get(0).lastEarlierShardId).isEqualTo(initialShardIds.size() - 1);
    assertThat(brokers.get(1).lastEarlierShardId)
        .isGreaterThanOrEqualTo(cluster.shards.size() - 1)
        .isLessThan(Integer.MAX_VALUE);
  }

  /** A client repeats a commit for a minute, and a merge ends the answers of a deleted queue. */
  @ParameterizedTest
  @ValueSource(ints = {0, 10_000, 20_000})
  void noShardRetiresWithinAMinuteOfItsQueuesDeletion(int startDelayMs) {
    cluster.loop.advanceMs(startDelayMs);
    createAndDeleteWideQueues(1);

    cluster.loop.advanceMs(59_999);
    assertThat(cluster.shards.values()).noneMatch(shard -> shard.isRetired);

    cluster.loop.advanceMs(35_000);
    assertThat(listShardIds()).isEqualTo(initialShardIds);
  }

  @Test
  void shardWithRowsStaysAndAbsorbsItsSuccessors() {
    createAndDeleteWideQueues(1);
    FakeShard used = cluster.shards.get(initialShardIds.size() + 1);
    used.isEmpty = false;

    cluster.loop.advanceMs(TARGET_MS);

    assertThat(listShardIds()).contains(used.shardId).hasSize(initialShardIds.size() + 1);
    assertThat(used.rangeVersion).isPositive();
  }

  @Test
  void newLeaderFinishesAMergeAndNewQueuesAvoidItMeanwhile() {
    createAndDeleteWideQueues(1);
    FakeShard absorber = awaitRetirement();
    cluster.setLeader(cluster.shards.get(0), cluster.shards.get(0).leaderId);
    cluster.loop.advanceMs(5000);

    for (int index = 0; index < 64; index++) {
      long startKey = RouteKeys.getQueueStart(cluster.createQueue("new" + index));
      assertThat(cluster.shards.values())
          .noneMatch(shard -> shard.isRetired && shard.range.contains(startKey));
    }
    cluster.setLeader(absorber, absorber.voterIds.get(0));
    cluster.loop.advanceMs(2000);

    assertThat(listShardIds()).isEqualTo(initialShardIds);
  }

  @Test
  void splitInsideARunLeavesNoRetiredShardBehind() {
    createAndDeleteWideQueues(1);
    FakeShard first = cluster.shards.get(initialShardIds.size());
    int leaderId = first.leaderId;
    cluster.onShardRequest =
        request -> {
          if (request.getTransfer().getRetireShard().getRangeVersion() != 0) {
            cluster.onShardRequest = unused -> {};
            cluster.setLeader(first, 0);
          }
        };
    cluster.loop.advanceMs(TARGET_MS);
    assertThat(cluster.shards.values())
        .anyMatch(shard -> shard.isRetired && shard.range.start() == first.range.end());

    // The command of this split left the controller before the shard was chosen.
    int childId = cluster.shards.size();
    cluster.splitShard(first, childId, new SplitPoint.AtKeys(first.range.start() + 1));
    cluster.setLeader(cluster.shards.get(childId), leaderId);
    cluster.loop.advanceMs(2000);
    cluster.setLeader(first, leaderId);
    cluster.loop.advanceMs(TARGET_MS);

    assertThat(listShardIds()).isEqualTo(initialShardIds);
  }

  @Test
  void noShardMergesWhileAnOutdatedClientMayRun() {
    Runnable disconnect = cluster.brokers.get(0).agent.getOutdatedClients().addConnection();
    createAndDeleteWideQueues(1);
    cluster.loop.advanceMs(TARGET_MS);
    disconnect.run();
    cluster.loop.advanceMs(TARGET_MS);
    assertThat(cluster.shards.values()).noneMatch(shard -> shard.isRetired);

    cluster.loop.advanceMs(600_000);

    assertThat(listShardIds()).isEqualTo(initialShardIds);
  }

  @Test
  void restartOfAllBrokersKeepsTheDelayForAnOutdatedClient() {
    cluster.brokers.get(0).agent.getOutdatedClients().addConnection();
    createAndDeleteWideQueues(1);
    cluster.loop.advanceMs(TARGET_MS);

    cluster.brokers.forEach(FakeBroker::killProcess);
    cluster.brokers.forEach(FakeBroker::startProcess);
    cluster.loop.advanceMs(3 * TARGET_MS);
    assertThat(cluster.shards.values()).noneMatch(shard -> shard.isRetired);

    cluster.loop.advanceMs(2 * TARGET_MS);
    assertThat(listShardIds()).isEqualTo(initialShardIds);
  }

  /**
   * Returns the predecessor of the retired shards, which loses its leader before it absorbs them.
   */
  private FakeShard awaitRetirement() {
    long startKey = cluster.shards.get(initialShardIds.size()).range.start();
    FakeShard absorber =
        cluster.shards.values().stream()
            .filter(shard -> shard.range.end() == startKey)
            .findFirst()
            .orElseThrow();
    cluster.onShardRequest =
        request -> {
          if (request.getTransfer().hasAbsorbShards()) {
            cluster.onShardRequest = unused -> {};
            cluster.setLeader(absorber, 0);
          }
        };
    cluster.loop.advanceMs(TARGET_MS);
    assertThat(cluster.shards.values()).anyMatch(shard -> shard.isRetired);
    return absorber;
  }

  private void createAndDeleteWideQueues(int count) {
    for (int index = 0; index < count; index++) {
      ControllerRequest.Builder request =
          FakeCluster.createPutRequest(
              "wide", QueueChanges.newBuilder().setExpectedSendsPerS(60_000));
      int queueId = cluster.executeRequest(request).getQueue().getQueue().getQueueId();
      cluster.loop.advanceMs(15_000);
      assertThat(cluster.executeRequest(request).getQueue().getShardCount()).isGreaterThan(1);
      cluster.executeRequest(FakeCluster.createDeleteRequest("wide", queueId));
    }
  }

  private List<Integer> listShardIds() {
    return cluster.brokers.get(0).agent.getRouting().getShardsList().stream()
        .map(ShardRoute::getShardId)
        .distinct()
        .sorted()
        .toList();
  }
}
