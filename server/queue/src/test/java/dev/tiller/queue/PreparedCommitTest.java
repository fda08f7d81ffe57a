package dev.tiller.queue;

import static dev.tiller.queue.TestCluster.AUDIT;
import static dev.tiller.queue.TestCluster.BILLING;
import static dev.tiller.queue.TestCluster.DISPATCH;
import static dev.tiller.queue.TestCluster.PREPARES;
import static dev.tiller.queue.TestCluster.TRACKING;
import static dev.tiller.queue.TestCluster.createMessage;
import static dev.tiller.queue.TestCluster.getFailureCode;
import static dev.tiller.queue.TestCluster.getRouteKey;
import static dev.tiller.queue.TestWorker.createCommit;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.packed.MessageView;
import dev.tiller.protocol.packed.RecordView;
import dev.tiller.protocol.packed.TransferHeader;
import dev.tiller.protocol.wire.Commit;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Grant;
import dev.tiller.protocol.wire.ListStates;
import dev.tiller.protocol.wire.OutgoingMessage;
import dev.tiller.protocol.wire.PeekMessages;
import dev.tiller.protocol.wire.PurgeQueue;
import dev.tiller.protocol.wire.ShardAdminRequest;
import dev.tiller.protocol.wire.Subscribe;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.Call;
import dev.tiller.shard.Catalog;
import dev.tiller.shard.DiskReserve;
import dev.tiller.testsupport.RecordingCall;
import java.util.List;
import org.junit.jupiter.api.Test;

class PreparedCommitTest extends PreparedCommitFixture {
  @Test
  void outputsForOneShardAreWrittenOnlyThere() {
    List<Call> transfers = captureTransfers();
    RecordingCall commit = worker.commit(leaseMessage("k", OUTPUT, OUTPUT));
    assertThat(commit.isEnded()).isFalse();
    assertThat(source.countRows(Tables.OUTBOX)).isEqualTo(1);
    assertThat(source.rows.values()).allMatch(value -> value.size() < BODY.length());

    deliverCall(transfers.get(0));

    assertThat(commit.getFinalResponse().hasCommit()).isTrue();
    assertThat(readState("k")).isEqualTo("s");
    assertThat(drainOutputs()).containsExactly(BODY, BODY);
    assertThat(source.countRows(Tables.OUTBOX) + source.countRows(Tables.MESSAGE)).isZero();
    assertThat(cluster.metrics.preparedBytes.count()).isEqualTo(2.0 * measureOutput(OUTPUT));
    assertThat(cluster.metrics.fallbackBytes.count()).isZero();
  }

  @Test
  void finishOnAnIdleShardWaitsBrieflyForAnotherBatch() {
    assertThat(worker.commit(leaseMessage("k", OUTPUT)).getFinalResponse().hasCommit()).isTrue();
    assertThat(source.countRows(Tables.MESSAGE)).isEqualTo(1);

    cluster.loop.advanceMs(100);

    assertThat(source.countRows(Tables.MESSAGE) + source.countRows(Tables.OUTBOX)).isZero();
  }

  @Test
  void nextMessageOfTheKeyIsGrantedAtOnceWithTheNewState() {
    Commit.Builder commit = leaseMessage("k", OUTPUT);
    cluster.sendMessages(DISPATCH, "k", "next");

    worker.commit(commit);

    assertThat(worker.takeOnlyGrant().getState().toStringUtf8()).isEqualTo("s");
  }

  @Test
  void outputIsNotSentBeforeThePrepareHasCommitted() {
    List<Call> transfers = captureTransfers();
    Commit.Builder commit = leaseMessage("k", OUTPUT);
    source.store.setCommitsPaused(true);

    worker.commit(commit);

    assertThat(transfers).isEmpty();
  }

  @Test
  void otherCommitsUseTheOutbox() {
    worker.commit(leaseMessage("two shards", OUTPUT, createMessage(TRACKING, "t", BODY)));
    worker.commit(leaseMessage("local output", OUTPUT, createMessage(AUDIT, "a", BODY)));
    worker.commit(leaseMessage("large state", OUTPUT).setState(OUTPUT.getBody()));
    Commit.Builder commit = leaseMessage("full disk", OUTPUT);
    source.store.setDiskFull(true);
    worker.commit(commit);

    assertThat(drainOutputs()).hasSize(4);
    assertThat(cluster.metrics.preparedBytes.count()).isZero();
  }

