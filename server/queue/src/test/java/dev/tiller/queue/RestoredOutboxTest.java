package dev.tiller.queue;

import static com.google.common.base.Preconditions.checkState;
import static dev.tiller.queue.TestCluster.BILLING;
import static dev.tiller.queue.TestCluster.DISPATCH;
import static dev.tiller.queue.TestCluster.createMessage;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.protocol.packed.TransferView;
import dev.tiller.protocol.wire.Commit;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.OutgoingMessage;
import dev.tiller.protocol.wire.Response;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.Call;
import dev.tiller.shard.DiskReserve;
import dev.tiller.shard.RowKey;
import dev.tiller.testsupport.RecordingCall;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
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
  void restoredPrepareTakesEffectOnceIfALostLeaderWroteTheWatermark() {
    assertThat(restoreAfterLaterLeaders(BODY, 1)).isEqualTo(List.of());
  }

  @Test
  void earlierWatermarkOfAPrepareSurvivesAFailoverOfTheDestination() {
    List<String> outputs =
        restoreAfterLaterLeaders(
            BODY,
            16,
            billingWorker -> {
              cluster.failOver(BILLING);
              billingWorker.reconnect();
            });

    assertThat(outputs).isEmpty();
  }

  /** After the first restore, the copy's earlier record lowers the watermark below the prepare. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void storedPrepareTakesEffectOnceAfterRepeatedRestores(int restoreCount) {
    Commit.Builder earlierCommit = leaseMessage("earlier", createMessage(BILLING, "b", "earlier"));
    Commit.Builder commit = leaseMessage("k", OUTPUT);
    List<Call> transfers = captureTransfers();
    worker.commit(earlierCommit);
    worker.commit(commit);
    Map<RowKey, ByteString> copy = Map.copyOf(source.rows);
    List.copyOf(transfers).forEach(this::deliverCall);
    transferRecordOfNextLeader();

    for (int index = 0; index < restoreCount; index++) {
      restoreAndRetry(copy, commit);
    }

    assertThat(drainOutputs()).isEqualTo(List.of("earlier", BODY, "lost"));
  }

  @Test
  void fallbackThatALostLeaderTransferredTakesEffectOnce() {
    assertThat(restoreAfterTransferredFallback(() -> {})).isEqualTo(List.of(BODY, BODY, "lost"));
  }

  @Test
  @ExpectedToFail(
      value = "A later record also raises the earlier watermark past a dropped prepare",
      withExceptions = AssertionFailedError.class)
  void fallbackThatALostLeaderTransferredWithALaterRecordTakesEffectOnce() {
    Commit.Builder laterCommit = leaseMessage("later", createMessage(BILLING, "b", "later"));

    assertThat(restoreAfterTransferredFallback(() -> worker.commit(laterCommit)))
        .isEqualTo(List.of(BODY, BODY, "later", "lost"));
  }

  /**
   * Copies the source during a prepare with two outputs, lets the next leader transfer its
   * fallback, and restores the copy. Returns all outputs.
   */
  private List<String> restoreAfterTransferredFallback(Runnable beforeFailover) {
    Commit.Builder commit = leaseMessage("k", OUTPUT, OUTPUT);
    captureTransfers();
    worker.commit(commit);
    Map<RowKey, ByteString> copy = Map.copyOf(source.rows);
    checkState(source.countRows(Tables.OUTBOX) == 1, "the commit was not prepared");
    cluster.loop.advanceMs(4 * RETRY_TIME_MS);
    checkState(source.countRows(Tables.OUTBOX) == 2, "the prepare did not fall back");
    beforeFailover.run();
    transferRecordOfNextLeader();

    restoreAndRetry(copy, commit);
    return drainOutputs();
  }

  private void transferRecordOfNextLeader() {
    destination.setReachable(true);
    cluster.failOver(DISPATCH);
    cluster.loop.advanceMs(RETRY_TIME_MS);
    worker.commit(leaseInput(DISPATCH, "lost", createMessage(BILLING, "b", "lost")));
    cluster.loop.advanceMs(RETRY_TIME_MS);
  }

  private void restoreAndRetry(Map<RowKey, ByteString> copy, Commit.Builder commit) {
    source.restoreRows(copy);
    RecordingCall retry = worker.commit(commit);
    cluster.loop.advanceMs(4 * RETRY_TIME_MS);
    checkState(retry.getFinalResponse().hasCommit(), "the retry got %s", retry.getFinalResponse());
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
  void denialBelowTheWatermarkSurvivesAnyDenialsAboveIt() {
    assertDroppedPrepareKeepsOutput(() -> dropPreparesOfLaterLeaders(40));
  }

  @Test
  void denialAboveTheWatermarkSurvivesUpToTheLimit() {
    assertThat(restoreAfterDenialsAboveTheWatermark(16, () -> {}))
        .isEqualTo(List.of("later", BODY));
  }

  @Test
  @ExpectedToFail(
      value = "A destination keeps only 16 denied ranges above its watermark",
      withExceptions = AssertionFailedError.class)
  void denialAboveTheWatermarkSurvivesBeyondTheLimit() {
    assertThat(restoreAfterDenialsAboveTheWatermark(17, () -> {}))
        .isEqualTo(List.of("later", BODY));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void earlierWatermarkDoesNotCoverADroppedPrepareWhoseDenialIsMissing(boolean issuerTransfers) {
    if (issuerTransfers) {
      worker.commit(leaseMessage("first", createMessage(BILLING, "b", "first")));
    }
    List<String> outputs =
        restoreAfterDenialsAboveTheWatermark(
            17,
            () -> {
              worker.commit(leaseInput(DISPATCH, "lost", createMessage(BILLING, "b", "lost")));
              cluster.loop.advanceMs(RETRY_TIME_MS);
            });

    assertThat(outputs).containsOnlyOnce("later", "lost", BODY);
  }

  /**
   * Withholds the record after a dropped prepare until {@code leaderCount} further leaders have
   * each lost a prepare, then restores the source and retries the first commit. Returns all
   * outputs.
   */
  private List<String> restoreAfterDenialsAboveTheWatermark(
      int leaderCount, Runnable beforeRestore) {
    Commit.Builder commit = leaseMessage("k", OUTPUT);
    Commit.Builder laterCommit = leaseMessage("later", createMessage(BILLING, "b", "later"));
    deliverOnlyQueries();
    worker.commit(commit);
    worker.commit(laterCommit);
    Map<RowKey, ByteString> copy = Map.copyOf(source.rows);
    cluster.failOver(DISPATCH);
    cluster.loop.advanceMs(RETRY_TIME_MS);
    dropPreparesOfLaterLeaders(leaderCount);
    beforeRestore.run();

    source.restoreRows(copy);
    worker.commit(commit);
    cluster.loop.advanceMs(4 * RETRY_TIME_MS);
    return drainOutputs();
  }

  private void dropPreparesOfLaterLeaders(int leaderCount) {
    deliverOnlyQueries();
    for (int index = 0; index < leaderCount; index++) {
      worker.commit(leaseInput(DISPATCH, "dropped" + index, OTHER_OUTPUT));
      if (index == leaderCount - 1) {
        destination.setReachable(true);
      }
      source.failOver();
      cluster.loop.advanceMs(RETRY_TIME_MS);
      checkState(
          cluster.metrics.droppedPrepares.count() == index + 2,
          "prepare %s was not dropped",
          index);
    }
  }

  private void deliverOnlyQueries() {
    destination.transferInterceptor =
        call -> {
          if (!(call.getBody() instanceof TransferView)) {
            destination.service.onCall(call);
          }
        };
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

  @Test
  void restoredPrepareKeepsTheOutputForTheOtherPartOfASplit() {
    Commit.Builder commit = leaseMessage("k", OUTPUT, OTHER_OUTPUT);
    captureTransfers();
    worker.commit(commit);
    Map<RowKey, ByteString> copy = Map.copyOf(source.rows);
    assertThat(cluster.splitShard(SPLIT_KEY)).isTrue();
    TestShard firstPart = cluster.findShard(OUTPUT.getRouteKey());
    TestShard secondPart = cluster.findShard(OTHER_OUTPUT.getRouteKey());
    firstPart.setReachable(true);
    secondPart.setReachable(false);
    cluster.loop.advanceMs(2 * RETRY_TIME_MS);
    checkState(firstPart.countRows(Tables.MESSAGE) == 1, "the first output is not stored");
    checkState(secondPart.countRows(Tables.MESSAGE) == 0, "the second output is stored");

    source.restoreRows(copy);
    secondPart.setReachable(true);
    RecordingCall retry = worker.commit(commit);
    cluster.loop.advanceMs(4 * RETRY_TIME_MS);

    assertThat(retry.getFinalResponse()).matches(Response::hasCommit);
    assertThat(drainOutputs()).containsExactlyInAnyOrder(BODY, BODY + "2");
  }

  /** A later record of the copy raises the watermark past the prepare before a second restore. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoredPrepareKeepsTheOutputsOfItsSecondTransfer(boolean restoredTwice) {
    OutgoingMessage[] outputs =
        IntStream.range(0, 30)
            .mapToObj(index -> createMessage(BILLING, "o", index + " ".repeat(4000)))
            .toArray(OutgoingMessage[]::new);
    Commit.Builder commit = leaseMessage("divided", outputs);
    Commit.Builder laterCommit = leaseMessage("later", createMessage(BILLING, "later", "later"));
    List<Call> transfers = captureTransfers();
    worker.commit(commit);
    worker.commit(laterCommit);
    assertThat(source.countRows(Tables.OUTBOX)).as("a prepare and a record").isEqualTo(2);
    Map<RowKey, ByteString> copy = Map.copyOf(source.rows);
    source.store.setDiskReserve(DiskReserve.EXHAUSTED);
    destination.transferInterceptor =
        call -> {
          destination.service.onCall(call);
          destination.setReachable(false);
        };
    transfers.get(0).fail(FailureCode.UNAVAILABLE, "lost");
    cluster.loop.advanceMs(RETRY_TIME_MS);
    assertThat(destination.countRows(Tables.MESSAGE)).isPositive().isLessThan(outputs.length);

    source.restoreRows(copy);
    restoreDestination();
    if (restoredTwice) {
      source.restoreRows(copy);
    }
    RecordingCall retry = worker.commit(commit);
    cluster.loop.advanceMs(4 * RETRY_TIME_MS);

    assertThat(retry.getFinalResponse()).matches(Response::hasCommit);
    assertThat(drainOutputs().stream().map(String::strip))
        .containsSubsequence(IntStream.range(0, outputs.length).mapToObj(String::valueOf).toList());
  }

  /** The watermark of another history is above the prepare, so the drop leaves no denial. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void prepareThatWasDroppedAfterARestoreKeepsItsOutputAfterAnother(boolean nextLeaderTransfers) {
    Commit.Builder commit = leaseMessage("k", OUTPUT);
    Commit.Builder laterCommit = leaseMessage("later", createMessage(BILLING, "b", "later"));
    Map<RowKey, ByteString> olderCopy = Map.copyOf(source.rows);
    captureTransfers();
    worker.commit(commit);
    worker.commit(laterCommit);
    Map<RowKey, ByteString> copy = Map.copyOf(source.rows);
    source.restoreRows(olderCopy);
    transferRecordOfNextLeader();
    source.restoreRows(copy);
    cluster.loop.advanceMs(4 * RETRY_TIME_MS);
    assertThat(cluster.metrics.droppedPrepares.count()).isEqualTo(1);
    if (nextLeaderTransfers) {
      transferRecordOfNextLeader();
    }

    restoreAndRetry(copy, commit);

    assertThat(drainOutputs()).containsOnlyOnce("later", BODY);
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
    return restoreAfterLaterLeaders(body, leaderCount, billingWorker -> {});
  }

  private List<String> restoreAfterLaterLeaders(
      String body, int leaderCount, Consumer<TestWorker> beforeRestore) {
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
    beforeRestore.accept(billingWorker);

    source.restoreRows(copy);
    RecordingCall retry = worker.commit(commit);
    cluster.loop.advanceMs(4 * RETRY_TIME_MS);
    assertThat(retry.getFinalResponse()).matches(Response::hasCommit);
    return billingWorker.drainMessages();
  }
}
