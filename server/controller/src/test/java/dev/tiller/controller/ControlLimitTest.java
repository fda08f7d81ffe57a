package dev.tiller.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.controller.service.ControllerService;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.ControllerRequest;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.GetQueue;
import dev.tiller.protocol.wire.QueueChanges;
import dev.tiller.protocol.wire.Request;
import dev.tiller.shard.ShardContext;
import dev.tiller.testsupport.InMemoryRowStore;
import dev.tiller.testsupport.ManualEventLoop;
import dev.tiller.testsupport.RecordingCall;
import dev.tiller.testsupport.TestPrincipal;
import org.junit.jupiter.api.Test;

/** Requests that the control plane cannot serve at once, or not as it should. */
class ControlLimitTest {
  @Test
  void callTimesOutWhileTheControllerLoadsItsMetadataAndIsNotExecutedLater() {
    FakeCluster cluster = FakeCluster.startCluster(3, 1);
    int queueId = cluster.createQueue("orders");
    FakeShard shard = cluster.shards.get(RouteKeys.CONTROLLER_SHARD_ID);
    ManualEventLoop diskLoop = new ManualEventLoop();
    cluster.setLeader(shard, 0);
    ControllerService service =
        new ControllerService(
            new ShardContext(
                shard.shardId,
                shard.range,
                new InMemoryRowStore(diskLoop, shard.rows),
                cluster.loop),
            (routeKey, request, handler) -> {},
            Runnable::run,
            cluster.random,
            cluster.settings,
            cluster.meters);
    RecordingCall deletion =
        new RecordingCall(
            Request.newBuilder()
                .setController(FakeCluster.createDeleteRequest("orders", queueId))
                .build(),
            TestPrincipal.ADMIN);

    service.onCall(deletion);

    assertThat(cluster.awaitResponse(deletion).getFailure().getCode())
        .isEqualTo(FailureCode.UNAVAILABLE);
    diskLoop.runUntilIdle();
    cluster.setLeader(shard, 1);
    assertThat(cluster.createQueue("orders")).isEqualTo(queueId);
  }

  @Test
  void queueIsReportedAsAbsentOnlyOnceItsDeletionIsConfirmed() {
    FakeCluster cluster = FakeCluster.startCluster(3, 1);
    int queueId = cluster.createQueue("orders");
    cluster.setLeader(cluster.shards.get(1), 0);
    cluster.callController(FakeCluster.createDeleteRequest("orders", queueId));

    assertThat(getLookupFailure(cluster, "orders")).isEqualTo(FailureCode.UNAVAILABLE);
    assertThat(getLookupFailure(cluster, "other")).isEqualTo(FailureCode.QUEUE_NOT_FOUND);

    cluster.setLeader(cluster.shards.get(1), 1);
    cluster.loop.advanceMs(5000);
    assertThat(getLookupFailure(cluster, "orders")).isEqualTo(FailureCode.QUEUE_NOT_FOUND);
  }

  /** Such a shard may be cut off, and still commit outputs to the queue. */
  @Test
  void deletionTakesEffectButIsConfirmedOnlyOnceAShardWithoutItsKeysHasALeader() {
    FakeCluster cluster = FakeCluster.startCluster(3, 1);
    int queueId = cluster.createQueue("orders");
    FakeShard unrelated =
        cluster.shards.values().stream()
            .filter(shard -> shard.range.start() > RouteKeys.ofHash(queueId, -1))
            .findFirst()
            .orElseThrow();
    cluster.setLeader(unrelated, 0);
    ControllerRequest.Builder deletion = FakeCluster.createDeleteRequest("orders", queueId);

    Failure failure = cluster.callController(deletion).getFailure();

    assertThat(failure.getCode()).isEqualTo(FailureCode.OUTCOME_UNKNOWN);
    assertThat(failure.getDetail()).contains("shard " + unrelated.shardId + " confirms");
    assertThat(cluster.brokers).allMatch(broker -> broker.agent.getCatalog().isDeleted(queueId));
    cluster.setLeader(unrelated, 1);
    assertThat(cluster.callController(deletion).hasFailure()).isFalse();
  }

  @Test
  void queueIsSplitForItsExpectedRateAfterOthersWereDeleted() {
    FakeCluster cluster = FakeCluster.startCluster(3, 1);
    int firstShardCount = createAndDeleteWideQueue(cluster);
    assertThat(firstShardCount).isGreaterThan(1);
    for (int count = 0; count < 10; count++) {
      createAndDeleteWideQueue(cluster);
    }

    assertThat(createAndDeleteWideQueue(cluster)).isEqualTo(firstShardCount);
  }

  private static FailureCode getLookupFailure(FakeCluster cluster, String name) {
    return cluster
        .callController(
            ControllerRequest.newBuilder().setGetQueue(GetQueue.newBuilder().setName(name)))
        .getFailure()
        .getCode();
  }

  /** Returns the number of shards that the queue had. */
  private static int createAndDeleteWideQueue(FakeCluster cluster) {
    ControllerRequest.Builder request =
        FakeCluster.createPutRequest(
            "wide", QueueChanges.newBuilder().setExpectedSendsPerS(60_000));
    int queueId = cluster.executeRequest(request).getQueue().getQueue().getQueueId();
    cluster.loop.advanceMs(30_000);
    int shardCount = cluster.executeRequest(request).getQueue().getShardCount();
    cluster.executeRequest(FakeCluster.createDeleteRequest("wide", queueId));
    return shardCount;
  }
}