  @Test
  void commitBeyondTheMemoryLimitUsesTheOutbox() {
    OutgoingMessage output = createMessage(BILLING, "b", "x".repeat(PREPARES.maxBytes() / 2));
    destination.store.setCommitsPaused(true);
    worker.commit(leaseMessage("k1", output));
    worker.commit(leaseMessage("k2", output));
    cluster.loop.advanceMs(RETRY_TIME_MS);
    assertThat(source.countRows(Tables.OUTBOX)).isEqualTo(2);

    destination.resumeCommits();

    assertThat(drainOutputs()).hasSize(2);
    assertThat(cluster.metrics.preparedBytes.count()).isEqualTo(measureOutput(output));
  }

  @Test
  void retryAndNackWaitForTheDecision() {
    List<Call> transfers = captureTransfers();
    Commit.Builder commit = leaseMessage("k", OUTPUT);
    worker.commit(commit);
    RecordingCall retry = worker.commit(commit);
    RecordingCall nack = worker.nack(Grant.newBuilder().setLease(commit.getLease()).build());
    assertThat(List.of(retry, nack)).noneMatch(RecordingCall::isEnded);

    deliverCall(transfers.get(0));

    assertThat(retry.getFinalResponse().getCommit().getDuplicate()).isTrue();
    assertThat(getFailureCode(nack)).isEqualTo(FailureCode.LEASE_EXPIRED);
    assertThat(transfers).hasSize(1);
  }

  @Test
  void eachPartOfARunIsPrepared() {
    cluster.sendMessages(AUDIT, "k", "1", "2");
    TestWorker runWorker =
        cluster.subscribeWorker(
            Subscribe.newBuilder().addQueueIds(AUDIT).setCredit(1).setMaxRunLength(2));
    Commit.Builder part = createCommit(runWorker.takeOnlyGrant(), OUTPUT).setMessageCount(1);
    destination.store.setCommitsPaused(true);
    runWorker.commit(part);
    RecordingCall secondPart = runWorker.commit(part.setFirstIndex(1));

    destination.resumeCommits();

    assertThat(drainOutputs()).containsExactly(BODY, BODY);
    assertThat(secondPart.getFinalResponse().hasCommit()).isTrue();
    assertThat(cluster.metrics.preparedBytes.count()).isEqualTo(2.0 * measureOutput(OUTPUT));
  }

  @Test
  void readsThatFollowAVisibleOutputSeeTheWholeCommit() {
    List<Call> transfers = captureTransfers();
    worker.commit(leaseMessage("k", OUTPUT));
    deliverCopy(transfers.get(0));
    assertThat(drainOutputs()).containsExactly(BODY);

    RecordingCall read = cluster.readState(DISPATCH, "k");
    RecordingCall listing =
        submitAdminRequest(
            ShardAdminRequest.newBuilder().setListStates(ListStates.getDefaultInstance()));
    RecordingCall peek =
        submitAdminRequest(
            ShardAdminRequest.newBuilder().setPeekMessages(PeekMessages.getDefaultInstance()));
    deliverCall(transfers.get(0));

    assertThat(read.getFinalResponse().getState().getState().toStringUtf8()).isEqualTo("s");
    assertThat(listing.getFinalResponse().getShardAdmin().getStatesCount()).isEqualTo(1);
    assertThat(peek.getFinalResponse().hasShardAdmin()).isTrue();
    assertThat(peek.getFinalResponse().getShardAdmin().getMessagesList()).isEmpty();
  }

  /** The store also rejects a fallback that inserts over the prepare row. */
  @Test
  void slowDestinationMakesTheCommitFallBackAndSurviveAFailover() {
    captureTransfers();
    worker.commit(leaseMessage("k", OUTPUT, OUTPUT));

    cluster.loop.advanceMs(PREPARES.timeoutMs());
    assertThat(source.countRows(Tables.OUTBOX)).isEqualTo(2);
    destination.setReachable(true);
    cluster.failOver(DISPATCH);
    cluster.loop.advanceMs(RETRY_TIME_MS);

    assertThat(drainOutputs()).containsExactly(BODY, BODY);
    assertThat(readState("k")).isEqualTo("s");
    assertThat(source.countRows(Tables.OUTBOX)).isZero();
  }

