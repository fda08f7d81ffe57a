package dev.tiller.queue;

import static dev.tiller.queue.TestCluster.AUDIT;
import static dev.tiller.queue.TestCluster.BILLING;
import static dev.tiller.queue.TestCluster.DISPATCH;
import static dev.tiller.queue.TestCluster.TINY_SIZES;
import static dev.tiller.queue.TestCluster.TRACKING;
import static dev.tiller.queue.TestCluster.createMessage;
import static dev.tiller.queue.TestCluster.getFailureCode;
import static dev.tiller.queue.TestCluster.getRouteKey;
import static dev.tiller.queue.TestWorker.createCommit;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.Commit;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Grant;
import dev.tiller.protocol.wire.ListStates;
import dev.tiller.protocol.wire.OutgoingMessage;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.Subscribe;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.Call;
import dev.tiller.shard.Catalog;
import dev.tiller.testsupport.RecordingCall;
import dev.tiller.testsupport.TestPrincipal;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OutboxTest {
  private static final int RETRY_TIME_MS = 500;

  private final TestCluster cluster = new TestCluster(TINY_SIZES, 1 << 20);
  private final TestWorker worker = cluster.subscribeWorker(DISPATCH, 10);
  private final TestShard billingShard = cluster.getShard(BILLING);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void incompleteCommitWithholdsItsReplyItsStateAndItsKeyOnly(boolean failover) {
    cluster.sendMessages(DISPATCH, "k", "1", "2");
    billingShard.setReachable(false);
    Commit.Builder commit =
        createCommit(worker.takeOnlyGrant(), createMessage(BILLING, "b", "output"))
            .setState(ByteString.copyFromUtf8("s"));
    assertThat(worker.commit(commit).isEnded()).isFalse();
    if (failover) {
      cluster.failOver(DISPATCH);
      worker.reconnect();
    }
    RecordingCall retry = worker.commit(commit);
    RecordingCall read = cluster.readState(DISPATCH, "k");
    Request.Builder request = Request.newBuilder();
    request
        .getShardAdminBuilder()
        .setListStates(ListStates.getDefaultInstance())
        .getCursorBuilder()
        .setRouteKey(RouteKeys.getQueueStart(DISPATCH));
    RecordingCall listing = cluster.submitRequest(RouteKeys.getQueueStart(DISPATCH), request);
    cluster.sendMessages(DISPATCH, "other", "x");

    assertThat(List.of(retry, read, listing))
        .noneMatch(RecordingCall::isEnded)
        .allMatch(RecordingCall::isRequestReleased);
    assertThat(worker.drainMessages()).containsExactly("x");
    restoreShard(billingShard);
    assertThat(retry.getFinalResponse().getCommit().getDuplicate()).isTrue();
    assertThat(read.getFinalResponse().getState().getState().toStringUtf8()).isEqualTo("s");
    assertThat(listing.getFinalResponse().getShardAdmin().getStatesCount()).isEqualTo(1);
    assertThat(worker.drainMessages()).containsExactly("2");
    assertThat(cluster.subscribeWorker(BILLING, 1).drainMessages()).containsExactly("output");
    assertThat(cluster.getShard(DISPATCH).countRows(Tables.OUTBOX)).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {AUDIT, TRACKING})
  void localOrRemoteOutputIsHeldUntilItsSiblingIsStoredAlsoAfterFailover(int heldQueueId) {
    billingShard.setReachable(false);
    commitOutputs("k", createMessage(BILLING, "b", "x"), createMessage(heldQueueId, "t", "y"));
    cluster.failOver(heldQueueId);
    cluster.sendMessages(heldQueueId, "t", "later");
    TestWorker heldWorker = cluster.subscribeWorker(heldQueueId, 1);
    cluster.loop.advanceMs(RETRY_TIME_MS);

    assertThat(heldWorker.takeGrants()).isEmpty();
    restoreShard(billingShard);
    assertThat(heldWorker.drainMessages()).containsExactly("y", "later");
  }

  @Test
  void deposedLeaderDoesNotReleaseAHoldWhosePositionItAlsoAssigned() {
    billingShard.setReachable(false);
    cluster.sendMessages(DISPATCH, "k1", "input");
    Grant grant = worker.takeOnlyGrant();
    TestShard source = cluster.getShard(DISPATCH);
    QueueService deposedLeader = source.service;
    OutgoingMessage billingOutput = createMessage(BILLING, "b", "x");
    // The deposed leader gives positions 1 and 2 to one commit. Its successor starts one at each.
    source.store.setCommitsPaused(true);
    worker.commit(grant, billingOutput, billingOutput);
    source.startLeader();
    worker.commit(grant, billingOutput);
    worker.reconnect();
    commitOutputs("k2", billingOutput, createMessage(TRACKING, "t", "y"));

    source.transferInterceptor = deposedLeader::onCall;
    TestWorker trackingWorker = cluster.subscribeWorker(TRACKING, 1);
    cluster.loop.advanceMs(RETRY_TIME_MS);
    assertThat(trackingWorker.takeGrants()).isEmpty();

    source.setReachable(true);
    cluster.failOver(DISPATCH);
    restoreShard(billingShard);
    assertThat(trackingWorker.drainMessages()).containsExactly("y");
  }

  @Test
  void delayedOutputIsHeldBeyondItsDueTime() {
    billingShard.setReachable(false);
    commitOutputs(
        "k",
        createMessage(BILLING, "b", "x"),
        createMessage(TRACKING, "t", "y").toBuilder().setDelayMs(10).build());
    TestWorker trackingWorker = cluster.subscribeWorker(TRACKING, 1);
    cluster.loop.advanceMs(RETRY_TIME_MS);

    assertThat(trackingWorker.takeGrants()).isEmpty();
    restoreShard(billingShard);
    assertThat(trackingWorker.drainMessages()).containsExactly("y");
  }

  @Test
  void outputsForOneShardAreHeldIfItSplitsBeforeTheTransfer() {
    long firstKey = getRouteKey(BILLING, "x");
    long secondKey = getRouteKey(BILLING, "y");
    billingShard.setReachable(false);
    commitOutputs("k", createMessage(BILLING, "x", "x"), createMessage(BILLING, "y", "y"));
    cluster.splitShard(Math.max(firstKey, secondKey));
    TestShard rightHalf = cluster.findShard(Math.max(firstKey, secondKey));
    rightHalf.setReachable(false);
    TestWorker billingWorker = cluster.subscribeWorker(BILLING, 1);
    restoreShard(billingShard);

    assertThat(billingShard.countRows(Tables.MESSAGE)).isEqualTo(1);
    assertThat(billingWorker.takeGrants()).isEmpty();
    restoreShard(rightHalf);
    assertThat(billingWorker.drainMessages()).containsExactlyInAnyOrder("x", "y");
  }

  @Test
  void transferThatOvertakesALostOneIsRefused() {
    List<Call> transfers = new ArrayList<>();
    billingShard.transferInterceptor = transfers::add;
    commitOutputs("k1", createMessage(BILLING, "b", "5"));
    commitOutputs("k2", createMessage(BILLING, "b", "6"));

    billingShard.service.onCall(transfers.get(1));
    restoreShard(billingShard);
    billingShard.service.onCall(transfers.get(0));

    assertThat(cluster.subscribeWorker(BILLING, 1).drainMessages()).containsExactly("5", "6");
  }

  @Test
  void rightHalfOfADestinationSkipsWhatItsParentStored() {
    billingShard.transferInterceptor =
        call -> {
          billingShard.service.onCall(new RecordingCall(call.getRequest(), TestPrincipal.BROKER));
          call.fail(FailureCode.OUTCOME_UNKNOWN, "the response was lost");
        };
    RecordingCall commit = commitOutputs("k", createMessage(BILLING, "b", "x"));
    cluster.splitShard(getRouteKey(BILLING, "b"));
    restoreShard(billingShard);

    assertThat(commit.getFinalResponse().hasCommit()).isTrue();
    assertThat(cluster.subscribeWorker(BILLING, 1).drainMessages()).containsExactly("x");
  }

  @Test
  void laterPartOfARunWaitsForTheOutputsOfTheEarlierPart() {
    cluster.sendMessages(AUDIT, "k", "1", "2");
    TestWorker runWorker =
        cluster.subscribeWorker(
            Subscribe.newBuilder().addQueueIds(AUDIT).setCredit(1).setMaxRunLength(2));
    Grant run = runWorker.takeOnlyGrant();
    TestWorker trackingWorker = cluster.subscribeWorker(TRACKING, 1);
    billingShard.setReachable(false);
    runWorker.commit(createCommit(run, createMessage(BILLING, "b", "x")).setMessageCount(1));
    runWorker.commit(
        createCommit(run, createMessage(TRACKING, "t", "y")).setFirstIndex(1).setMessageCount(1));

    assertThat(trackingWorker.takeGrants()).isEmpty();
    assertThat(runWorker.renew(run).getFinalResponse().hasRenew()).isTrue();
    restoreShard(billingShard);
    assertThat(trackingWorker.drainMessages()).containsExactly("y");
  }

  @Test
  void commitsBehindAnUnavailableDestinationReleaseTheirRequests() {
    cluster.sendMessages(AUDIT, "k", "1", "2");
    TestWorker runWorker =
        cluster.subscribeWorker(
            Subscribe.newBuilder()
                .addQueueIds(AUDIT)
                .setCredit(1)
                .setMaxRunLength(2)
                .setLeaseMs(60_000));
    Grant run = runWorker.takeOnlyGrant();
    billingShard.setReachable(false);
    Commit.Builder first = createCommit(run, createMessage(BILLING, "b", "x")).setMessageCount(1);
    runWorker.commit(first);
    RecordingCall second = runWorker.commit(first.clone().setFirstIndex(1));
    RecordingCall retryOfFirst = runWorker.commit(first);

    cluster.loop.advanceMs(5000);

    assertThat(List.of(second, retryOfFirst))
        .allMatch(call -> call.isEnded() || call.isRequestReleased());
    assertThat(getFailureCode(second)).isEqualTo(FailureCode.UNAVAILABLE);
    assertThat(getFailureCode(runWorker.commit(first.clone().setFirstIndex(1))))
        .isEqualTo(FailureCode.UNAVAILABLE);

    restoreShard(billingShard);
    runWorker.commit(first.clone().setFirstIndex(1));
    assertThat(cluster.subscribeWorker(BILLING, 1).drainMessages()).containsExactly("x", "x");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void laterPartOfARunHasNoEffectWhileEarlierOutputsAreOverdue(boolean failover) {
    cluster.sendMessages(AUDIT, "k", "1", "2");
    Subscribe.Builder subscribe = Subscribe.newBuilder().addQueueIds(AUDIT).setLeaseMs(60_000);
    TestWorker runWorker = cluster.subscribeWorker(subscribe.setCredit(1).setMaxRunLength(2));
    Grant run = runWorker.takeOnlyGrant();
    billingShard.setReachable(false);
    runWorker.commit(createCommit(run, createMessage(BILLING, "b", "x")).setMessageCount(1));
    if (failover) {
      cluster.failOver(AUDIT);
    }
    TestWorker trackingWorker = cluster.subscribeWorker(TRACKING, 1);
    Commit.Builder laterPart =
        createCommit(run, createMessage(TRACKING, "t", "y")).setFirstIndex(1).setMessageCount(1);
    RecordingCall refused = runWorker.commit(laterPart);

    cluster.loop.advanceMs(10_000);

    assertThat(trackingWorker.takeGrants()).isEmpty();
    assertThat(getFailureCode(refused)).isEqualTo(FailureCode.UNAVAILABLE);
    restoreShard(billingShard);
    assertThat(trackingWorker.takeGrants()).isEmpty();
    runWorker.commit(laterPart);
    assertThat(trackingWorker.drainMessages()).containsExactly("y");
  }

  @Test
  void outputWhoseQueueWasDeletedReachesTheSystemDeadLetterQueue() {
    billingShard.setReachable(false);
    commitOutputs("k", createMessage(BILLING, "b", "x"));
    cluster.catalog.deleteQueue(BILLING);
    restoreShard(billingShard);

    assertThat(cluster.subscribeWorker(Catalog.SYSTEM_DEAD_LETTER_QUEUE_ID, 1).drainMessages())
        .containsExactly("x");
  }

  @Test
  void sourceRefusesToSplitWhileADestinationIsUnreachable() {
    billingShard.setReachable(false);
    commitOutputs("k", createMessage(BILLING, "b", "x"));

    assertThat(cluster.splitShard(getRouteKey(DISPATCH, "k"))).isFalse();
    cluster.sendMessages(AUDIT, "k", "accepted after the attempt");
    restoreShard(billingShard);
    assertThat(cluster.splitShard(getRouteKey(DISPATCH, "k"))).isTrue();
  }

  @Test
  void splitWaitsForASlowDestination() {
    billingShard.store.setCommitsPaused(true);
    commitOutputs("k", createMessage(BILLING, "b", "x"));
    cluster.loop.schedule(600, billingShard::resumeCommits);

    assertThat(cluster.splitShard(getRouteKey(DISPATCH, "k"))).isTrue();
  }

  @Test
  void bothHalvesOfASplitSourceTransferEachOutputOnce() {
    commitOutputs("x", createMessage(BILLING, "b", "parent"));
    cluster.splitShard(Math.max(getRouteKey(DISPATCH, "x"), getRouteKey(DISPATCH, "y")));
    worker.reconnect();

    commitOutputs("x", createMessage(BILLING, "b", "x"));
    cluster.loop.advanceMs(RETRY_TIME_MS);
    commitOutputs("y", createMessage(BILLING, "b", "y"));

    assertThat(cluster.subscribeWorker(BILLING, 1).drainMessages())
        .containsExactly("parent", "x", "y");
  }

  @Test
  void replyThatWaitsTooLongIsUnknownAndItsRetryIsAnswered() {
    billingShard.setReachable(false);
    cluster.sendMessages(DISPATCH, "k", "input");
    Commit.Builder request = createCommit(worker.takeOnlyGrant(), createMessage(BILLING, "b", "x"));
    RecordingCall commit = worker.commit(request);

    cluster.loop.advanceMs(10_000);

    assertThat(getFailureCode(commit)).isEqualTo(FailureCode.OUTCOME_UNKNOWN);
    RecordingCall retry = worker.commit(request);
    restoreShard(billingShard);
    assertThat(retry.getFinalResponse().getCommit().getDuplicate()).isTrue();
  }

  private RecordingCall commitOutputs(String key, OutgoingMessage... outputs) {
    cluster.sendMessages(DISPATCH, key, "input");
    return worker.commit(worker.takeOnlyGrant(), outputs);
  }

  private void restoreShard(TestShard shard) {
    shard.setReachable(true);
    cluster.loop.advanceMs(RETRY_TIME_MS);
  }
}
