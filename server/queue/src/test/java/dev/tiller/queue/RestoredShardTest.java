package dev.tiller.queue;

import static dev.tiller.queue.TestCluster.BILLING;
import static dev.tiller.queue.TestCluster.DISPATCH;
import static dev.tiller.queue.TestCluster.TRACKING;
import static dev.tiller.queue.TestCluster.createMessage;
import static dev.tiller.queue.TestCluster.getFailureCode;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.packed.ProtobufRequest;
import dev.tiller.protocol.wire.Commit;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Grant;
import dev.tiller.protocol.wire.LogCatalogVersion;
import dev.tiller.protocol.wire.OpenSession;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.Send;
import dev.tiller.protocol.wire.SessionOpened;
import dev.tiller.queue.rows.SessionRow;
import dev.tiller.queue.runtime.ShardMetadata;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.Call;
import dev.tiller.shard.RowKey;
import dev.tiller.testsupport.PackedForms;
import dev.tiller.testsupport.RecordingCall;
import dev.tiller.testsupport.TestPrincipal;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One shard returns to an earlier copy of its rows, while other shards and clients continue. */
class RestoredShardTest extends PreparedCommitFixture {
  private final Map<RowKey, ByteString> copy = new TreeMap<>();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void outputAtAUsedPositionStopsTheShardAndIsNotConfirmed(boolean prepared) {
    saveCopy(source);
    commitOutputs("lost", 5);
    cluster.failOver(DISPATCH);
    worker.reconnect();
    commitOutputs("lost too", 5);
    assertThat(drainOutputs()).hasSize(10);
    restoreCopy(source);
    Commit.Builder commit = leaseMessage("k", createMessage(BILLING, "b", prepared ? BODY : "new"));

    RecordingCall firstAttempt = worker.commit(commit);

    assertStopped(source, "stored the outbox position");
    assertThat(firstAttempt.getResponses()).noneMatch(RestoredShardTest::isSuccess);
    assertThat(getFailureCode(worker.commit(commit))).isEqualTo(FailureCode.UNAVAILABLE);
    assertThat(drainOutputs()).isEmpty();
  }

  @Test
  void stoppedShardChangesNoRowAfterAFailoverAndStillLogsCatalogVersions() {
    saveCopy(source);
    Commit.Builder lostCommit = leaseMessage("lost");
    restoreCopy(source);
    destination.setReachable(false);
    worker.commit(leaseMessage("k", OUTPUT));
    leaseMessage("leased");
    worker.commit(lostCommit);
    assertStopped(source, "fencing token");
    RowKey shardRowKey = ShardMetadata.getRowKey(source.range.start());
    Map<RowKey, ByteString> expectedRows = new TreeMap<>(source.rows);
    expectedRows.remove(shardRowKey);

    restoreDestination();
    source.failOver();
    cluster.loop.advanceMs(TimeUnit.HOURS.toMillis(1));
    RecordingCall barrier =
        cluster.submitRequest(
            source.range.start(),
            ProtobufRequest.of(
                Request.newBuilder()
                    .setLogCatalogVersion(
                        LogCatalogVersion.newBuilder().setRouteKey(source.range.start()))),
            TestPrincipal.BROKER);

    assertThat(barrier.getFinalResponse().hasCatalogVersionLogged()).isTrue();
    assertThat(cluster.splitShard(source.range.start() + 1)).isFalse();
    assertStopped(source, "fencing token");
    assertThat(Maps.filterKeys(source.rows, key -> !key.equals(shardRowKey)))
        .isEqualTo(expectedRows);
    assertThat(drainOutputs()).isEmpty();
  }

  @Test
  void evidenceThatDoesNotCommitStopsNothing() {
    saveCopy(source);
    Commit.Builder commit = leaseMessage("k");
    Map<RowKey, ByteString> committedRows = Map.copyOf(source.rows);
    // Like a deposed leader, it lacks its successor's lease and has no majority.
    restoreCopy(source);
    source.store.setCommitsPaused(true);

    RecordingCall refused = worker.commit(commit);
    cluster.loop.advanceMs(RETRY_TIME_MS);

    assertThat(refused.getResponses()).isEmpty();
    assertThat(source.service.isRolledBack()).isFalse();
    source.restoreRows(committedRows);
    assertThat(worker.commit(commit).getFinalResponse().hasCommit()).isTrue();
  }

