package dev.tiller.queue;

import static dev.tiller.queue.TestCluster.BILLING;
import static dev.tiller.queue.TestCluster.DISPATCH;
import static dev.tiller.queue.TestCluster.createMessage;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.protocol.wire.Commit;
import dev.tiller.protocol.wire.Response;
import dev.tiller.shard.Call;
import dev.tiller.shard.RowKey;
import dev.tiller.testsupport.RecordingCall;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** A source is restored to a copy with outbox rows that its lost leaders have processed. */
class RestoredOutboxTest extends PreparedCommitFixture {

  @Test
  void restoredOutboxRecordArrivesOnceAfterAsManyLeadersAsTheLimit() {
    assertThat(restoreAfterLaterLeaders("output", 16)).isEqualTo(List.of());
  }

  @Test
  @ExpectedToFail(
      value = "A destination keeps the watermarks of only 16 earlier leaders",
      withExceptions = AssertionFailedError.class)
  void restoredOutboxRecordArrivesOnceAfterMoreLeadersThanTheLimit() {
    assertThat(restoreAfterLaterLeaders("output", 17)).isEqualTo(List.of());
  }

  @Test
  void restoredPrepareTakesEffectOnceIfItsIssuerWroteTheWatermark() {
    assertThat(restoreAfterLaterLeaders(BODY, 0)).isEqualTo(List.of());
  }

  @Test
  @ExpectedToFail(
      value = "The watermark's issuer is unknown, so the stored prepare is dropped",
      withExceptions = AssertionFailedError.class)
  void restoredPrepareTakesEffectOnceIfALostLeaderWroteTheWatermark() {
    assertThat(restoreAfterLaterLeaders(BODY, 1)).isEqualTo(List.of());
  }

  @Test
  void restoredPrepareThatALostLeaderDroppedKeepsItsOutput() {
    assertDroppedPrepareKeepsOutput(() -> {});
  }

  @Test
  void deniedPrepareSurvivesAFailoverOfTheDestination() {
    assertDroppedPrepareKeepsOutput(() -> cluster.failOver(BILLING));
  }

  @Test
  void deniedPrepareSurvivesASplitOfTheDestination() {
    assertDroppedPrepareKeepsOutput(
        () -> assertThat(cluster.splitShard(OUTPUT.getRouteKey())).isTrue());
  }

  @Test
  void storedPrepareIsNotDeniedWithALaterOneOfItsIssuer() {
    Commit.Builder storedCommit = leaseMessage("stored", OTHER_OUTPUT);
    Commit.Builder droppedCommit = leaseMessage("dropped", OUTPUT);
    List<Call> transfers = captureTransfers();
    worker.commit(storedCommit);
    worker.commit(droppedCommit);
    deliverCopy(transfers.get(0));
    Map<RowKey, ByteString> copy = Map.copyOf(source.rows);
    destination.setReachable(true);
    cluster.failOver(DISPATCH);
    cluster.loop.advanceMs(RETRY_TIME_MS);
    assertThat(cluster.metrics.droppedPrepares.count()).isEqualTo(1);

    source.restoreRows(copy);
    worker.commit(storedCommit);
    worker.commit(droppedCommit);
    cluster.loop.advanceMs(4 * RETRY_TIME_MS);

    assertThat(drainOutputs()).containsExactlyInAnyOrder(BODY, BODY + "2");
  }

  @Test
  void denialDoesNotApplyToAPositionThatIsAssignedAgain() {
    Commit.Builder commit = leaseMessage("k", OUTPUT);
    Map<RowKey, ByteString> copy = Map.copyOf(source.rows);
    captureTransfers();
    worker.commit(commit);
    destination.setReachable(true);
    cluster.failOver(DISPATCH);
    cluster.loop.advanceMs(RETRY_TIME_MS);
    assertThat(cluster.metrics.droppedPrepares.count()).isEqualTo(1);

    source.restoreRows(copy);
    cluster.loop.advanceMs(RETRY_TIME_MS);
    List<Call> transfers = captureTransfers();
    worker.commit(commit);
    deliverCopy(transfers.get(0));
    destination.setReachable(true);
    cluster.failOver(DISPATCH);
    cluster.loop.advanceMs(RETRY_TIME_MS);

    assertThat(cluster.metrics.recoveredPrepares.count()).isEqualTo(1);
    assertThat(worker.commit(commit).getFinalResponse().getCommit().getDuplicate()).isTrue();
    assertThat(drainOutputs()).containsExactly(BODY);
  }

  /** Drops a prepare, runs {@code beforeRestore}, restores the source and retries the commit. */
  private void assertDroppedPrepareKeepsOutput(Runnable beforeRestore) {
    Commit.Builder commit = leaseMessage("k", OUTPUT);
    Commit.Builder laterCommit = leaseMessage("later", createMessage(BILLING, "b", "later"));
    captureTransfers();
    worker.commit(commit);
    worker.commit(laterCommit);
    Map<RowKey, ByteString> copy = Map.copyOf(source.rows);
    destination.setReachable(true);
    cluster.failOver(DISPATCH);
    cluster.loop.advanceMs(4 * RETRY_TIME_MS);
    TestWorker billingWorker = cluster.subscribeWorker(BILLING, 1);
    assertThat(billingWorker.drainMessages()).hasSize(1).contains("later");
    beforeRestore.run();
    billingWorker.reconnect();

    source.restoreRows(copy);
    RecordingCall retry = worker.commit(commit);
    cluster.loop.advanceMs(4 * RETRY_TIME_MS);

    assertThat(retry.getFinalResponse()).matches(Response::hasCommit);
    assertThat(billingWorker.drainMessages()).isEqualTo(List.of(BODY));
  }

  /**
   * Copies the source during a commit of {@code body}, and restores it after {@code leaderCount}
   * later leaders have each transferred a record. Returns the outputs that arrive after the
   * restore.
   */
  private List<String> restoreAfterLaterLeaders(String body, int leaderCount) {
    Commit.Builder commit = leaseMessage("copied", createMessage(BILLING, "b", body));
    List<Call> transfers = captureTransfers();
    worker.commit(commit);
    Map<RowKey, ByteString> copy = Map.copyOf(source.rows);
    List.copyOf(transfers).forEach(this::deliverCall);
    restoreDestination();
    for (int index = 0; index < leaderCount; index++) {
      cluster.failOver(DISPATCH);
      worker.reconnect();
      worker.commit(leaseMessage("lost", createMessage(BILLING, "b", "lost")));
      cluster.loop.advanceMs(RETRY_TIME_MS);
    }
    TestWorker billingWorker = cluster.subscribeWorker(BILLING, 1);
    assertThat(billingWorker.drainMessages()).hasSize(leaderCount + 1).contains(body);

    source.restoreRows(copy);
    RecordingCall retry = worker.commit(commit);
    cluster.loop.advanceMs(4 * RETRY_TIME_MS);
    assertThat(retry.getFinalResponse()).matches(Response::hasCommit);
    return billingWorker.drainMessages();
  }
}
