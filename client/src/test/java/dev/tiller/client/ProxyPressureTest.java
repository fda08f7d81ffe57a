package dev.tiller.client;

import static dev.tiller.client.ScriptedCluster.QUEUE_A;
import static dev.tiller.client.ScriptedCluster.QUEUE_C;
import static dev.tiller.client.proxy.spi.ResponseBudget.UNRESERVED_WAIT_MS;
import static dev.tiller.protocol.packed.RequestType.COMMIT;
import static dev.tiller.protocol.wire.Request.BodyCase.LOOKUP_QUEUE;
import static dev.tiller.protocol.wire.Request.BodyCase.RENEW;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.internal.lease.LeaseReference;
import dev.tiller.client.proxy.ClientGroup;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.shard.Call;
import dev.tiller.testsupport.PackedForms;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** Which operations may wait while a proxy's memory is under pressure. A renewal is a probe. */
class ProxyPressureTest {
  private static final long ROUND_TRIP_MS = 600;

  private final ScriptedCluster cluster = new ScriptedCluster();
  private final PressuredBudget budget = new PressuredBudget();

  @Test
  void commitsShareOneProbeAndKeepTheirOrder() {
    startCommit(QUEUE_A, 0);
    startCommit(QUEUE_A, 1);
    assertThat(cluster.takeCalls(COMMIT)).isEmpty();

    answerProbe(cluster.takeCall(RENEW));
    startCommit(QUEUE_A, 2);

    assertThat(cluster.takeCalls(COMMIT))
        .map(call -> PackedForms.unpackCommit(call).getFirstIndex())
        .containsExactly(0, 1, 2);
    assertThat(budget.acquiredSets).isEmpty();
  }

  @Test
  void silentShardFailsOnlyItsOwnLeasesAndOutputs() {
    var silentSource = startCommit(QUEUE_C, 0, "b");
    var silentDestination = startCommit(QUEUE_A, 0, "b", "c");
    answerProbe(cluster.takeCallsByShard(RENEW).get(1));
    cluster.loop.advanceMs(UNRESERVED_WAIT_MS);

    assertThat(cluster.getErrorCode(silentSource)).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(cluster.getErrorCode(silentDestination)).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(cluster.takeCalls(COMMIT)).isEmpty();

    var healthy = startCommit(QUEUE_A, 0, "b");
    answerProbe(cluster.takeCall(RENEW));
    cluster.acceptCall(cluster.takeCall(COMMIT));
    assertThat(healthy).isCompleted();
    assertThat(budget.acquiredSets).isEmpty();
  }

  @Test
  void commitsFailAtOnceUntilTheShardAnswersAgain() {
    startCommit(QUEUE_A, 0);
    for (int round = 0; round < 10; round++) {
      cluster.loop.advanceMs(1000);
      assertThat(cluster.getErrorCode(startCommit(QUEUE_A, 0))).isEqualTo(ErrorCode.UNAVAILABLE);
    }

    cluster.takeCalls(RENEW).forEach(this::answerProbe);
    var committed = startCommit(QUEUE_A, 0);
    cluster.acceptCall(cluster.takeCall(COMMIT));

    assertThat(committed).isCompleted();
  }

  @Test
  void lookupAndProbeMayTakeTheMeasuredRoundTrip() {
    measureRoundTrip();

    assertThat(commitToDistantShard("b")).isCompleted();
  }