  @Test
  void rowsThatFormat3StoredForItsRepairsOpen() throws InvalidProtocolBufferException {
    TestShard home = cluster.findShard(RouteKeys.ofProducerName("relay"));
    TestProducer fencedProducer = cluster.openProducer("relay");
    RowKey sessionKey =
        new RowKey(
            Tables.NAMED_SESSION,
            RouteKeys.ofProducerName("relay"),
            ByteString.copyFromUtf8("relay"));
    SessionRow.Builder session = SessionRow.parseFrom(home.rows.get(sessionKey)).toBuilder();
    home.rows.put(sessionKey, session.setLostEpoch(7).setFenced(true).build().toByteString());
    destination.rows.put(
        Tables.createKey(
            Tables.EARLIER_WATERMARKS, destination.range.start(), source.range.start()),
        ByteString.fromHex("0a020805"));
    home.failOver();
    destination.failOver();
    worker.reconnect();

    assertThat(getFailureCode(fencedProducer.send(1, OUTPUT))).isEqualTo(FailureCode.FENCED_EPOCH);
    assertThat(cluster.openProducer("relay").getOpened().getEpoch()).isEqualTo(8);
    commitOutputs("new", 2);
    assertThat(drainOutputs()).containsExactly("new0", "new1");
  }

  @Test
  void outputsThatSeveralLeadersWroteBeforeTheFirstTransferStopTheShard() {
    saveCopy(source);
    commitOutputs("lost", 2);
    drainOutputs();
    restoreCopy(source);
    destination.setReachable(false);
    for (int index = 0; index < 4; index++) {
      worker.commit(leaseMessage("k" + index, createMessage(BILLING, "b", "new" + index)));
      cluster.failOver(DISPATCH);
      worker.reconnect();
    }

    restoreDestination();

    assertStopped(source, "stored the outbox position");
    assertThat(source.countRows(Tables.OUTBOX)).isEqualTo(4);
  }

  @Test
  void forwardedSendOfANamedProducerStopsTheShard() {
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

    assertStopped(home, "stored the outbox position");
    assertThat(send.getResponses()).noneMatch(RestoredShardTest::isSuccess);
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
    assertLeaseStopsShard(TestWorker.createCommit(lostGrant));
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
  void forwardedSendStopsTheShard() {
    TestProducer producer = cluster.openProducer(DISPATCH);
    saveCopy(source);
    producer.send(1, createMessage(BILLING, "b", "lost"));
    drainOutputs();
    restoreCopy(source);

    RecordingCall send = cluster.openProducer(DISPATCH).send(1, createMessage(BILLING, "b", "new"));

    assertStopped(source, "stored the outbox position");
    assertThat(send.getResponses()).noneMatch(RestoredShardTest::isSuccess);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 9})
  void recoveredPrepareStopsAtALostWatermarkOrALostEpoch(int lostRecoveryCount) {
    saveCopy(source);
    commitOutputs("lost", 3);
    for (int index = 0; index < lostRecoveryCount; index++) {
      prepareAndFailOver(leaseMessage("lost prepare" + index, OUTPUT));
    }
    drainOutputs();
    restoreCopy(source);
    Commit.Builder commit = leaseMessage("k", OUTPUT);

    RecordingCall retry = prepareAndFailOver(commit);

    assertStopped(
        source, lostRecoveryCount == 0 ? "stored the outbox position" : "epoch of at least");
    assertThat(retry.getResponses()).noneMatch(RestoredShardTest::isSuccess);
    assertThat(source.countRows(Tables.OUTBOX)).as("undecided prepares").isEqualTo(1);
  }