  @Test
  void outputsAreSentToTheHalvesOfASplitOnlyAfterTheFallbackHasCommitted() {
    captureTransfers();
    RecordingCall commit = worker.commit(leaseMessage("k", OUTPUT, OUTPUT));
    RecordingCall otherCommit = worker.commit(leaseMessage("other", OTHER_OUTPUT));
    source.store.setCommitsPaused(true);
    cluster.splitShard(SPLIT_KEY);
    restoreDestination();
    assertThat(destination.countRows(Tables.MESSAGE)).isZero();
    assertThat(cluster.findShard(SPLIT_KEY).countRows(Tables.MESSAGE)).isZero();

    source.resumeCommits();
    cluster.loop.advanceMs(RETRY_TIME_MS);

    assertThat(commit.getFinalResponse().hasCommit()).isTrue();
    assertThat(otherCommit.getFinalResponse().hasCommit()).isTrue();
    assertThat(drainOutputs()).containsExactlyInAnyOrder(BODY, BODY, BODY + "2");
  }

  @Test
  void transferThatAFullDiskDefersFallsBack() {
    destination.store.setDiskReserve(DiskReserve.EXHAUSTED);
    List<Call> transfers = captureTransfers();
    worker.commit(leaseMessage("k1", createMessage(BILLING, "b", "x".repeat(70_000))));
    RecordingCall commit = worker.commit(leaseMessage("k2", OUTPUT));

    List.copyOf(transfers).forEach(this::deliverCall);

    assertThat(cluster.metrics.fallbackBytes.count()).isEqualTo(measureOutput(OUTPUT));
    destination.store.setDiskReserve(DiskReserve.SUFFICIENT);
    restoreDestination();
    assertThat(commit.getFinalResponse().hasCommit()).isTrue();
    assertThat(drainOutputs()).hasSize(2);
  }

  @Test
  void purgeWaitsForTheDecision() {
    List<Call> transfers = captureTransfers();
    RecordingCall commit = worker.commit(leaseMessage("k", OUTPUT));
    cluster.sendMessages(DISPATCH, "k", "purged");
    ShardAdminRequest.Builder request =
        ShardAdminRequest.newBuilder().setPurgeQueue(PurgeQueue.getDefaultInstance());
    RecordingCall step = submitAdminRequest(request);
    while (!request.getCursor().getDelayedMessagesPurged()) {
      request.setCursor(step.getFinalResponse().getShardAdmin().getNextCursor());
      step = submitAdminRequest(request);
    }
    assertThat(step.getResponses()).isEmpty();

    deliverCall(transfers.get(0));

    assertThat(commit.getFinalResponse().hasCommit()).isTrue();
    assertThat(step.getFinalResponse().getShardAdmin().getPurgedCount()).isEqualTo(1);
  }

  @Test
  void prepareCountsAsAnOutboxRecord() {
    List<Call> transfers = captureTransfers();
    worker.commit(leaseMessage("k1", OUTPUT));
    worker.commit(leaseMessage("k2", OUTPUT));

    TransferHeader header = getHeader(transfers.get(1));
    assertThat(header.completedBelow()).isEqualTo(header.afterPosition());
    assertThat(cluster.splitShard(getRouteKey(DISPATCH, "k1"))).isFalse();
  }

  @Test
  void delayedOutputIsPreparedAndKeepsItsDelay() {
    TestWorker billingWorker = cluster.subscribeWorker(BILLING, 1);
    worker.commit(leaseMessage("k", OUTPUT.toBuilder().setDelayMs(100).build()));
    assertThat(cluster.metrics.preparedBytes.count()).isPositive();
    assertThat(billingWorker.takeGrants()).isEmpty();

    cluster.loop.advanceMs(RETRY_TIME_MS);

    assertThat(billingWorker.drainMessages()).containsExactly(BODY);
  }

  @Test
  void outputWhoseQueueWasDeletedReachesTheSystemDeadLetterQueue() {
    List<Call> transfers = captureTransfers();
    RecordingCall commit = worker.commit(leaseMessage("k", OUTPUT));
    cluster.catalog.deleteQueue(BILLING);

    deliverCall(transfers.get(0));

    assertThat(commit.getFinalResponse().hasCommit()).isTrue();
    assertThat(cluster.subscribeWorker(Catalog.SYSTEM_DEAD_LETTER_QUEUE_ID, 1).drainMessages())
        .containsExactly(BODY);
  }

  private static int measureOutput(OutgoingMessage output) {
    return RecordView.measureContent(MessageView.copyOf(output), null);
  }
}
