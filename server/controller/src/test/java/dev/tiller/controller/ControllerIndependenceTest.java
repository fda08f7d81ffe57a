package dev.tiller.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.ControllerRequest;
import dev.tiller.protocol.wire.DrainBroker;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.QueueChanges;
import dev.tiller.protocol.wire.Response;
import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;

/** The controller's work continues beside a slow planner, a leaderless shard and its elections. */
class ControllerIndependenceTest {
  @Test
  void requestsAreServedWhileThePlannerRunsAndItsOutdatedActionsAreDropped() {
    FakeCluster cluster = FakeCluster.startCluster(4, 1);
    cluster.loop.advanceMs(10_000);
    Queue<Runnable> plans = new ArrayDeque<>();
    cluster.planningExecutor = plans::add;
    cluster.executeRequest(FakeCluster.createDrainRequest(4));
    cluster.loop.advanceMs(2000);
    assertThat(plans).hasSize(1);
    cluster.createQueue("orders");
    double actionCount = cluster.countActions();

    cluster.executeRequest(
        ControllerRequest.newBuilder()
            .setDrainBroker(DrainBroker.newBuilder().setBrokerId(4).setCancel(true)));
    plans.remove().run();
    cluster.loop.runUntilIdle();

    assertThat(cluster.countActions()).isEqualTo(actionCount);
  }

  @Test
  void changeOfLeaseTimeWaitsOnlyForTheShardsOfItsQueue() {
    FakeCluster cluster = FakeCluster.startCluster(3, 1);
    int queueId = cluster.createQueue("orders");
    long queueKey = RouteKeys.getQueueStart(queueId);
    cluster.setLeader(findShard(cluster, RouteKeys.END_KEY - 1), 0);
    // This deletion stays unconfirmed.
    cluster.callController(FakeCluster.createDeleteRequest("old", cluster.createQueue("old")));

    assertThat(changeQueue(cluster, QueueChanges.newBuilder().setLeaseMs(7000)).hasFailure())
        .isFalse();
    cluster.setLeader(findShard(cluster, queueKey), 0);
    assertUnknown(changeQueue(cluster, QueueChanges.newBuilder().setLeaseMs(8000)));
    cluster.setLeader(findShard(cluster, queueKey), 1);
    // Any shard may forward a send, so all must know a depth limit.
    assertUnknown(changeQueue(cluster, QueueChanges.newBuilder().setMaxDepth(5)));
    assertUnknown(changeQueue(cluster, QueueChanges.newBuilder().setMaxDepth(5).setLeaseMs(9000)));
  }

  @Test
  void messageTtlCanBeSetAgainOnlyOnceItsShardsHaveConfirmedItsRemoval() {
    FakeCluster cluster = FakeCluster.startCluster(3, 1);
    FakeShard shard = findShard(cluster, RouteKeys.getQueueStart(cluster.createQueue("orders")));
    QueueChanges.Builder ttl = QueueChanges.newBuilder().setMessageTtlMs(1000);
    assertThat(changeQueue(cluster, ttl).hasFailure()).isFalse();
    cluster.setLeader(shard, 0);
    assertUnknown(changeQueue(cluster, QueueChanges.newBuilder().setMessageTtlMs(0)));

    assertThat(changeQueue(cluster, ttl).getFailure().getCode()).isEqualTo(FailureCode.UNAVAILABLE);
    cluster.setLeader(shard, 1);
    cluster.loop.advanceMs(5000);
    assertThat(changeQueue(cluster, ttl).hasFailure()).isFalse();
  }

  @Test
  void deletionIsConfirmedAlthoughSomeShardIsAlwaysLeaderless() {
    FakeCluster cluster = FakeCluster.startCluster(3, 1);
    int firstId = cluster.createQueue("first");
    int secondId = cluster.createQueue("second");
    cluster.setLeader(cluster.shards.get(1), 0);
    cluster.callController(FakeCluster.createDeleteRequest("first", firstId));
    ControllerRequest.Builder deletion = FakeCluster.createDeleteRequest("second", secondId);
    assertUnknown(cluster.callController(deletion));

    cluster.setLeader(cluster.shards.get(2), 0);
    cluster.setLeader(cluster.shards.get(1), 1);

    assertThat(cluster.callController(deletion).hasFailure()).isFalse();
  }

  @Test
  void newControllerLeaderContinuesTheRepairDelay() {
    FakeCluster cluster = FakeCluster.startCluster(4, 1);
    FakeShard controller = cluster.shards.get(RouteKeys.CONTROLLER_SHARD_ID);
    int failedId = cluster.brokers.get(3).brokerId;
    cluster.brokers.get(3).killProcess();

    for (int count = 0; count < 5; count++) {
      assertThat(cluster.shards.values()).anyMatch(shard -> shard.voterIds.contains(failedId));
      cluster.loop.advanceMs(count < 4 ? 7000 : 20_000);
      cluster.setLeader(controller, controller.leaderId);
    }

    assertThat(cluster.shards.values()).noneMatch(shard -> shard.voterIds.contains(failedId));
  }

  private static FakeShard findShard(FakeCluster cluster, long routeKey) {
    return cluster.shards.values().stream()
        .filter(shard -> shard.range.contains(routeKey))
        .findFirst()
        .orElseThrow();
  }

  private static Response changeQueue(FakeCluster cluster, QueueChanges.Builder changes) {
    return cluster.callController(FakeCluster.createPutRequest("orders", changes));
  }

  private static void assertUnknown(Response response) {
    assertThat(response.getFailure().getCode()).isEqualTo(FailureCode.OUTCOME_UNKNOWN);
  }
}