  /** The copy's later record has raised the watermark past the prepare, and has a known issuer. */
  @ParameterizedTest
  @ValueSource(strings = {"none", "failover", "split"})
  void prepareThatALostLeaderDroppedStopsTheShard(String destinationEvent) {
    Commit.Builder commit = leaseMessage("k", OUTPUT);
    Commit.Builder laterCommit = leaseMessage("later", createMessage(BILLING, "b", "later"));
    captureTransfers();
    worker.commit(commit);
    worker.commit(laterCommit);
    saveCopy(source);
    destination.setReachable(true);
    source.failOver();
    cluster.loop.advanceMs(4 * RETRY_TIME_MS);
    assertThat(drainOutputs()).containsExactly("later");
    if (destinationEvent.equals("failover")) {
      destination.failOver();
    } else if (destinationEvent.equals("split")) {
      assertThat(cluster.splitShard(OUTPUT.getRouteKey())).isTrue();
    }

    restoreCopy(source);
    RecordingCall retry = worker.commit(commit);

    assertStopped(source, "epoch of at least");
    assertThat(retry.getResponses()).noneMatch(RestoredShardTest::isSuccess);
  }

  @Test
  void noPartOfACommitIsDeliveredAtAPositionThatWasReportedComplete() {
    saveCopy(source);
    commitOutputs("lost", 5);
    drainOutputs();
    restoreCopy(source);
    cluster.getShard(TRACKING).setReachable(false);

    worker.commit(
        leaseMessage("k", createMessage(BILLING, "b", "held"), createMessage(TRACKING, "t", "")));

    assertStopped(source, "stored the outbox position");
    assertThat(drainOutputs()).isEmpty();
  }

