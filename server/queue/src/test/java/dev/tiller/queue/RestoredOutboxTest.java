package dev.tiller.queue;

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
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A source is restored to a copy with a prepared commit that its lost leaders have processed. It
 * either completes the commit, or stops without confirming it or storing an output again.
 */
class RestoredOutboxTest extends PreparedCommitFixture {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void storedPrepareIsNotRepeatedByAnyNumberOfRestores(int restoreCount) {
    Commit.Builder earlierCommit = leaseMessage("earlier", createMessage(BILLING, "b", "earlier"));
    Commit.Builder commit = leaseMessage("k", OUTPUT);
    List<Call> transfers = captureTransfers();
    worker.commit(earlierCommit);
    worker.commit(commit);
    Map<RowKey, ByteString> copy = Map.copyOf(source.rows);
    List.copyOf(transfers).forEach(this::deliverCall);
    transferRecordOfNextLeader();

    for (int index = 0; index < restoreCount; index++) {
      assertStopped(restoreAndRetry(copy, commit));
      destination.failOver();
    }

    assertThat(drainOutputs()).containsExactly("earlier", BODY, "lost");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fallbackThatALostLeaderTransferredIsNotRepeated(boolean hasLaterRecord) {
    Commit.Builder laterCommit = leaseMessage("later", createMessage(BILLING, "b", "later"));
    Commit.Builder commit = leaseMessage("k", OUTPUT, OUTPUT);
    captureTransfers();
    worker.commit(commit);
    Map<RowKey, ByteString> copy = Map.copyOf(source.rows);
    assertThat(source.countRows(Tables.OUTBOX)).as("a prepare").isEqualTo(1);
    cluster.loop.advanceMs(4 * RETRY_TIME_MS);
    assertThat(source.countRows(Tables.OUTBOX)).as("its fallback").isEqualTo(2);
    if (hasLaterRecord) {
      worker.commit(laterCommit);
    }
    transferRecordOfNextLeader();

    assertStopped(restoreAndRetry(copy, commit));

    assertThat(drainOutputs())
        .isEqualTo(
            hasLaterRecord ? List.of(BODY, BODY, "later", "lost") : List.of(BODY, BODY, "lost"));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 16, 17, 40})
  void droppedPrepareStopsTheShardAfterAnyNumberOfLaterDrops(int leaderCount) {
    Commit.Builder commit = leaseMessage("k", OUTPUT);
    Commit.Builder laterCommit = leaseMessage("later", createMessage(BILLING, "b", "later"));
    deliverOnlyQueries();
    worker.commit(commit);
    worker.commit(laterCommit);
    Map<RowKey, ByteString> copy = Map.copyOf(source.rows);
    cluster.failOver(DISPATCH);
    cluster.loop.advanceMs(RETRY_TIME_MS);
    for (int index = 0; index < leaderCount; index++) {
      worker.commit(leaseInput(DISPATCH, "dropped" + index, OTHER_OUTPUT));
      if (index == leaderCount - 1) {
        destination.setReachable(true);
      }
      source.failOver();
      cluster.loop.advanceMs(RETRY_TIME_MS);
    }
    assertThat(cluster.metrics.droppedPrepares.count()).isEqualTo(leaderCount + 1);

    assertStopped(restoreAndRetry(copy, commit));

    assertThat(drainOutputs()).containsExactly("later");
  }

  @Test
  void storedPrepareIsNotRepeatedBesideADroppedOneOfItsIssuer() {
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
    RecordingCall storedRetry = worker.commit(storedCommit);
    RecordingCall droppedRetry = worker.commit(droppedCommit);
    cluster.loop.advanceMs(4 * RETRY_TIME_MS);

    assertStopped(storedRetry);
    assertStopped(droppedRetry);
    assertThat(drainOutputs()).containsExactly(BODY + "2");
  }

  @Test
  void prepareAtThePositionOfADroppedOneTakesEffectOnce() {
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
    assertThat(firstPart.countRows(Tables.MESSAGE)).isEqualTo(1);
    assertThat(secondPart.countRows(Tables.MESSAGE)).isZero();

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
  void prepareIsNotConfirmedWithoutTheOutputsOfItsSecondTransfer(boolean restoredTwice) {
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
      assertStopped(restoreAndRetry(copy, commit));
      return;
    }
    RecordingCall retry = worker.commit(commit);
    cluster.loop.advanceMs(4 * RETRY_TIME_MS);
    assertThat(retry.getFinalResponse()).matches(Response::hasCommit);
    assertThat(drainOutputs().stream().map(String::strip))
        .containsSubsequence(IntStream.range(0, outputs.length).mapToObj(String::valueOf).toList());
  }

  @Test
  void prepareBelowTheWatermarkOfAnotherRestoredCopyStopsTheShard() {
    Commit.Builder commit = leaseMessage("k", OUTPUT);
    Commit.Builder laterCommit = leaseMessage("later", createMessage(BILLING, "b", "later"));
    Map<RowKey, ByteString> olderCopy = Map.copyOf(source.rows);
    captureTransfers();
    worker.commit(commit);
    worker.commit(laterCommit);
    Map<RowKey, ByteString> copy = Map.copyOf(source.rows);
    source.restoreRows(olderCopy);
    transferRecordOfNextLeader();

    assertStopped(restoreAndRetry(copy, commit));

    assertThat(drainOutputs()).containsExactly("lost");
  }

  @Test
  void newOutputThatEqualsALostOneIsNotTakenForItsDuplicate() {
    OutgoingMessage output = createMessage(BILLING, "b", "output");
    Map<RowKey, ByteString> copy = Map.copyOf(source.rows);
    worker.commit(leaseMessage("k", output));
    source.restoreRows(copy);
    worker.reconnect();

    RecordingCall commit = worker.commit(leaseMessage("k", output));
    cluster.loop.advanceMs(4 * RETRY_TIME_MS);

    assertStopped(commit);
  }

  private void transferRecordOfNextLeader() {
    destination.setReachable(true);
    cluster.failOver(DISPATCH);
    cluster.loop.advanceMs(RETRY_TIME_MS);
    worker.commit(leaseInput(DISPATCH, "lost", createMessage(BILLING, "b", "lost")));
    cluster.loop.advanceMs(RETRY_TIME_MS);
  }

  private void deliverOnlyQueries() {
    destination.transferInterceptor =
        call -> {
          if (!(call.getBody() instanceof TransferView)) {
            destination.service.onCall(call);
          }
        };
  }

  private RecordingCall restoreAndRetry(Map<RowKey, ByteString> copy, Commit.Builder commit) {
    source.restoreRows(copy);
    RecordingCall retry = worker.commit(commit);
    cluster.loop.advanceMs(4 * RETRY_TIME_MS);
    return retry;
  }

  private void assertStopped(RecordingCall retry) {
    assertThat(source.service.isRolledBack()).isTrue();
    assertThat(retry.getResponses()).allMatch(response -> ((Response) response).hasFailure());
  }
}
