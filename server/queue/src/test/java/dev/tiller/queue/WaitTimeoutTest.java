package dev.tiller.queue;

import static dev.tiller.queue.TestCluster.BILLING;
import static dev.tiller.queue.TestCluster.DISPATCH;
import static dev.tiller.queue.TestCluster.TRACKING;
import static dev.tiller.queue.TestCluster.createMessage;
import static dev.tiller.queue.TestCluster.getFailureCode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.AwaitOutbox;
import dev.tiller.protocol.wire.Commit;
import dev.tiller.protocol.wire.DescribeProducer;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.PeekMessages;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.ShardAdminRequest;
import dev.tiller.protocol.wire.TransferRequest;
import dev.tiller.testsupport.RecordingCall;
import dev.tiller.testsupport.TestPrincipal;
import java.lang.ref.WeakReference;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A call that waits for an unavailable shard times out, and its own shard then keeps nothing. */
class WaitTimeoutTest extends PreparedCommitFixture {
  private static final int TIMEOUT_MS = 5000;

  @ParameterizedTest
  @ValueSource(ints = {TestCluster.AUDIT, TRACKING})
  void peekOfHeldMessageTimesOut(int queueId) {
    destination.setReachable(false);
    worker.commit(leaseMessage("k", OUTPUT, createMessage(queueId, "held", "x")));
    ShardAdminRequest.Builder peek =
        ShardAdminRequest.newBuilder().setPeekMessages(PeekMessages.getDefaultInstance());

    assertTimesOut(() -> submitAt(RouteKeys.getQueueStart(queueId), peek));

    restoreDestination();
    assertThat(
            cluster
                .callAdmin(RouteKeys.getQueueStart(queueId), peek)
                .getShardAdmin()
                .getMessagesList())
        .anyMatch(message -> message.getKey().toStringUtf8().equals("held"));
  }

  @Test
  void peekWithoutMemoryToWaitTimesOutEarly() {
    destination.setReachable(false);
    worker.commit(leaseMessage("k", OUTPUT, createMessage(TRACKING, "held", "x")));
    Request.Builder peek = Request.newBuilder();
    peek.getShardAdminBuilder()
        .setPeekMessages(PeekMessages.getDefaultInstance())
        .getCursorBuilder()
        .setRouteKey(RouteKeys.getQueueStart(TRACKING));
    RecordingCall call = new RecordingCall(peek.build(), TestPrincipal.ADMIN);
    call.refuseWaitReservation();

    cluster.getShard(TRACKING).service.onCall(call);
    cluster.loop.advanceMs(20);

    assertThat(getFailureCode(call)).isEqualTo(FailureCode.OUTCOME_UNKNOWN);
  }

  @Test
  void waitEndsWhenItsCallerDisconnects() {
    destination.setReachable(false);
    Commit.Builder commit = leaseMessage("k", createMessage(BILLING, "b", "x"));
    RecordingCall abandoned = worker.commit(commit);
    RecordingCall repeated = worker.commit(commit);
    cluster.loop.advanceMs(100);
    assertThat(abandoned.isEnded()).isFalse();

    abandoned.disconnect();

    assertThat(abandoned.isEnded()).isTrue();
    assertThat(getFailureCode(abandoned)).isEqualTo(FailureCode.OUTCOME_UNKNOWN);
    assertThat(repeated.isEnded()).isFalse();
    restoreDestination();
    assertThat(repeated.getFinalResponse().hasFailure()).isFalse();
  }

  @Test
  void descriptionOfProducerWithForwardedSendTimesOut() {
    long homeKey = RouteKeys.ofProducerName("relay");
    int queueId = cluster.findShard(homeKey) == destination ? DISPATCH : BILLING;
    cluster.getShard(queueId).setReachable(false);
    cluster.openProducer("relay").send(1, createMessage(queueId, "k", "x"));
    ShardAdminRequest.Builder describe =
        ShardAdminRequest.newBuilder()
            .setDescribeProducer(DescribeProducer.newBuilder().setName("relay"));

    assertTimesOut(() -> submitAt(homeKey, describe));
  }

  @Test
  void queriesOfOtherShardsTimeOut() {
    destination.setReachable(false);
    worker.commit(leaseMessage("k", createMessage(BILLING, "b", "x")));
    TransferRequest.Builder awaitOutbox =
        TransferRequest.newBuilder().setAwaitOutbox(AwaitOutbox.getDefaultInstance());
    TransferRequest.Builder awaitCompletion = TransferRequest.newBuilder();
    awaitCompletion
        .getAwaitCompletionBuilder()
        .setSourceStartKey(source.range.start())
        .setPosition(2);

    assertTimesOut(() -> submitTransfer(awaitOutbox));
    assertTimesOut(() -> submitTransfer(awaitCompletion));
  }

  private RecordingCall submitAt(long routeKey, ShardAdminRequest.Builder request) {
    request.getCursorBuilder().setRouteKey(routeKey);
    return cluster.submitRequest(routeKey, Request.newBuilder().setShardAdmin(request));
  }

  private RecordingCall submitTransfer(TransferRequest.Builder request) {
    return cluster.submitRequest(
        source.range.start(), Request.newBuilder().setTransfer(request), TestPrincipal.BROKER);
  }

  private void assertTimesOut(Supplier<RecordingCall> submitter) {
    WeakReference<RecordingCall> call = awaitTimeout(submitter.get());
    System.gc();
    assertThat(call.get()).isNull();
  }

  private WeakReference<RecordingCall> awaitTimeout(RecordingCall call) {
    assertThat(call.isEnded()).isFalse();
    cluster.loop.advanceMs(TIMEOUT_MS);
    assertThat(getFailureCode(call)).isEqualTo(FailureCode.OUTCOME_UNKNOWN);
    return new WeakReference<>(call);
  }
}
