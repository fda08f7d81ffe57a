package dev.tiller.queue;

import static dev.tiller.queue.TestCluster.BILLING;
import static dev.tiller.queue.TestCluster.DISPATCH;
import static dev.tiller.queue.TestCluster.TRACKING;
import static dev.tiller.queue.TestCluster.createMessage;
import static dev.tiller.queue.TestCluster.getFailureCode;
import static dev.tiller.queue.TestCluster.getRouteKey;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.packed.TransferHeader;
import dev.tiller.protocol.packed.TransferView;
import dev.tiller.protocol.wire.Commit;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.GetQueueStats;
import dev.tiller.protocol.wire.Grant;
import dev.tiller.protocol.wire.ShardAdminRequest;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.Call;
import dev.tiller.testsupport.RecordingCall;
import dev.tiller.testsupport.TestPrincipal;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PrepareRecoveryTest extends PreparedCommitFixture {
  private static final int COUNTS_TIMEOUT_MS = 3000;

  @Test
  void storedCommitIsFinishedWithoutARetry() {
    Commit.Builder commit = leaseMessage("k", OUTPUT, OUTPUT);
    prepareAndFailOver(commit, true);

    restoreDestination();

    assertThat(readState("k")).isEqualTo("s");
    assertThat(worker.commit(commit).getFinalResponse().getCommit().getDuplicate()).isTrue();
    assertThat(drainOutputs()).containsExactly(BODY, BODY);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retryWaitsForTheDecisionAndCommitsOnce(boolean stored) {
    Commit.Builder commit = leaseMessage("k", OUTPUT);
    prepareAndFailOver(commit, stored);
    RecordingCall retry = worker.commit(commit);
    assertThat(retry.isEnded()).isFalse();

    restoreDestination();

    assertThat(retry.getFinalResponse().getCommit().getDuplicate()).isEqualTo(stored);
    assertThat(readState("k")).isEqualTo("s");
    assertThat(drainOutputs()).containsExactly(BODY);
    assertThat(source.countRows(Tables.OUTBOX)).isZero();
  }

  @Test
  void countsWaitForTheDecisionOfAStoredCommit() {
    prepareAndFailOver(leaseMessage("k", OUTPUT), true);
    RecordingCall call = requestCounts();

    restoreDestination();

    assertThat(getLeasedCount(call)).isZero();
  }

  @Test
  void countsStayAvailableDuringAnOutageOfTheDestination() {
    prepareAndFailOver(leaseMessage("k", OUTPUT), false);
    RecordingCall call = requestCounts();

    cluster.loop.advanceMs(COUNTS_TIMEOUT_MS);

    assertThat(getLeasedCount(call)).isOne();
    assertThat(getLeasedCount(requestCounts())).isOne();
  }

  @Test
  void storedCommitCountsAsALeaseUntilItsDestinationAnswers() {
    prepareAndFailOver(leaseMessage("k", OUTPUT), true);

    cluster.loop.advanceMs(COUNTS_TIMEOUT_MS);
    assertThat(getLeasedCount(requestCounts())).isEqualTo(1);

    restoreDestination();
    assertThat(getLeasedCount(requestCounts())).isZero();
  }

  @Test
  void retryOfADroppedCommitMayBePreparedForAnotherShard() {
    Commit.Builder commit = leaseMessage("k", OUTPUT);
    prepareAndFailOver(commit, false);
    worker.commit(commit.setOutputs(0, createMessage(TRACKING, "t", BODY)));

    restoreDestination();

    assertThat(drainOutputs()).isEmpty();
    assertThat(cluster.subscribeWorker(TRACKING, 1).drainMessages()).containsExactly("small", BODY);
  }

  @Test
  void retryOfAStoredCommitIsNotRefusedForItsDeletedOutputQueue() {
    Commit.Builder commit = leaseMessage("k", OUTPUT);
    prepareAndFailOver(commit, true);
    cluster.catalog.deleteQueue(BILLING);
    RecordingCall retry = worker.commit(commit);

    restoreDestination();

    assertThat(retry.getFinalResponse().getCommit().getDuplicate()).isTrue();
  }

  @Test
  void droppedTransferIsRefusedAboveAndBelowTheWatermark() {
    Call transfer = prepareAndFailOver(leaseMessage("k1", OUTPUT), false);
    restoreDestination();
    cluster.failOver(BILLING);
    assertThat(getFailureCode(deliverCopy(transfer))).isEqualTo(FailureCode.FENCED_EPOCH);

    forwardSend("later");

    assertThat(getFailureCode(deliverCopy(transfer))).isEqualTo(FailureCode.FENCED_EPOCH);
    assertThat(drainOutputs()).containsExactly("later");
  }

  @Test
  void queryOfADeposedLeaderIsRefused() {
    prepareAndFailOver(leaseMessage("k", OUTPUT), false);
    Call query = captureQuery();
    destination.setReachable(true);
    cluster.failOver(DISPATCH);
    cluster.loop.advanceMs(RETRY_TIME_MS);

    assertThat(getFailureCode(deliverCopy(query))).isEqualTo(FailureCode.FENCED_EPOCH);
  }

  @Test
  void queryIsAnsweredOnlyAfterItsFenceHasCommitted() {
    prepareAndFailOver(leaseMessage("k", OUTPUT), false);
    Call query = captureQuery();
    destination.store.setCommitsPaused(true);

    assertThat(deliverCopy(query).isEnded()).isFalse();
  }

  @Test
  void queryIsSentOnlyAfterItsEpochHasCommitted() {
    prepareAndFailOver(leaseMessage("k", OUTPUT), false);
    source.failOver();
    source.store.setCommitsPaused(true);
    List<Call> queries = captureTransfers();

    cluster.loop.advanceMs(RETRY_TIME_MS);

    assertThat(queries).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void streamIsBlockedUntilTheDropHasCommitted(boolean rerouted) {
    captureTransfers();
    worker.commit(leaseMessage("k", OUTPUT));
    forwardSend("later");
    destination.setReachable(false);
    cluster.failOver(DISPATCH);
    source.store.setCommitsPaused(true);
    if (rerouted) {
      cluster.splitShard(OUTPUT.getRouteKey());
    }
    restoreDestination();
    assertThat(cluster.metrics.droppedPrepares.count()).isEqualTo(1);
    assertThat(cluster.findShard(OUTPUT.getRouteKey()).countRows(Tables.MESSAGE)).isZero();

    cluster.failOver(DISPATCH);
    cluster.loop.advanceMs(RETRY_TIME_MS);

    assertThat(readState("k")).isEmpty();
    assertThat(drainOutputs()).containsExactly("later");
  }

  @Test
  void transferAfterADroppedPositionDoesNotNameIt() {
    prepareAndFailOver(leaseMessage("k", OUTPUT), false);
    forwardSend("later");
    Call query = captureQuery();
    List<Call> transfers = captureTransfers();

    deliverCall(query);

    assertThat(getHeader(transfers.get(0)).afterPosition()).isZero();
  }

  @Test
  void queryForTheOtherHalfOfASplitIsRefused() {
    prepareAndFailOver(leaseMessage("k", OUTPUT), false);
    Call query = captureQuery();

    cluster.splitShard(OUTPUT.getRouteKey());

    assertThat(getFailureCode(deliverCopy(query))).isEqualTo(FailureCode.WRONG_SHARD);
  }

  @Test
  void everyPartOfASplitDestinationInheritsTheFence() {
    Call transfer = prepareAndFailOver(leaseMessage("k", OUTPUT), false);
    restoreDestination();
    long routeKey = OUTPUT.getRouteKey();
    cluster.splitShard(routeKey, routeKey + 1);

    TransferHeader header =
        new TransferHeader(
            source.range.start(),
            getHeader(transfer).sourceEpoch(),
            routeKey + 1,
            0,
            0,
            false,
            getHeader(transfer).issuer());
    TransferView request = new TransferView(header, ((TransferView) transfer.getBody()).records());

    assertThat(getFailureCode(cluster.submitRequest(routeKey, request, TestPrincipal.BROKER)))
        .isEqualTo(FailureCode.FENCED_EPOCH);
  }

  @Test
  void everyPartOfASplitSourceContinuesTheEpoch() {
    prepareAndFailOver(leaseMessage("k", OUTPUT), true);
    long fencedEpoch =
        captureQuery().getRequest().getTransfer().getQueryWatermark().getSourceEpoch();
    destination.setReachable(true);
    cluster.failOver(BILLING);
    cluster.loop.advanceMs(RETRY_TIME_MS);
    long splitKey = Math.max(getRouteKey(DISPATCH, "x"), getRouteKey(DISPATCH, "y"));
    assertThat(cluster.splitShard(splitKey)).isTrue();
    cluster.loop.advanceMs(RETRY_TIME_MS);
    worker.reconnect();
    List<Call> transfers = captureTransfers();

    worker.commit(leaseMessage("x", OUTPUT));
    worker.commit(leaseMessage("y", OUTPUT));
    cluster.loop.advanceMs(RETRY_TIME_MS);

    assertThat(transfers)
        .extracting(call -> getHeader(call).sourceEpoch())
        .containsExactly(fencedEpoch + 1, fencedEpoch + 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leaseExpiresOnlyAfterADropAndDelaysNoOtherExpiry(boolean stored) {
    Commit.Builder commit = leaseMessage("k", OUTPUT);
    leaseMessage("abandoned");
    prepareAndFailOver(commit, stored);
    RecordingCall retry = worker.commit(commit);

    cluster.loop.advanceMs(2 * TestCatalog.LEASE_MS);
    assertThat(getFailureCode(retry)).isEqualTo(FailureCode.OUTCOME_UNKNOWN);
    assertThat(cluster.metrics.expiredLeases.count()).isEqualTo(1);
    restoreDestination();

    assertThat(cluster.metrics.expiredLeases.count()).isEqualTo(stored ? 1 : 2);
    assertThat(worker.commit(commit).getFinalResponse().hasCommit()).isEqualTo(stored);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leaseThatItsWorkerNoLongerHoldsIsRevokedOnlyAfterADrop(boolean stored) {
    prepareAndFailOver(leaseMessage("k", OUTPUT), stored);
    worker.reconnect();
    assertThat(worker.takeGrants()).isEmpty();

    restoreDestination();

    assertThat(worker.takeGrants()).hasSize(stored ? 0 : 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletedQueueIsCleanedAfterTheDecision(boolean stored) {
    Commit.Builder commit = leaseMessage("k", OUTPUT);
    prepareAndFailOver(commit, stored);
    cluster.catalog.deleteQueue(DISPATCH);
    worker.renew(Grant.newBuilder().setLease(commit.getLease()).build());
    cluster.loop.advanceMs(2 * RETRY_TIME_MS);

    restoreDestination();

    assertThat(worker.commit(commit).getFinalResponse().hasCommit()).isEqualTo(stored);
    assertThat(source.countRows(Tables.KEY) + source.countRows(Tables.STATE)).isZero();
  }

  /** Leaves a new leader that cannot reach the destination, and returns the old one's transfer. */
  private Call prepareAndFailOver(Commit.Builder commit, boolean stored) {
    List<Call> transfers = captureTransfers();
    worker.commit(commit);
    if (stored) {
      deliverCopy(transfers.get(0));
    }
    destination.setReachable(false);
    cluster.failOver(DISPATCH);
    return transfers.get(0);
  }

  private RecordingCall requestCounts() {
    return submitAdminRequest(
        ShardAdminRequest.newBuilder()
            .setGetQueueStats(GetQueueStats.newBuilder().addQueueIds(DISPATCH)));
  }

  private static long getLeasedCount(RecordingCall call) {
    return call.getFinalResponse().getShardAdmin().getQueueStats(0).getLeasedCount();
  }

  private Call captureQuery() {
    List<Call> calls = captureTransfers();
    cluster.loop.advanceMs(RETRY_TIME_MS);
    assertThat(calls).hasSize(1);
    assertThat(calls.get(0).getRequest().getTransfer().hasQueryWatermark()).isTrue();
    return calls.get(0);
  }

  /** Adds an ordinary outbox record for the key of {@link #OUTPUT}. */
  private void forwardSend(String body) {
    cluster.openProducer(DISPATCH).send(1, createMessage(BILLING, "b", body));
    cluster.loop.advanceMs(RETRY_TIME_MS);
  }
}