  @Test
  void distantSilentShardFailsAfterTheTimeoutAndOneRoundTrip() {
    measureRoundTrip();
    var committed = startCommit(QUEUE_A, 0);

    cluster.loop.advanceMs(UNRESERVED_WAIT_MS + ROUND_TRIP_MS - 1);
    assertThat(committed).isNotDone();
    cluster.loop.advanceMs(1);

    assertThat(cluster.getErrorCode(committed)).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  @ExpectedToFail(
      value =
          "Until its first slow response, a distant broker is indistinguishable from a silent one",
      withExceptions = AssertionFailedError.class)
  void firstCommitAfterTheRoundTripIncreasesIsNotRefused() {
    cluster.roundTripMs = ROUND_TRIP_MS;

    assertThat(cluster.getErrorCode(commitToDistantShard())).isNull();
  }

  @Test
  void unusedProbeIsNotRepeated() {
    startCommit(QUEUE_A, 0);
    cluster.loop.advanceMs(3L * ScriptedCluster.REQUEST_TIMEOUT_MS);

    assertThat(cluster.takeCalls(RENEW)).hasSize(1);
  }

  @Test
  void commitWithRetryMemoryIsSentToASilentShard() {
    budget.hasRetryMemory = true;
    var committed = startCommit(QUEUE_A, 0);
    cluster.takeCall(RENEW);
    cluster.loop.advanceMs(UNRESERVED_WAIT_MS);
    cluster.acceptCall(cluster.takeCall(COMMIT));

    assertThat(committed).isCompleted();
  }

  @Test
  void unansweredLookupDoesNotRetainItsFailedCommit() {
    cluster.manualLookups = true;
    var committed = startCommit(QUEUE_A, 0, "unknown");
    WeakReference<CompletableFuture<?>> reference =
        new WeakReference<>(startCommit(QUEUE_C, 0, "unknown"));
    cluster.takeCall(LOOKUP_QUEUE);
    cluster.loop.advanceMs(UNRESERVED_WAIT_MS);
    System.gc();

    assertThat(reference.get()).isNull();
    assertThat(cluster.getErrorCode(committed)).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(budget.acquiredSets).isEmpty();
  }

  @Test
  void unknownNameFailsAtOnceWhileAnEarlierLookupIsOverdue() {
    cluster.manualLookups = true;
    startCommit(QUEUE_A, 0, "unknown");
    cluster.loop.advanceMs(2 * UNRESERVED_WAIT_MS);
    assertThat(cluster.getErrorCode(startCommit(QUEUE_A, 0, "other")))
        .isEqualTo(ErrorCode.UNAVAILABLE);

    cluster.manualLookups = false;
    var known = startCommit(QUEUE_A, 0, "b");
    answerProbe(cluster.takeCall(RENEW));
    cluster.acceptCall(cluster.takeCall(COMMIT));
    assertThat(known).isCompleted();
  }

  @Test
  void commitsFailEarlyWith5000UnansweredLookups() {
    cluster.manualLookups = true;
    var commits =
        IntStream.range(0, 5000).mapToObj(index -> startCommit(index, 0, "q" + index)).toList();
    assertThat(cluster.takeCalls(LOOKUP_QUEUE)).hasSize(4096);
    cluster.loop.advanceMs(UNRESERVED_WAIT_MS);

    assertThat(commits).allMatch(commit -> cluster.getErrorCode(commit) == ErrorCode.UNAVAILABLE);
    assertThat(budget.acquiredSets).isEmpty();

    var known = startCommit(QUEUE_A, 0, "b");
    answerProbe(cluster.takeCall(RENEW));
    cluster.acceptCall(cluster.takeCall(COMMIT));
    assertThat(known).isCompleted();
  }

  /** Leaves a probe unanswered until the connection has been pinged, and lets it expire. */
  private void measureRoundTrip() {
    cluster.roundTripMs = ROUND_TRIP_MS;
    startCommit(QUEUE_C, 0);
    cluster.loop.advanceMs(3 * ROUND_TRIP_MS);
    answerProbe(cluster.takeCall(RENEW));
    cluster.loop.advanceMs(3 * ROUND_TRIP_MS);
  }

  private CompletableFuture<CommitReceipt> commitToDistantShard(String... queues) {
    var committed = startCommit(QUEUE_A, 0, queues);
    while (!committed.isDone()) {
      cluster.loop.advanceMs(ROUND_TRIP_MS);
      cluster.takeCalls(RENEW).forEach(this::answerProbe);
      cluster.takeCalls(COMMIT).forEach(cluster::acceptCall);
    }
    return committed;
  }

  private void answerProbe(Call probe) {
    cluster.refuseCall(probe, FailureCode.INVALID_REQUEST);
  }

  private CompletableFuture<CommitReceipt> startCommit(int queueId, int index, String... queues) {
    String lease =
        new LeaseReference(ScriptedCluster.createGrant(queueId, 5, "x", "y", "z").getLease(), index)
            .encodeText();
    List<Message> outputs =
        Stream.of(queues).map(queue -> Message.of(queue, "k", new byte[1])).toList();
    return ClientGroup.startWithBudget(
        budget, () -> cluster.client.getLowLevelClient().commit(lease, StateChange.KEEP, outputs));
  }

  private static final class PressuredBudget extends RecordingBudget {
    @Override
    public boolean isUnderPressure() {
      return true;
    }
  }
}
