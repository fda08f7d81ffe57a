package dev.tiller.queue;

import static com.google.common.base.Preconditions.checkState;
import static dev.tiller.queue.TestCluster.AUDIT;
import static dev.tiller.queue.TestCluster.BILLING;
import static dev.tiller.queue.TestCluster.DISPATCH;
import static dev.tiller.queue.TestCluster.TRACKING;
import static dev.tiller.queue.TestCluster.createMessage;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.packed.TransferHeader;
import dev.tiller.protocol.packed.TransferView;
import dev.tiller.protocol.wire.Commit;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.OutgoingMessage;
import dev.tiller.protocol.wire.Response;
import dev.tiller.queue.rows.WatermarkRow;
import dev.tiller.queue.runtime.RowCodec;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.Call;
import dev.tiller.shard.DiskReserve;
import dev.tiller.shard.RowKey;
import dev.tiller.testsupport.RecordingCall;
import dev.tiller.testsupport.TestPrincipal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Records for other queues overtake those that a destination defers for lack of disk space. */
class DeferredTransferTest extends PreparedCommitFixture {
  /** More than a queue's allowance. */
  private static final String FILLER = "f".repeat(70_000);

  private static final int OTHER = BILLING + 1;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void overtakenOutputIsStoredOnceAfterFailoversAndASplit(boolean split) {
    cluster.catalog.putQueue(OTHER, "other");
    exhaustAllowance(BILLING);
    worker.commit(leaseInput("deferred", OUTPUT));
    commitToOtherQueue("first");
    cluster.failOver(DISPATCH);
    commitToOtherQueue("second");
    cluster.failOver(DISPATCH);

    if (split) {
      assertThat(cluster.splitShard(OUTPUT.getRouteKey())).isTrue();
    } else {
      cluster.failOver(BILLING);
    }
    cluster.loop.advanceMs(2 * RETRY_TIME_MS);

    assertThat(drainQueue(BILLING)).containsExactly(BODY);
    assertThat(drainQueue(OTHER)).containsExactly("first", "second");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deferralContinuesAfterASplitOfItsDestination(boolean deferredKeyInChild) {
    cluster.catalog.putQueue(OTHER, "other");
    exhaustAllowance(BILLING);
    destination.setReachable(false);
    List<String> expectedBodies = List.of("1" + FILLER, "2" + FILLER, "3" + FILLER);
    for (String body : expectedBodies) {
      String key = body.substring(0, 1);
      worker.commit(
          leaseInput(key, createMessage(BILLING, "b", body), createMessage(OTHER, "held", key)));
    }
    restoreDestination();
    commitToOtherQueue("overtaking");
    assertThat(cluster.splitShard(RouteKeys.getQueueStart(AUDIT)))
        .as("the source splits")
        .isFalse();
    assertThat(source.countRows(Tables.OUTBOX)).isEqualTo(expectedBodies.size());

    assertThat(cluster.splitShard(OUTPUT.getRouteKey() + (deferredKeyInChild ? 0 : 1))).isTrue();
    exhaustAllReserves();
    cluster.loop.advanceMs(2 * RETRY_TIME_MS);

    assertThat(source.countRows(Tables.OUTBOX)).isPositive();
    List<String> actualBodies = new ArrayList<>();
    TestWorker consumer = cluster.subscribeWorker(BILLING, 10);
    for (int round = 0; round < 4; round++) {
      actualBodies.addAll(consumer.drainMessages());
      cluster.loop.advanceMs(2 * RETRY_TIME_MS);
    }
    actualBodies.remove(FILLER);
    assertThat(actualBodies).isEqualTo(expectedBodies);
    assertThat(drainQueue(OTHER))
        .containsExactlyInAnyOrder("overtaking", "1", "2", "3")
        .containsSubsequence("1", "2", "3");
  }

  @Test
  void outputIsHeldWhileAnotherOfItsCommitIsDeferred() {
    cluster.catalog.putQueue(OTHER, "other");
    exhaustAllowance(BILLING);
    RecordingCall commit =
        worker.commit(leaseInput("both", OUTPUT, createMessage(OTHER, "held", "held")));
    commitToOtherQueue("free");

    assertThat(drainQueue(OTHER)).containsExactly("free");
    assertThat(commit.isEnded()).isFalse();

    destination.store.setDiskReserve(DiskReserve.SUFFICIENT);
    cluster.loop.advanceMs(RETRY_TIME_MS);
    assertThat(commit.getFinalResponse().hasCommit()).isTrue();
    assertThat(drainQueue(OTHER)).containsExactly("held");
  }

  @Test
  void consumedQueueTakesOutputsAgainWhileAnotherStaysDeferred() {
    cluster.catalog.putQueue(OTHER, "other");
    for (int queueId : List.of(OTHER, BILLING)) {
      exhaustAllowance(queueId);
      worker.commit(leaseInput("k" + queueId, createMessage(queueId, "o", FILLER)));
    }

    for (int round = 0; round < 2; round++) {
      drainQueue(OTHER);
      cluster.loop.advanceMs(RETRY_TIME_MS);
    }

    commitToOtherQueue("later");
  }

  @Test
  void deferredRecordsDoNotUseUpTheOutboxOfAFullSource() {
    cluster.catalog.putQueue(OTHER, "other");
    exhaustAllowance(BILLING);
    Commit.Builder commit = leaseInput("other", createMessage(OTHER, "o", "small"));
    worker.commit(leaseInput("deferred", createMessage(BILLING, "b", FILLER)));
    source.store.setDiskReserve(DiskReserve.EXHAUSTED);
    cluster.loop.advanceMs(RETRY_TIME_MS);

    assertThat(worker.commit(commit).getFinalResponse().hasCommit()).isTrue();
  }

  @Test
  void refusalNamesTheQueueThatBlocksTheStreamBeyondTheLimit() {
    int stoppedQueueCount = TransferHeader.MAX_SKIPPED_QUEUES + 1;

    RecordingCall commit = commitBehindStoppedQueues(stoppedQueueCount);

    assertThat(commit.getFinalResponse().getFailure().getDetail())
        .contains("behind those for queue \"queue-" + (TRACKING + stoppedQueueCount) + "\"");
  }

  @ParameterizedTest
  @ValueSource(ints = {17, 63})
  void outputOvertakesThoseForStoppedQueuesWhileTheShardHasAllowance(int stoppedQueueCount) {
    RecordingCall commit = commitBehindStoppedQueues(stoppedQueueCount);
    cluster.loop.advanceMs(RETRY_TIME_MS);

    assertThat(commit.getFinalResponse().hasCommit()).as("%s", commit.getFinalResponse()).isTrue();
  }

  private RecordingCall commitBehindStoppedQueues(int stoppedQueueCount) {
    for (int index = 1; index <= stoppedQueueCount; index++) {
      int queueId = TRACKING + index;
      cluster.catalog.putQueue(queueId, "queue-" + queueId);
      exhaustAllowance(queueId);
      worker.commit(leaseInput("k" + queueId, createMessage(queueId, "o", "deferred")));
      cluster.loop.advanceMs(10);
    }
    return worker.commit(leaseInput("k", createMessage(TRACKING, "o", "")));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void dividedCommitIsCompletedButTheNextOneIsDeferred(boolean failover) {
    String body = "b".repeat(4000);
    OutgoingMessage[] outputs = new OutgoingMessage[30];
    Arrays.fill(outputs, createMessage(BILLING, "o", body));
    destination.setReachable(false);
    for (int index = 0; index < 3; index++) {
      worker.commit(leaseInput("k" + index, outputs));
    }
    source.store.setDiskReserve(DiskReserve.EXHAUSTED);
    destination.store.setDiskReserve(DiskReserve.EXHAUSTED);
    destination.transferInterceptor =
        call -> {
          destination.service.onCall(call);
          destination.setReachable(!failover);
        };
    cluster.loop.advanceMs(2 * RETRY_TIME_MS);
    if (failover) {
      cluster.failOver(DISPATCH);
      destination.setReachable(true);
    }
    cluster.loop.advanceMs(2 * RETRY_TIME_MS);

    assertThat(destination.countRows(Tables.MESSAGE)).isEqualTo(outputs.length);
    List<String> bodies = new ArrayList<>();
    for (int round = 0; round < 3; round++) {
      bodies.addAll(drainQueue(BILLING));
      cluster.loop.advanceMs(2 * RETRY_TIME_MS);
    }
    assertThat(bodies.size()).isEqualTo(3 * outputs.length);
  }

  @Test
  void heldOutputsOfTwoSourcesDoNotDeferEachOther() {
    List<Commit.Builder> commits = leaseCrossingCommits(1, FILLER);
    exhaustAllReserves();

    assertCrossingCommitsComplete(commits.stream().map(worker::commit).toList());
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 20})
  void outputsBehindHeldOnesOfTwoSourcesDoNotDeferEachOther(int commitCount) {
    assertCrossingCommitsComplete(decideCrossingCommits(commitCount));
  }

  @Test
  void outputsBehindHeldOnesExceedTheAllowanceOfBlockedQueues() {
    assertCrossingCommitsComplete(decideCrossingCommits(40));
  }

  @Test
  void newLeadersCompleteCommitsWhoseOutputsAreBehindHeldOnes() {
    decideCrossingCommits(10);
    cluster.failOver(DISPATCH);
    cluster.failOver(BILLING);
    exhaustAllReserves();

    drainCrossingOutputs();

    assertCrossingOutputsConsumed();
  }

  private List<RecordingCall> decideCrossingCommits(int commitCount) {
    List<RecordingCall> calls =
        leaseCrossingCommits(commitCount, "small").stream().map(worker::commit).toList();
    checkState(calls.stream().noneMatch(RecordingCall::isEnded), "a commit was refused");
    exhaustAllReserves();
    return calls;
  }

  /**
   * Returns {@code commitCount} commits for each of two shards, with an output for both, and
   * disconnects those shards.
   */
  private List<Commit.Builder> leaseCrossingCommits(int commitCount, String localBody) {
    cluster.catalog.putQueue(OTHER, "other");
    List<Commit.Builder> commits = new ArrayList<>();
    for (int index = 0; index < commitCount; index++) {
      String key = "k" + index;
      commits.add(
          leaseInput(
              DISPATCH,
              key,
              createMessage(AUDIT, "o", localBody),
              createMessage(BILLING, "o", FILLER)));
      commits.add(
          leaseInput(
              OTHER,
              key,
              createMessage(AUDIT, "o", FILLER),
              createMessage(BILLING, "o", localBody)));
    }
    source.setReachable(false);
    destination.setReachable(false);
    return commits;
  }

  private void exhaustAllReserves() {
    cluster.shards.forEach(shard -> shard.store.setDiskReserve(DiskReserve.EXHAUSTED));
  }

  private void drainCrossingOutputs() {
    cluster.shards.forEach(shard -> shard.setReachable(true));
    List<TestWorker> consumers =
        List.of(cluster.subscribeWorker(AUDIT, 10), cluster.subscribeWorker(BILLING, 10));
    for (int round = 0; round < 250; round++) {
      cluster.loop.advanceMs(10);
      consumers.forEach(TestWorker::drainMessages);
    }
    consumers.forEach(consumer -> consumer.getSubscription().disconnect());
  }

  private void assertCrossingCommitsComplete(List<RecordingCall> calls) {
    drainCrossingOutputs();

    assertThat(calls).allMatch(call -> call.isEnded() && call.getFinalResponse().hasCommit());
  }

  private void assertCrossingOutputsConsumed() {
    for (TestShard shard : List.of(source, destination)) {
      assertThat(shard.countRows(Tables.OUTBOX)).isZero();
      assertThat(shard.countRows(Tables.MESSAGE)).isZero();
    }
  }

  @Test
  void heldOutputDoesNotBlockAStageThatWritesToAnotherQueue() {
    assertThat(commitMiddleStage(TRACKING).hasCommit()).isTrue();
  }

  @Test
  void heldOutputDoesNotBlockAStageThatWritesToTheSameQueue() {
    Response response = commitMiddleStage(OTHER);

    assertThat(response.hasCommit()).as("%s", response).isTrue();
  }

  @Test
  void heldOutputDoesNotBlockAStageOnAThirdShard() {
    exhaustAllowance(BILLING);
    cluster.getShard(TRACKING).store.setDiskReserve(DiskReserve.EXHAUSTED);
    worker.commit(leaseInput("both", OUTPUT, createMessage(TRACKING, "held", FILLER)));

    // The first response tells the source whether the queue has space for the second commit.
    commitFromDestination(2, createMessage(TRACKING, "o", "small"));
  }

  @Test
  void outputsBehindAHeldOneDoNotBlockTheirStage() {
    exhaustAllowance(BILLING);
    cluster.getShard(TRACKING).store.setDiskReserve(DiskReserve.EXHAUSTED);
    worker.commit(leaseInput("both", OUTPUT, createMessage(TRACKING, "o", "held")));
    assertThat(drainQueue(TRACKING)).doesNotContain("held");
    cluster.loop.advanceMs(RETRY_TIME_MS);

    commitFromDestination(5, createMessage(TRACKING, "o", FILLER));
  }

  @Test
  void heldOutputDoesNotBlockAStageOnItsOwnSource() {
    cluster.catalog.putQueue(OTHER, "other");
    exhaustAllowance(BILLING);
    worker.commit(leaseInput("both", OUTPUT, createMessage(OTHER, "held", FILLER)));
    assertThat(drainQueue(OTHER)).isEmpty();
    cluster.loop.advanceMs(2 * RETRY_TIME_MS);

    commitToOtherQueue("later");
  }

  private void commitFromDestination(int commitCount, OutgoingMessage output) {
    cluster.catalog.putQueue(OTHER, "other");
    for (int index = 0; index < commitCount; index++) {
      destination.store.setDiskReserve(DiskReserve.SUFFICIENT);
      Commit.Builder commit = leaseInput(OTHER, "k" + index, output);
      destination.store.setDiskReserve(DiskReserve.EXHAUSTED);
      RecordingCall call = worker.commit(commit);
      cluster.loop.advanceMs(RETRY_TIME_MS);
      assertThat(call.getFinalResponse().hasCommit()).as("%s", call.getFinalResponse()).isTrue();
    }
  }

  /**
   * Consumes the message that fills {@code BILLING}, with an output for {@code outputQueueId},
   * while another commit has a deferred output for {@code BILLING} and a held one in {@code OTHER}.
   */
  private Response commitMiddleStage(int outputQueueId) {
    cluster.catalog.putQueue(OTHER, "other");
    exhaustAllowance(BILLING);
    worker.commit(leaseInput("both", OUTPUT, createMessage(OTHER, "held", FILLER)));
    cluster.loop.advanceMs(RETRY_TIME_MS);
    assertThat(drainQueue(OTHER)).isEmpty();

    TestWorker consumer = cluster.subscribeWorker(BILLING, 1);
    OutgoingMessage output = createMessage(outputQueueId, "o", "small");
    RecordingCall commit =
        consumer.commit(TestWorker.createCommit(consumer.takeOnlyGrant(), output));
    cluster.loop.advanceMs(RETRY_TIME_MS);
    return commit.getFinalResponse();
  }

  static IntStream listSeeds() {
    return IntStream.range(0, 100);
  }

  /** Transfers are also delayed, and then run after their retries or their leader's end. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void eachOutputArrivesOnceAndInOrderUnderRandomFaults(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    List<Integer> queueIds = List.of(BILLING, OTHER, OTHER + 1);
    Map<Integer, List<String>> actualBodies = new HashMap<>();
    for (int queueId : queueIds) {
      cluster.catalog.putQueue(queueId, "queue-" + queueId);
      actualBodies.put(queueId, new ArrayList<>());
    }
    List<Call> delayedTransfers = new ArrayList<>();
    destination.transferInterceptor =
        call -> {
          if (call.getBody() instanceof TransferView && random.nextInt(30) == 0) {
            delayedTransfers.add(new RecordingCall(call.getBody(), TestPrincipal.BROKER));
            call.fail(FailureCode.UNAVAILABLE, "delayed");
          } else {
            destination.service.onCall(call);
          }
        };
    List<Commit.Builder> commits = new ArrayList<>();
    for (int step = 0; step < 80; step++) {
      int queueId = queueIds.get(random.nextInt(queueIds.size()));
      switch (random.nextInt(16)) {
        case 0, 1, 2 -> exhaustAllowance(queueId);
        case 3 -> actualBodies.get(queueId).addAll(drainQueue(queueId));
        case 4, 5 -> cluster.failOver(random.nextInt(4) == 0 ? BILLING : DISPATCH);
        case 6 -> {
          if (!delayedTransfers.isEmpty()) {
            deliverCall(delayedTransfers.remove(random.nextInt(delayedTransfers.size())));
          }
        }
        default -> {
          String body = step + (random.nextBoolean() ? BODY : "");
          Commit.Builder commit = leaseInput("k" + step, createMessage(queueId, "o", body));
          if (random.nextBoolean()) {
            commit.addOutputs(
                createMessage(queueIds.get(random.nextInt(queueIds.size())), "o", body + "+"));
          }
          worker.commit(commit);
          commits.add(commit);
        }
      }
      cluster.loop.advanceMs(random.nextInt(40));
    }
    destination.setReachable(true);
    destination.store.setDiskReserve(DiskReserve.SUFFICIENT);
    cluster.loop.advanceMs(2 * RETRY_TIME_MS);
    delayedTransfers.forEach(this::deliverCall);

    commits.removeIf(commit -> readState(commit.getLease().getKey().toStringUtf8()).isEmpty());
    assertThat(commits).isNotEmpty();
    for (int queueId : queueIds) {
      actualBodies.get(queueId).addAll(drainQueue(queueId));
      assertThat(actualBodies.get(queueId)).isEqualTo(listBodies(commits, queueId));
    }
    commitToOtherQueue("last");
    assertThat(destination.rows.entrySet())
        .filteredOn(row -> row.getKey().table() == Tables.WATERMARK)
        .extracting(
            row ->
                RowCodec.parseRow(WatermarkRow.parser(), row.getValue()).getPositionsByQueueCount())
        .containsOnly(0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void skippedFallbackSurvivesOneRestoreAndStopsTheShardAfterTwo(boolean restoredTwice) {
    cluster.catalog.putQueue(OTHER, "other");
    exhaustAllowance(BILLING);
    Commit.Builder commit = leaseInput("deferred", OUTPUT);
    Commit.Builder laterCommit = leaseInput("later", createMessage(OTHER, "o", "later"));
    List<Call> transfers = captureTransfers();
    worker.commit(commit);
    worker.commit(laterCommit);
    Map<RowKey, ByteString> copy = Map.copyOf(source.rows);
    destination.setReachable(true);
    deliverCall(transfers.get(0));
    cluster.loop.advanceMs(RETRY_TIME_MS);

    source.restoreRows(copy);
    destination.store.setDiskReserve(DiskReserve.SUFFICIENT);
    if (restoredTwice) {
      cluster.loop.advanceMs(4 * RETRY_TIME_MS);
      source.restoreRows(copy);
    }
    worker.commit(commit);
    cluster.loop.advanceMs(4 * RETRY_TIME_MS);

    assertThat(source.service.isRolledBack()).isEqualTo(restoredTwice);
    assertThat(drainQueue(BILLING)).isEqualTo(restoredTwice ? List.of() : List.of(BODY));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoredShardStopsIfALostRecordHasOvertakenItsSkippedOutput(boolean failOver) {
    restoreAfterSkippedFallback(failOver, OUTPUT);

    assertThat(source.service.isRolledBack()).isTrue();
  }

  @Test
  void restoredPrepareKeepsASkippedOutputForItsSecondQueue() {
    RecordingCall retry =
        restoreAfterSkippedFallback(false, createMessage(OTHER, "held", "held"), OUTPUT);

    assertThat(retry.getFinalResponse().hasCommit()).isTrue();
    assertThat(drainQueue(BILLING)).isEqualTo(List.of(BODY));
    assertThat(drainQueue(OTHER)).containsExactlyInAnyOrder("held", "overtaking");
  }

  @Test
  void restoredShardStopsIfALostLeaderHasOvertakenTheOutputForItsSecondQueue() {
    restoreAfterSkippedFallback(true, createMessage(OTHER, "held", "held"), OUTPUT);

    assertThat(source.service.isRolledBack()).isTrue();
  }

  @Test
  void restoredShardStopsWithoutRepeatingAStoredPrepareWhoseQueueWasSkipped() {
    cluster.catalog.putQueue(OTHER, "other");
    Commit.Builder commit = leaseInput("stored", OUTPUT, OUTPUT);
    List<Call> transfers = captureTransfers();
    worker.commit(commit);
    Map<RowKey, ByteString> copy = Map.copyOf(source.rows);
    destination.setReachable(true);
    deliverCall(transfers.get(0));
    exhaustAllowance(BILLING);
    worker.commit(leaseInput("deferred", OTHER_OUTPUT));
    commitToOtherQueue("overtaking");

    source.restoreRows(copy);
    worker.commit(commit);
    cluster.loop.advanceMs(4 * RETRY_TIME_MS);

    assertThat(source.service.isRolledBack()).isTrue();
    assertThat(drainQueue(OTHER)).containsExactly("overtaking");
    assertThat(drainQueue(BILLING)).containsExactly(BODY, BODY);
  }

  /**
   * Copies the source during a commit of {@code outputs}, lets a record overtake those for {@code
   * BILLING}, restores the source and retries the commit. With {@code failOver}, a later leader
   * issues that record.
   */
  private RecordingCall restoreAfterSkippedFallback(boolean failOver, OutgoingMessage... outputs) {
    cluster.catalog.putQueue(OTHER, "other");
    exhaustAllowance(BILLING);
    Commit.Builder commit = leaseInput("deferred", outputs);
    var transfers = captureTransfers();
    worker.commit(commit);
    Map<RowKey, ByteString> copy = Map.copyOf(source.rows);
    destination.setReachable(true);
    deliverCall(transfers.get(0));
    cluster.loop.advanceMs(RETRY_TIME_MS);
    if (failOver) {
      cluster.failOver(DISPATCH);
    }
    commitToOtherQueue("overtaking");

    source.restoreRows(copy);
    destination.store.setDiskReserve(DiskReserve.SUFFICIENT);
    RecordingCall retry = worker.commit(commit);
    cluster.loop.advanceMs(4 * RETRY_TIME_MS);
    return retry;
  }

  private static List<String> listBodies(List<Commit.Builder> commits, int queueId) {
    return commits.stream()
        .flatMap(commit -> commit.getOutputsList().stream())
        .filter(output -> RouteKeys.getQueueId(output.getRouteKey()) == queueId)
        .map(output -> output.getBody().toStringUtf8())
        .toList();
  }

  /**
   * Fills a queue through a commit of its own shard, unless it is full, and exhausts the reserve.
   */
  private void exhaustAllowance(int queueId) {
    TestShard shard = cluster.getShard(queueId);
    int inputQueueId = shard == destination ? TRACKING - 1 : 1000;
    cluster.catalog.putQueue(inputQueueId, "filler-input");
    shard.store.setDiskReserve(DiskReserve.SUFFICIENT);
    Commit.Builder commit =
        leaseInput(inputQueueId, "k", createMessage(queueId, "filler", FILLER)).clearState();
    shard.store.setDiskReserve(DiskReserve.EXHAUSTED);
    if (TestCluster.getFailureCode(worker.commit(commit)) == FailureCode.OVERLOADED) {
      worker.commit(commit.clearOutputs());
    }
  }

  private void commitToOtherQueue(String body) {
    RecordingCall commit = worker.commit(leaseInput(body, createMessage(OTHER, "o", body)));
    cluster.loop.advanceMs(RETRY_TIME_MS);
    assertThat(commit.getFinalResponse().hasCommit()).isTrue();
  }

  private Commit.Builder leaseInput(String key, OutgoingMessage... outputs) {
    return leaseInput(DISPATCH, key, outputs);
  }

  private List<String> drainQueue(int queueId) {
    TestWorker consumer = cluster.subscribeWorker(queueId, 10);
    List<String> bodies = consumer.drainMessages();
    cluster.loop.advanceMs(50);
    bodies.addAll(consumer.drainMessages());
    consumer.getSubscription().disconnect();
    bodies.removeIf(FILLER::equals);
    return bodies;
  }
}
