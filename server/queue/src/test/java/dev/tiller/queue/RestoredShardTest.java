package dev.tiller.queue;

import static dev.tiller.queue.TestCluster.BILLING;
import static dev.tiller.queue.TestCluster.DISPATCH;
import static dev.tiller.queue.TestCluster.TRACKING;
import static dev.tiller.queue.TestCluster.createMessage;
import static dev.tiller.queue.TestCluster.getFailureCode;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.Commit;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Grant;
import dev.tiller.protocol.wire.OpenSession;
import dev.tiller.protocol.wire.OutgoingMessage;
import dev.tiller.protocol.wire.Send;
import dev.tiller.protocol.wire.SessionOpened;
import dev.tiller.protocol.wire.ShardQueueStats;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.RowKey;
import dev.tiller.testsupport.PackedForms;
import dev.tiller.testsupport.RecordingCall;
import dev.tiller.testsupport.TestPrincipal;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** One shard returns to an earlier copy of its rows, while other shards and clients go on. */
class RestoredShardTest extends PreparedCommitFixture {
  private final Map<RowKey, ByteString> copy = new TreeMap<>();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void newOutputsArriveOnceAlthoughTheirPositionsWereUsed(boolean prepared) {
    String suffix = prepared ? BODY : "";
    saveCopy(source);
    commitOutputs("lost", 5, "");
    cluster.failOver(DISPATCH);
    worker.reconnect();
    commitOutputs("lost too", 5, "");
    assertThat(drainOutputs()).hasSize(10);
    restoreCopy(source);

    List<String> expectedBodies = commitOutputs("new", 12, suffix);

    assertThat(drainOutputs()).isEqualTo(expectedBodies);
  }

  @Test
  void outputsThatSeveralLeadersWroteBeforeTheFirstTransferArrive() {
    saveCopy(source);
    commitOutputs("lost", 2, "");
    drainOutputs();
    restoreCopy(source);
    destination.setReachable(false);
    for (int index = 0; index < 4; index++) {
      worker.commit(leaseMessage("k" + index, createMessage(BILLING, "b", "new" + index)));
      cluster.failOver(DISPATCH);
      worker.reconnect();
    }

    restoreDestination();
    cluster.loop.advanceMs(4 * RETRY_TIME_MS);

    assertThat(drainOutputs()).containsExactly("new0", "new1", "new2", "new3");
  }

  @Test
  void forwardedSendsOfANamedProducerArrive() {
    TestShard home = cluster.findShard(RouteKeys.ofProducerName("relay"));
    int queueId = home == destination ? TRACKING : BILLING;
    TestProducer producer = cluster.openProducer("relay");
    saveCopy(home);
    producer.send(1, createMessage(queueId, "b", "before"));
    restoreCopy(home);

    assertThat(getFailureCode(producer.send(2, createMessage(queueId, "b", "gap"))))
        .isEqualTo(FailureCode.SEQUENCE_GAP);
    RecordingCall send =
        cluster.openProducer("relay").send(1, createMessage(queueId, "b", "after"));
    cluster.loop.advanceMs(RETRY_TIME_MS);

    assertThat(send.getFinalResponse().hasSend()).isTrue();
    assertThat(cluster.subscribeWorker(queueId, 1).drainMessages())
        .containsSubsequence("before", "after")
        .doesNotContain("gap")
        .doesNotHaveDuplicates();
  }

  @Test
  void identifiersRiseBeforeAnyEvidence() {
    saveCopy(source);
    cluster.sendMessages(DISPATCH, "k", "lost");
    Grant lostGrant = worker.takeOnlyGrant();
    restoreCopy(source);

    cluster.sendMessages(DISPATCH, "k", "new");

    Grant newGrant = worker.takeOnlyGrant();
    assertThat(newGrant.getLease().getFirstToken())
        .isGreaterThan(lostGrant.getLease().getFirstToken());
    assertThat(newGrant.getMessages(0).getNumber())
        .isGreaterThan(lostGrant.getMessages(0).getNumber());
    assertThat(getFailureCode(worker.commit(lostGrant))).isEqualTo(FailureCode.LEASE_EXPIRED);
  }

