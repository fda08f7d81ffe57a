package dev.tiller.controller;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.ControllerRequest;
import dev.tiller.protocol.wire.QueueChanges;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.Response;
import dev.tiller.shard.Call;
import dev.tiller.testsupport.TestPrincipal;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** Requests that the control plane does not serve as it should. */
class ControlLimitTest {
  @Test
  @ExpectedToFail(
      value = "Inits with different lowest addresses have no common broker that decides first",
      withExceptions = AssertionFailedError.class)
  void concurrentInitsOfOverlappingSetsLeaveNoBrokerInAClusterThatNeverForms() {
    FakeCluster cluster = new FakeCluster(ControlSettings.DEFAULT, 1);
    cluster.addBrokers(4);
    List<FakeBroker> firstSet = cluster.brokers.subList(0, 3);
    List<Call> delayedOrders = new ArrayList<>();
    cluster.interceptor = call -> isBootstrapOrder(call) && delayedOrders.add(call);
    cluster.startCall(
        firstSet.get(0),
        Request.newBuilder().setAgent(FakeCluster.createInitRequest(firstSet, 3)),
        TestPrincipal.ADMIN);
    cluster.loop.runUntilIdle();
    cluster.interceptor = call -> false;
    Response secondInit = cluster.initialize(cluster.brokers.subList(1, 4), 3);
    assertThat(secondInit.getFailure().getDetail()).isEmpty();

    // FakeCluster cannot hold the replicas of two clusters, which would follow this write.
    firstSet.get(0).diskWritable = new CompletableFuture<>();
    firstSet.get(0).onCall(delayedOrders.get(0));
    cluster.loop.advanceMs(10_000);

    Set<String> clusterIds = new HashSet<>();
    cluster.brokers.forEach(broker -> clusterIds.add(broker.agent.getClusterId()));
    clusterIds.remove("");
    assertThat(clusterIds)
        .isEqualTo(Set.of(secondInit.getAgent().getClusterInitialized().getClusterId()));
  }

  @Test
  @ExpectedToFail(
      value = "Every shard must confirm every change",
      withExceptions = AssertionFailedError.class)
  void queueDeletionIsConfirmedWhileAShardWithoutItsKeysHasNoLeader() {
    FakeCluster cluster = FakeCluster.startCluster(3, 1);
    int queueId = cluster.createQueue("orders");
    FakeShard unrelated =
        cluster.shards.values().stream()
            .filter(shard -> shard.range.start() > RouteKeys.ofHash(queueId, -1))
            .findFirst()
            .orElseThrow();
    cluster.setLeader(unrelated, 0);

    Response deletion = cluster.callController(FakeCluster.createDeleteRequest("orders", queueId));

    assertThat(deletion.getFailure().getDetail()).isEqualTo("");
  }

  @Test
  @ExpectedToFail(
      value = "Shards never merge, so those of deleted queues count towards the limit",
      withExceptions = AssertionFailedError.class)
  void queueIsSplitForItsExpectedRateAfterOthersWereDeleted() {
    FakeCluster cluster = FakeCluster.startCluster(3, 1);
    int firstShardCount = createAndDeleteWideQueue(cluster);
    assertThat(firstShardCount).isGreaterThan(1);
    for (int count = 0; count < 10; count++) {
      createAndDeleteWideQueue(cluster);
    }

    assertThat(createAndDeleteWideQueue(cluster)).isEqualTo(firstShardCount);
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

  private static boolean isBootstrapOrder(Call call) {
    ByteString internal = call.getRequest().getAgent().getInternal();
    return RequestChecks.parseInternalRequest(TestPrincipal.BROKER, internal).hasBootstrapOrder();
  }
}