  @Test
  void holdOfALostCommitStopsTheShard() {
    saveCopy(source);
    worker.commit(
        leaseMessage("k", createMessage(BILLING, "b", "held"), createMessage(TRACKING, "t", "")));
    restoreCopy(source);

    TestWorker billingWorker = cluster.subscribeWorker(BILLING, 1);

    assertStopped(source, "waits for the outbox position");
    assertThat(billingWorker.drainMessages()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 300})
  void lostLeaseIsNoDuplicateAfterManyLeaderChanges(int failoverCount) {
    saveCopy(source);
    cluster.sendMessages(DISPATCH, "k", "lost");
    Grant lostGrant = worker.takeOnlyGrant();
    restoreCopy(source);
    failOverRepeatedly(failoverCount);

    assertLeaseStopsShard(TestWorker.createCommit(lostGrant));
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
  void lostLeaseCommitsNoNewMessageWithItsToken() {
    // A correct clock would prevent the reuse.
    cluster.loop.shiftWallClock(-TimeUnit.HOURS.toMillis(1));
    saveCopy(source);
    Commit.Builder lostCommit = leaseMessage("k");
    restoreCopy(source);
    assertThat(leaseMessage("k").getLease().getFirstToken())
        .isEqualTo(lostCommit.getLease().getFirstToken());

    assertLeaseStopsShard(lostCommit);

    assertThat(source.countRows(Tables.MESSAGE)).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void signedOpenOfALostEpochStopsTheShard(boolean nameInCopy) {
    TestShard home = cluster.findShard(RouteKeys.ofProducerName("relay"));
    saveCopy(home);
    TestProducer first = cluster.openProducer("relay");
    if (nameInCopy) {
      saveCopy(home);
    }
    TestProducer lost = cluster.openProducer("relay");
    restoreCopy(home);

    assertThat(lost.send(1, OUTPUT).getFinalResponse().hasFailure()).isTrue();

    assertStopped(home, "a producer has the epoch 2");
    assertThat(getFailureCode(first.send(1, OUTPUT))).isEqualTo(FailureCode.UNAVAILABLE);
  }

  @Test
  void signedOpenUnderAnotherRouteKeyStopsNothing() {
    SessionOpened opened = cluster.openProducer("relay").getOpened();
    long routeKey = opened.getSession().getRouteKey() + 1;
    Send.Builder send =
        Send.newBuilder()
            .setSession(opened.getSession().toBuilder().setRouteKey(routeKey))
            .setEpoch(opened.getEpoch())
            .setFirstSequence(1)
            .addMessages(OUTPUT);

    RecordingCall refused =
        cluster.submitRequest(routeKey, PackedForms.packSend(send), TestPrincipal.ADMIN);

    assertThat(getFailureCode(refused)).isEqualTo(FailureCode.SESSION_EXPIRED);
    assertThat(cluster.findShard(routeKey).service.isRolledBack()).isFalse();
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

  @ParameterizedTest
  @CsvSource({"false, 0", "false, 1", "false, 17", "true, 0", "true, 1", "true, 17"})
  void restoredOutputArrivesOnceAtANewerDestination(boolean prepared, int lostLeaderCount) {
    Commit.Builder commit =
        leaseMessage("copied", createMessage(BILLING, "b", prepared ? BODY : "output"));
    List<Call> transfers = captureTransfers();
    worker.commit(commit);
    saveCopy(source);
    List.copyOf(transfers).forEach(this::deliverCall);
    restoreDestination();
    for (int index = 0; index < lostLeaderCount; index++) {
      cluster.failOver(DISPATCH);
      worker.reconnect();
      commitOutputs("lost", 1);
    }
    assertThat(drainOutputs()).hasSize(lostLeaderCount + 1);

    restoreCopy(source);
    RecordingCall retry = worker.commit(commit);
    cluster.loop.advanceMs(4 * RETRY_TIME_MS);

    assertThat(drainOutputs()).isEmpty();
    assertThat(source.service.isRolledBack()).isEqualTo(lostLeaderCount > 0);
    assertThat(retry.getResponses().stream().anyMatch(RestoredShardTest::isSuccess))
        .isEqualTo(lostLeaderCount == 0);
  }

  @Test
  void watermarkThatASplitDestinationHasInheritedStopsTheShard() {
    saveCopy(source);
    commitOutputs("lost", 2);
    drainOutputs();
    assertThat(cluster.splitShard(OUTPUT.getRouteKey())).isTrue();
    restoreCopy(source);

    worker.commit(leaseMessage("k", OUTPUT));

    assertStopped(source, "stored the outbox position");
  }

  @Test
  void recordThatOnlyTheSecondRestoredCopyHasStopsTheShard() {
    commitOutputs("stored", 1);
    Map<RowKey, ByteString> earlierCopy = Map.copyOf(source.rows);
    destination.setReachable(false);
    worker.addCredit(1);
    worker.commit(leaseMessage("k", createMessage(BILLING, "b", "unstored")));
    saveCopy(source);
    source.restoreRows(earlierCopy);
    worker.reconnect();
    restoreDestination();
    commitOutputs("lost", 3);
    assertThat(drainOutputs()).containsExactly("stored0", "lost0", "lost1", "lost2");

    restoreCopy(source);

    assertStopped(source, "stored the outbox position");
    assertThat(source.countRows(Tables.OUTBOX)).isEqualTo(1);
  }

  private static boolean isSuccess(Message response) {
    return !((Response) response).hasFailure();
  }

  private void assertLeaseStopsShard(Commit.Builder commit) {
    assertThat(getFailureCode(worker.commit(commit))).isEqualTo(FailureCode.UNAVAILABLE);
    assertStopped(source, "fencing token " + commit.getLease().getFirstToken());
  }

  /** Asserts that {@code shard}, and no other, refuses requests because of {@code evidence}. */
  private void assertStopped(TestShard shard, String evidence) {
    cluster.loop.advanceMs(4 * RETRY_TIME_MS);
    RecordingCall open =
        cluster.submitRequest(
            shard.range.start(),
            Request.newBuilder().setOpenSession(OpenSession.getDefaultInstance()));
    assertThat(getFailureCode(open)).isEqualTo(FailureCode.UNAVAILABLE);
    assertThat(open.getFinalResponse().getFailure().getDetail())
        .contains(evidence, "tiller cluster recover");
    assertThat(cluster.metrics.rolledBackShards.sum()).isEqualTo(1);
  }

  private void commitOutputs(String prefix, int count) {
    for (int index = 0; index < count; index++) {
      worker.addCredit(1);
      RecordingCall commit =
          worker.commit(leaseMessage("k", createMessage(BILLING, "b", prefix + index)));
      cluster.loop.advanceMs(RETRY_TIME_MS);
      assertThat(commit.getFinalResponse().hasCommit()).isTrue();
    }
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
