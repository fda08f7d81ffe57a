package dev.tiller.queue;

import static dev.tiller.queue.TestCluster.BILLING;
import static dev.tiller.queue.TestCluster.DISPATCH;
import static dev.tiller.queue.TestCluster.TINY_SIZES;
import static dev.tiller.queue.TestCluster.createMessage;
import static dev.tiller.queue.TestCluster.getFailureCode;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Grant;
import dev.tiller.protocol.wire.OpenSession;
import dev.tiller.protocol.wire.PurgeQueue;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.SessionId;
import dev.tiller.protocol.wire.ShardAdminRequest;
import dev.tiller.shard.Catalog;
import dev.tiller.shard.DiskReserve;
import dev.tiller.testsupport.RecordingCall;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class GrowthLimitTest {
  /** More than a queue's allowance. */
  private static final String LARGE_TEXT = "x".repeat(70_000);

  private final TestCluster cluster = new TestCluster(TINY_SIZES, 16 << 20);

  static List<Integer> listQueueIds() {
    return List.of(DISPATCH, BILLING);
  }

  @ParameterizedTest
  @MethodSource("listQueueIds")
  void outputsAreRefusedUntilTheReserveOfTheirDestinationRecovers(int targetId) {
    List<Grant> grants = leaseTwoMessagesWithLowReserve(targetId);
    TestWorker worker = cluster.subscribeWorker(DISPATCH, 0);

    assertCommitted(worker.commit(grants.get(0), createMessage(targetId, "o", LARGE_TEXT)));
    assertRefused(worker.commit(grants.get(1), createMessage(targetId, "o", "2")));

    cluster.getShard(targetId).store.setDiskReserve(DiskReserve.SUFFICIENT);
    cluster.loop.advanceMs(100);
    assertCommitted(worker.commit(grants.get(1), createMessage(targetId, "o", "2")));
    assertThat(cluster.subscribeWorker(targetId, 1).drainMessages())
        .containsExactly(LARGE_TEXT, "2");
  }

  @Test
  void sourceShardReportsOnlyLastingRefusals() {
    List<Grant> grants = leaseTwoMessagesWithLowReserve(BILLING);
    TestWorker worker = cluster.subscribeWorker(DISPATCH, 0);
    QueueService source = cluster.getShard(DISPATCH).service;
    assertCommitted(worker.commit(grants.get(0), createMessage(BILLING, "o", LARGE_TEXT)));

    assertRefused(worker.commit(grants.get(1), createMessage(BILLING, "o", "2")));
    cluster.loop.advanceMs(2000);
    assertThat(source.isRefusingCommits()).isFalse();
    assertRefused(worker.commit(grants.get(1), createMessage(BILLING, "o", "2")));
    assertThat(source.isRefusingCommits()).isTrue();
    cluster.loop.advanceMs(5000);
    assertThat(source.isRefusingCommits()).isFalse();

    cluster.sendMessages(DISPATCH, "c", "3");
    Grant laterGrant = cluster.subscribeWorker(DISPATCH, 1).takeOnlyGrant();
    assertRefused(worker.commit(laterGrant, createMessage(BILLING, "o", "3")));
    assertThat(source.isRefusingCommits()).isFalse();
  }

  @Test
  void pipelineDrainsAtTheRateOfItsLastStage() {
    List<Grant> grants = leaseTwoMessagesWithLowReserve(BILLING);
    TestWorker worker = cluster.subscribeWorker(DISPATCH, 0);
    assertCommitted(worker.commit(grants.get(0), createMessage(BILLING, "o", LARGE_TEXT)));
    assertRefused(worker.commit(grants.get(1), createMessage(BILLING, "o", LARGE_TEXT)));

    assertThat(cluster.subscribeWorker(BILLING, 1).drainMessages()).hasSize(1);
    cluster.loop.advanceMs(100);

    assertCommitted(worker.commit(grants.get(1), createMessage(BILLING, "o", LARGE_TEXT)));
  }

  @Test
  void decidedOutputWaitsInTheOutboxWhileTheReserveIsExhausted() {
    deferTransferToBilling();
    TestWorker worker = cluster.subscribeWorker(BILLING, 0);

    worker.addCredit(1);
    assertThat(worker.drainMessages()).containsExactly(LARGE_TEXT);
    cluster.loop.advanceMs(1000);
    assertThat(worker.drainMessages()).containsExactly("decided");
  }

  @Test
  void noOutputIsDecidedBehindADeferredTransfer() {
    Grant grant = deferTransferToBilling();

    assertRefused(
        cluster.subscribeWorker(DISPATCH, 0).commit(grant, createMessage(BILLING, "o", "later")));
  }

  @Test
  void outputsForAnotherQueueOvertakeADeferredTransfer() {
    assertCommitted(commitToOtherQueueBehindDeferral());
  }

  @Test
  void deletionEndsADeferralEvenIfTheReserveStaysExhausted() {
    deferTransferToBilling();

    cluster.catalog.deleteQueue(BILLING);
    cluster.loop.advanceMs(2000);

    assertThat(cluster.subscribeWorker(Catalog.SYSTEM_DEAD_LETTER_QUEUE_ID, 1).drainMessages())
        .containsExactly("decided");
  }

  @Test
  void purgeEndsADeferralEvenIfTheReserveStaysExhausted() {
    deferTransferToBilling();

    cluster.callAdmin(
        RouteKeys.getQueueStart(BILLING),
        ShardAdminRequest.newBuilder().setPurgeQueue(PurgeQueue.getDefaultInstance()));
    cluster.loop.advanceMs(2000);

    assertThat(cluster.subscribeWorker(BILLING, 1).drainMessages()).containsExactly("decided");
  }

  @Test
  void stateCanBeReplacedButNotEnlargedBeyondTheAllowance() {
    cluster.sendMessages(DISPATCH, "a", "1", "2");
    cluster.getShard(DISPATCH).store.setDiskReserve(DiskReserve.LOW);
    TestWorker worker = cluster.subscribeWorker(DISPATCH, 2);
    assertCommitted(commitState(worker, worker.takeOnlyGrant(), LARGE_TEXT));
    cluster.loop.advanceMs(100);
    Grant grant = worker.takeOnlyGrant();

    assertRefused(commitState(worker, grant, LARGE_TEXT.repeat(2)));
    assertCommitted(commitState(worker, grant, LARGE_TEXT));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "importer"})
  void newProducerIsRefused(String name) {
    cluster.shards.forEach(shard -> shard.store.setDiskReserve(DiskReserve.LOW));
    long routeKey = RouteKeys.ofProducerName("importer");
    SessionId.Builder id = SessionId.newBuilder().setRouteKey(routeKey).setName(name);

    assertRefused(
        cluster.submitRequest(
            routeKey,
            Request.newBuilder().setOpenSession(OpenSession.newBuilder().setSession(id))));
  }

  private RecordingCall commitToOtherQueueBehindDeferral() {
    int emptyQueueId = BILLING + 1;
    cluster.catalog.putQueue(emptyQueueId, "empty");
    Grant grant = deferTransferToBilling();
    return cluster
        .subscribeWorker(DISPATCH, 0)
        .commit(grant, createMessage(emptyQueueId, "o", "x"));
  }

  /** Leaves the output "decided" in an outbox, and returns another grant of the same shard. */
  private Grant deferTransferToBilling() {
    cluster.sendMessages(BILLING, "k", "input");
    List<Grant> grants = leaseTwoMessagesWithLowReserve(BILLING);
    TestWorker worker = cluster.subscribeWorker(BILLING, 1);
    assertCommitted(worker.commit(worker.takeOnlyGrant(), createMessage(BILLING, "o", LARGE_TEXT)));
    cluster.getShard(BILLING).store.setDiskReserve(DiskReserve.EXHAUSTED);
    RecordingCall commit = worker.commit(grants.get(0), createMessage(BILLING, "o", "decided"));
    cluster.loop.advanceMs(500);
    assertThat(commit.getResponses()).isEmpty();
    return grants.get(1);
  }

  private List<Grant> leaseTwoMessagesWithLowReserve(int queueId) {
    cluster.sendMessages(DISPATCH, "a", "1");
    cluster.sendMessages(DISPATCH, "b", "2");
    List<Grant> grants = cluster.subscribeWorker(DISPATCH, 2).takeGrants();
    cluster.getShard(queueId).store.setDiskReserve(DiskReserve.LOW);
    return grants;
  }

  private static RecordingCall commitState(TestWorker worker, Grant grant, String state) {
    return worker.commit(TestWorker.createCommit(grant).setState(ByteString.copyFromUtf8(state)));
  }

  private static void assertCommitted(RecordingCall call) {
    assertThat(call.getFinalResponse().hasCommit()).isTrue();
  }

  private static void assertRefused(RecordingCall call) {
    assertThat(getFailureCode(call)).isEqualTo(FailureCode.OVERLOADED);
  }
}
