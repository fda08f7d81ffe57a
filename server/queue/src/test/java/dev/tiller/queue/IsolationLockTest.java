package dev.tiller.queue;

import static dev.tiller.queue.TestCluster.BILLING;
import static dev.tiller.queue.TestCluster.DISPATCH;
import static dev.tiller.queue.TestCluster.TIMING;
import static dev.tiller.queue.TestCluster.TRACKING;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.wire.Grant;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.Subscribe;
import dev.tiller.protocol.wire.UpdateSubscription;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.testsupport.RecordingCall;
import dev.tiller.testsupport.TestPrincipal;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Two queues on different shards, each with a message that has one attempt left after an expiry.
 */
class IsolationLockTest {
  private static final int LEASE_MS = 60_000;
  private static final long RETRY_MS = 2 * TIMING.tickMs();

  private final TestCluster cluster = new TestCluster();

  @BeforeEach
  void expireFirstAttempts() {
    for (int queueId : List.of(DISPATCH, BILLING)) {
      cluster.catalog.editSettings(queueId, settings -> settings.setMaxAttempts(2));
      cluster.sendMessages(queueId, "k", "last attempt");
      subscribeWorker(queueId).takeOnlyGrant();
    }
    cluster.loop.advanceMs(LEASE_MS + RETRY_MS);
  }

  @Test
  void lockSurvivesFailoversAndSplitsAndDelaysNoOtherMessage() {
    TestWorker holder = subscribeWorker(DISPATCH);
    Grant heldGrant = holder.takeOnlyGrant();
    List.of(DISPATCH, BILLING, TRACKING).forEach(cluster::failOver);
    assertThat(cluster.splitShard(heldGrant.getLease().getRouteKey())).isTrue();
    cluster.sendMessages(BILLING, "other", "first attempt");

    TestWorker waiter = subscribeWorker(BILLING);
    waiter.addCredit(1);
    cluster.loop.advanceMs(LEASE_MS / 2);
    assertThat(TestWorker.getBodies(waiter.takeGrants())).containsExactly("first attempt");
    assertThat(waiter.getLastDeliveries().getBacklog()).isZero();
    holder.commit(heldGrant);
    cluster.loop.advanceMs(RETRY_MS);

    assertThat(waiter.takeOnlyGrant().getAttempt()).isEqualTo(2);
  }

  @Test
  void shardsThatAreAskedToRetireKeepTheLocksOfAnActiveClaim() {
    TestWorker holder = subscribeWorker(DISPATCH);
    Grant heldGrant = holder.takeOnlyGrant();
    assertThat(countLocksAfterRetirementQueries()).isEqualTo(2);

    holder.commit(heldGrant);

    assertThat(countLocksAfterRetirementQueries()).isZero();
    assertThat(subscribeWorker(BILLING).takeOnlyGrant().getAttempt()).isEqualTo(2);
  }

  @Test
  void receivesThatConfirmIsolationStillTakeTurns() {
    Subscribe.Builder receive =
        Subscribe.newBuilder()
            .setCredit(1)
            .setLeaseMs(LEASE_MS)
            .setPolling(true)
            .setConfirmsIsolation(true);
    TestWorker holder = cluster.subscribeWorker(receive.clone().addQueueIds(DISPATCH));
    cluster.loop.advanceMs(RETRY_MS);
    Grant heldGrant = holder.takeOnlyGrant();
    TestWorker waiter = cluster.subscribeWorker(receive.clone().addQueueIds(BILLING));
    cluster.loop.advanceMs(LEASE_MS / 2);
    assertThat(waiter.takeGrants()).isEmpty();

    holder.commit(heldGrant);
    cluster.loop.advanceMs(RETRY_MS);

    assertThat(waiter.takeOnlyGrant().getIsolated()).isTrue();
  }

  @Test
  void uncommittedClaimExcludesAnotherClaim() {
    TestShard shard = cluster.getShard(TRACKING);
    shard.pauseCommitsAfter(0);
    RecordingCall first = acquireLock(1);
    RecordingCall second = acquireLock(2);
    shard.resumeCommits();
    cluster.loop.runUntilIdle();

    assertThat(first.getFinalResponse().hasTransfer()).isTrue();
    assertThat(first.getFinalResponse().getTransfer().getLockHeld()).isFalse();
    assertThat(second.getFinalResponse().getTransfer().getLockHeld()).isTrue();
  }

  @Test
  void unansweredLockRequestDelaysOnlyTheLastAttempt() {
    cluster.shards.forEach(shard -> shard.transferInterceptor = call -> {});
    TestWorker worker = subscribeWorker(BILLING);
    cluster.sendMessages(BILLING, "other", "first attempt");
    cluster.loop.advanceMs(3000);
    assertThat(TestWorker.getBodies(worker.takeGrants())).containsExactly("first attempt");

    cluster.shards.forEach(shard -> shard.transferInterceptor = null);
    worker.addCredit(1);
    cluster.loop.advanceMs(10_000);

    assertThat(worker.takeOnlyGrant().getIsolated()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 5})
  void locksThatOutliveTheirReceiveServeTheNextOne(int backlogCount) {
    cluster.shards.forEach(
        shard ->
            shard.transferInterceptor =
                call -> cluster.loop.schedule(100, () -> shard.service.onCall(call)));
    subscribeWorker(BILLING).updateSubscription(UpdateSubscription.newBuilder().setCancel(true));
    for (int index = 0; index < backlogCount; index++) {
      cluster.sendMessages(BILLING, "other" + index, "first attempt");
    }
    cluster.loop.advanceMs(backlogCount == 0 ? 200 + RETRY_MS : 250);

    assertThat(subscribeWorker(BILLING).takeOnlyGrant().getIsolated()).isTrue();
  }

  private RecordingCall acquireLock(long claimId) {
    long lockKey = TestCluster.getRouteKey(TRACKING, "lock");
    Request.Builder request = Request.newBuilder();
    request
        .getTransferBuilder()
        .getAcquireIsolationLockBuilder()
        .setLockKey(lockKey)
        .getClaimBuilder()
        .setClaimId(claimId);
    return cluster.submitRequest(lockKey, request, TestPrincipal.BROKER);
  }

  private TestWorker subscribeWorker(int queueId) {
    TestWorker worker =
        cluster.subscribeWorker(
            Subscribe.newBuilder().addQueueIds(queueId).setCredit(1).setLeaseMs(LEASE_MS));
    cluster.loop.advanceMs(50);
    return worker;
  }

  private long countLocksAfterRetirementQueries() {
    for (TestShard shard : cluster.shards) {
      Request.Builder request = Request.newBuilder();
      request
          .getTransferBuilder()
          .getRetireShardBuilder()
          .setStartKey(shard.range.start())
          .setEndKey(shard.range.end());
      cluster.submitRequest(shard.range.start(), request, TestPrincipal.BROKER);
    }
    cluster.loop.advanceMs(RETRY_MS);
    return cluster.shards.stream().mapToLong(shard -> shard.countRows(Tables.ISOLATION_LOCK)).sum();
  }
}