  @Test
  @ExpectedToFail(
      value = "Neither the rows nor the clock reveal the restore",
      withExceptions = AssertionError.class)
  void identifiersRiseBeforeAnyEvidenceWithAWrongClock() {
    cluster.loop.shiftWallClock(-TimeUnit.HOURS.toMillis(1));
    identifiersRiseBeforeAnyEvidence();
  }

  @ParameterizedTest
  @ValueSource(ints = {-100, 100, 1000})
  void wrongClockLeavesTokensRisingAndExactInJavaScript(int offsetYears) {
    long earlierToken = leaseMessage("earlier").getLease().getFirstToken();
    cluster.loop.shiftWallClock(TimeUnit.DAYS.toMillis(365L * offsetYears));
    cluster.failOver(DISPATCH);
    cluster.sendMessages(DISPATCH, "later", "input");

    assertThat(cluster.subscribeWorker(DISPATCH, 1).takeOnlyGrant().getLease().getFirstToken())
        .isStrictlyBetween(earlierToken, 1L << 52);
  }

  @Test
  void forwardedSendsArrive() {
    TestProducer producer = cluster.openProducer(DISPATCH);
    saveCopy(source);
    producer.send(1, createMessage(BILLING, "b", "lost"));
    drainOutputs();
    restoreCopy(source);

    RecordingCall send = cluster.openProducer(DISPATCH).send(1, createMessage(BILLING, "b", "new"));
    cluster.loop.advanceMs(RETRY_TIME_MS);

    assertThat(send.getFinalResponse().hasSend()).isTrue();
    assertThat(drainOutputs()).containsExactly("new");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 9})
  void recoveredPrepareIsDroppedDespiteALostWatermarkAndLostEpochs(int lostRecoveryCount) {
    saveCopy(source);
    commitOutputs("lost", 3, "");
    for (int index = 0; index < lostRecoveryCount; index++) {
      prepareAndFailOver(leaseMessage("lost prepare" + index, OUTPUT));
    }
    drainOutputs();
    restoreCopy(source);
    Commit.Builder commit = leaseMessage("k", OUTPUT);

    RecordingCall retry = prepareAndFailOver(commit);

    assertThat(retry.getFinalResponse().hasCommit()).isTrue();
    assertThat(drainOutputs()).containsExactly(BODY);
  }

  @Test
  void newOutputIsHeldAlthoughItsPositionWasReportedComplete() {
    saveCopy(source);
    commitOutputs("lost", 5, "");
    drainOutputs();
    restoreCopy(source);
    cluster.getShard(TRACKING).setReachable(false);

    worker.commit(
        leaseMessage("k", createMessage(BILLING, "b", "held"), createMessage(TRACKING, "t", "")));
    cluster.loop.advanceMs(RETRY_TIME_MS);

    assertThat(cluster.sumStatistic(BILLING, ShardQueueStats::getReadyCount)).isEqualTo(1);
    assertThat(drainOutputs()).isEmpty();
  }

  @Test
  void outputThatALostCommitHoldsIsReleased() {
    saveCopy(source);
    worker.commit(
        leaseMessage("k", createMessage(BILLING, "b", "held"), createMessage(TRACKING, "t", "")));
    restoreCopy(source);

    TestWorker billingWorker = cluster.subscribeWorker(BILLING, 1);
    cluster.loop.advanceMs(2 * RETRY_TIME_MS);

    assertThat(billingWorker.drainMessages()).containsExactly("held");
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 300})
  void lostLeaseIsNoDuplicateAfterManyLeaderChanges(int failoverCount) {
    saveCopy(source);
    cluster.sendMessages(DISPATCH, "k", "lost");
    Grant lostGrant = worker.takeOnlyGrant();
    restoreCopy(source);
    failOverRepeatedly(failoverCount);

    assertThat(getFailureCode(worker.commit(lostGrant))).isEqualTo(FailureCode.LEASE_EXPIRED);
  }

  @Test
  void lostLeaseIsNoDuplicateIfItsIssuerWasNotArchived() {
    saveCopy(source);
    Commit.Builder commit = leaseMessage("k");
    restoreCopy(source);
    failOverRepeatedly(300);
    source.stopLeader();
    source.rows.keySet().removeIf(key -> key.table() == Tables.TOKEN_ISSUER);
    source.startLeader();

    assertThat(getFailureCode(worker.commit(commit))).isEqualTo(FailureCode.OUTCOME_UNKNOWN);
  }

  @Test
  void repeatedCommitIsADuplicateAfterManyLeaderChangesAndASplit() {
    Commit.Builder commit = leaseMessage("k");
    worker.commit(commit);
    failOverRepeatedly(300);

    assertThat(cluster.splitShard(commit.getLease().getRouteKey())).isTrue();

    assertThat(worker.commit(commit).getFinalResponse().getCommit().getDuplicate()).isTrue();
  }

  @Test
  void archivedIssuersAreDeletedAfterTheRetentionTime() {
    failOverRepeatedly(600);
    assertThat(source.rows.keySet()).anyMatch(key -> key.table() == Tables.TOKEN_ISSUER);

    cluster.loop.advanceMs(TimeUnit.MINUTES.toMillis(21));
    cluster.sendMessages(TestCluster.AUDIT, "a", "");

    assertThat(source.rows.keySet()).noneMatch(key -> key.table() == Tables.TOKEN_ISSUER);
  }

  @ParameterizedTest
  @ValueSource(ints = {250, 256, 1000})
  void repeatedCommitIsADuplicateAfterManyLeaderChanges(int failoverCount) {
    Commit.Builder commit = leaseMessage("k");
    worker.commit(commit);
    failOverRepeatedly(failoverCount);

    assertThat(worker.commit(commit).getFinalResponse().getCommit().getDuplicate()).isTrue();
  }

  @Test
  void lostLeaseCommitsNothingAndEndsTheReuseOfIdentifiers() {
    // A correct clock would prevent the reuse.
    cluster.loop.shiftWallClock(-TimeUnit.HOURS.toMillis(1));
    saveCopy(source);
    cluster.sendMessages(DISPATCH, "k", "lost 1", "lost 2");
    Grant firstLostGrant = worker.takeOnlyGrant();
    worker.commit(firstLostGrant);
    Grant lastLostGrant = worker.takeOnlyGrant();
    restoreCopy(source);
    cluster.sendMessages(DISPATCH, "k", "new");
    Grant newGrant = worker.takeOnlyGrant();
    assertThat(newGrant.getLease().getFirstToken())
        .isEqualTo(firstLostGrant.getLease().getFirstToken());

    assertThat(getFailureCode(worker.commit(firstLostGrant))).isEqualTo(FailureCode.LEASE_EXPIRED);
    assertThat(getFailureCode(worker.commit(lastLostGrant))).isEqualTo(FailureCode.LEASE_EXPIRED);

    assertThat(worker.commit(newGrant).getFinalResponse().getCommit().getDuplicate()).isFalse();
    cluster.sendMessages(DISPATCH, "k", "later");
    Grant laterGrant = worker.takeOnlyGrant();
    assertThat(laterGrant.getLease().getFirstToken())
        .isGreaterThan(lastLostGrant.getLease().getFirstToken());
    assertThat(laterGrant.getMessages(0).getNumber())
        .isGreaterThan(lastLostGrant.getMessages(0).getNumber() + 1000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lostEpochStaysFencedAndFencesEarlierOnes(boolean nameInCopy) {
    TestShard home = cluster.findShard(RouteKeys.ofProducerName("relay"));
    saveCopy(home);
    TestProducer first = cluster.openProducer("relay");
    if (nameInCopy) {
      saveCopy(home);
    }
    TestProducer lost = cluster.openProducer("relay");
    restoreCopy(home);

    assertThat(lost.send(1, OUTPUT).getFinalResponse().hasFailure()).isTrue();
    assertThat(first.send(1, OUTPUT).getFinalResponse().hasFailure()).isTrue();

    assertThat(cluster.openProducer("relay").getOpened().getEpoch())
        .isGreaterThan(lost.getOpened().getEpoch());
    assertThat(getFailureCode(lost.send(1, OUTPUT))).isEqualTo(FailureCode.FENCED_EPOCH);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sendWithAWrongEpochFencesNobody(boolean hasOpenNumber) {
    TestProducer producer = cluster.openProducer("relay");
    Send.Builder send =
        Send.newBuilder()
            .setSession(producer.getOpened().getSession())
            .setEpoch(7)
            .setFirstSequence(1)
            .addMessages(OUTPUT);
    if (!hasOpenNumber) {
      send.getSessionBuilder().clearNumber();
    }

    RecordingCall refused =
        cluster.submitRequest(
            send.getSession().getRouteKey(), PackedForms.packSend(send), TestPrincipal.ADMIN);

    assertThat(getFailureCode(refused)).isEqualTo(FailureCode.FENCED_EPOCH);
    assertThat(producer.send(1, OUTPUT).getFinalResponse().hasSend()).isTrue();
  }

  @Test
  void openWithAWrongPreviousEpochExpiresNoValidOne() {
    OpenSession.Builder open =
        OpenSession.newBuilder().setSession(cluster.openProducer("relay").getOpened().getSession());

    assertThat(getFailureCode(new TestProducer(cluster, open.setPreviousEpoch(7)).openCall))
        .isEqualTo(FailureCode.SESSION_EXPIRED);

    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(new TestProducer(cluster, open.setPreviousEpoch(1)).getOpened().getEpoch())
          .isGreaterThan(1);
    }
  }

  @Test
  void lostAnonymousProducerDoesNotShareTheSessionOfANewOne() {
    cluster.loop.shiftWallClock(-TimeUnit.HOURS.toMillis(1));
    saveCopy(source);
    TestProducer lost = cluster.openProducer(DISPATCH);
    restoreCopy(source);

    cluster.openProducer(DISPATCH);

    assertThat(getFailureCode(lost.send(1, OUTPUT))).isEqualTo(FailureCode.SESSION_EXPIRED);
  }

  @Test
  void lostEpochStaysFencedIfItsNameIsOpenedBeforeItSends() {
    cluster.loop.shiftWallClock(-TimeUnit.HOURS.toMillis(1));
    TestShard home = cluster.findShard(RouteKeys.ofProducerName("relay"));
    saveCopy(home);
    TestProducer lost = cluster.openProducer("relay");
    restoreCopy(home);

    cluster.openProducer("relay");

    assertThat(getFailureCode(lost.send(1, OUTPUT))).isEqualTo(FailureCode.FENCED_EPOCH);
  }

  @Test
  @ExpectedToFail(
      value = "A send without the number of its open has only the repeated epoch",
      withExceptions = AssertionFailedError.class)
  void lostEpochStaysFencedForASendWithoutAnOpenNumber() {
    TestShard home = cluster.findShard(RouteKeys.ofProducerName("relay"));
    saveCopy(home);
    SessionOpened lost = cluster.openProducer("relay").getOpened();
    restoreCopy(home);
    cluster.openProducer("relay");

    RecordingCall send =
        cluster.submitRequest(
            lost.getSession().getRouteKey(),
            PackedForms.packSend(
                Send.newBuilder()
                    .setSession(lost.getSession().toBuilder().clearNumber())
                    .setEpoch(lost.getEpoch())
                    .setFirstSequence(1)
                    .addMessages(OUTPUT)),
            TestPrincipal.ADMIN);

    assertThat(send.getFinalResponse().getFailure().getCode())
        .as("%s", send.getFinalResponse())
        .isEqualTo(FailureCode.FENCED_EPOCH);
  }

  @Test
  @ExpectedToFail(
      value = "The source's copy lacks the commit whose output the destination has",
      withExceptions = AssertionFailedError.class)
  void outputOfARepeatedCommitArrivesOnceAtANewerDestination() {
    OutgoingMessage output = createMessage(BILLING, "b", "output");
    worker.getSubscription().disconnect();
    cluster.sendMessages(DISPATCH, "k", "input");
    saveCopy(source);
    worker.reconnect();
    worker.commit(TestWorker.createCommit(worker.takeOnlyGrant(), output));

    restoreCopy(source);
    worker.commit(TestWorker.createCommit(worker.takeOnlyGrant(), output));
    cluster.loop.advanceMs(4 * RETRY_TIME_MS);

    assertThat(drainOutputs()).isEqualTo(List.of("output"));
  }

  @Test
  void restoredOutboxRecordArrivesOnceAtANewerDestination() {
    destination.setReachable(false);
    worker.commit(leaseMessage("k", createMessage(BILLING, "b", "output")));
    saveCopy(source);
    restoreDestination();
    cluster.failOver(DISPATCH);
    worker.reconnect();
    worker.commit(leaseMessage("later", createMessage(BILLING, "b", "later")));
    cluster.loop.advanceMs(RETRY_TIME_MS);

    restoreCopy(source);
    cluster.loop.advanceMs(4 * RETRY_TIME_MS);

    assertThat(drainOutputs()).isEqualTo(List.of("output", "later"));
  }

  @Test
  void restoredRecordsOfSeveralLeadersArriveOnceAtASplitDestination() {
    destination.setReachable(false);
    for (int index = 0; index < 3; index++) {
      worker.commit(leaseMessage("k" + index, createMessage(BILLING, "b", "copied" + index)));
      cluster.failOver(DISPATCH);
      worker.reconnect();
    }
    saveCopy(source);
    restoreDestination();
    cluster.loop.advanceMs(4 * RETRY_TIME_MS);
    commitOutputs("lost", 2, "");
    assertThat(drainOutputs()).hasSize(5);
    assertThat(cluster.splitShard(createMessage(BILLING, "b", "").getRouteKey())).isTrue();
    TestWorker billingWorker = cluster.subscribeWorker(BILLING, 1);

    for (int restoreCount = 0; restoreCount < 2; restoreCount++) {
      restoreCopy(source);
      cluster.loop.advanceMs(4 * RETRY_TIME_MS);
      List<String> expectedBodies = commitOutputs("new", 3, "");

      assertThat(billingWorker.drainMessages()).isEqualTo(expectedBodies);
    }
  }

  @Test
  void recordThatOnlyTheSecondRestoredCopyHasArrives() {
    commitOutputs("stored", 1, "");
    saveCopy(source);
    destination.setReachable(false);
    worker.addCredit(1);
    worker.commit(leaseMessage("k", createMessage(BILLING, "b", "unstored")));
    Map<RowKey, ByteString> laterCopy = Map.copyOf(source.rows);
    restoreCopy(source);
    restoreDestination();
    commitOutputs("lost", 3, "");
    assertThat(drainOutputs()).containsExactly("stored0", "lost0", "lost1", "lost2");

    copy.clear();
    copy.putAll(laterCopy);
    restoreCopy(source);
    cluster.loop.advanceMs(4 * RETRY_TIME_MS);

    assertThat(drainOutputs()).containsExactly("unstored");
  }

  @Test
  void newOutputThatEqualsALostOneArrives() {
    saveCopy(source);
    commitOutputs("output", 1, "");
    restoreCopy(source);

    commitOutputs("output", 1, "");

    assertThat(drainOutputs()).containsExactly("output0", "output0");
  }

  private List<String> commitOutputs(String prefix, int count, String suffix) {
    List<String> bodies =
        IntStream.range(0, count).mapToObj(index -> prefix + index + suffix).toList();
    for (String body : bodies) {
      worker.addCredit(1);
      RecordingCall commit = worker.commit(leaseMessage("k", createMessage(BILLING, "b", body)));
      cluster.loop.advanceMs(RETRY_TIME_MS);
      assertThat(commit.getFinalResponse().hasCommit()).isTrue();
    }
    return bodies;
  }

  /** Loses the transfer of a prepared commit with its leader, and returns the commit's retry. */
  private RecordingCall prepareAndFailOver(Commit.Builder commit) {
    captureTransfers();
    worker.commit(commit);
    destination.setReachable(true);
    cluster.failOver(DISPATCH);
    RecordingCall retry = worker.commit(commit);
    cluster.loop.advanceMs(4 * RETRY_TIME_MS);
    worker.reconnect();
    return retry;
  }

  /** Ends its subscription, so that it takes no later output. */
  @Override
  List<String> drainOutputs() {
    TestWorker billingWorker = cluster.subscribeWorker(BILLING, 1);
    List<String> bodies = billingWorker.drainMessages();
    billingWorker.getSubscription().disconnect();
    return bodies;
  }

  private void failOverRepeatedly(int failoverCount) {
    for (int index = 0; index < failoverCount; index++) {
      cluster.loop.advanceMs(1);
      source.failOver();
      cluster.sendMessages(TestCluster.AUDIT, "a", "");
    }
  }

  private void saveCopy(TestShard shard) {
    copy.putAll(shard.rows);
  }

  private void restoreCopy(TestShard shard) {
    shard.restoreRows(copy);
    worker.reconnect();
  }
}
