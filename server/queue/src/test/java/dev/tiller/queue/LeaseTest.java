package dev.tiller.queue;

import static dev.tiller.queue.TestCatalog.LEASE_MS;
import static dev.tiller.queue.TestCluster.BILLING;
import static dev.tiller.queue.TestCluster.DISPATCH;
import static dev.tiller.queue.TestCluster.TIMING;
import static dev.tiller.queue.TestCluster.createMessage;
import static dev.tiller.queue.TestCluster.getFailureCode;
import static dev.tiller.queue.TestWorker.createCommit;
import static dev.tiller.queue.TestWorker.getBodies;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.protocol.wire.Commit;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Grant;
import dev.tiller.protocol.wire.Nack;
import dev.tiller.protocol.wire.Renew;
import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.ShardQueueStats;
import dev.tiller.protocol.wire.SqsSettings;
import dev.tiller.protocol.wire.Subscribe;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.testsupport.RecordingCall;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LeaseTest {
  private final TestCluster cluster = new TestCluster();
  private TestWorker worker;
  private Grant grant;

  @BeforeEach
  void leaseRunOfThree() {
    cluster.sendMessages(DISPATCH, "k", "1", "2", "3");
    worker =
        cluster.subscribeWorker(
            Subscribe.newBuilder().addQueueIds(DISPATCH).setCredit(1).setMaxRunLength(10));
    grant = worker.takeOnlyGrant();
  }

  @Test
  void nextGrantCarriesTheCommittedStateAndAHigherToken() {
    worker.commit(createCommit(grant).setState(ByteString.copyFromUtf8("s")));
    cluster.failOver(DISPATCH);
    cluster.sendMessages(DISPATCH, "k", "4");
    worker.reconnect();

    Grant next = worker.takeOnlyGrant();
    assertThat(next.getState().toStringUtf8()).isEqualTo("s");
    assertThat(next.getLease().getFirstToken()).isGreaterThan(grant.getLease().getFirstToken() + 2);
    worker.commit(createCommit(next).setDeleteState(true));
    assertThat(cluster.readState(DISPATCH, "k").getFinalResponse().getState().hasState()).isFalse();
  }

  @Test
  void expiredLeaseCannotCommitRenewOrNackEvenIfItsWorkerHoldsTheNextOne() {
    worker.addCredit(1);
    cluster.loop.advanceMs(LEASE_MS);
    Grant next = worker.takeOnlyGrant();

    assertThat(List.of(worker.commit(grant), worker.renew(grant), worker.nack(grant)))
        .allMatch(call -> getFailureCode(call) == FailureCode.LEASE_EXPIRED);
    assertThat(next.getAttempt()).isEqualTo(2);
    assertThat(getBodies(List.of(next))).containsExactly("1");
    assertThat(worker.commit(next).getFinalResponse().hasCommit()).isTrue();
  }

  @Test
  void retriedCommitIsADuplicateAfterFailoverAndUnknownBelowTheHorizon() {
    worker.commit(grant, createMessage(BILLING, "k", "output"));
    cluster.failOver(DISPATCH);
    cluster.loop.advanceMs(2 * LEASE_MS);

    assertThat(isDuplicate(worker.commit(grant, createMessage(BILLING, "k", "output")))).isTrue();
    cluster.loop.advanceMs(2 * TIMING.revocationRetentionMs());
    assertThat(getFailureCode(worker.commit(grant))).isEqualTo(FailureCode.OUTCOME_UNKNOWN);
    assertThat(cluster.subscribeWorker(BILLING, 1).drainMessages()).containsExactly("output");
  }

  @Test
  void trimmedRevocationDoesNotLookCommitted() {
    cluster.loop.advanceMs(3 * TIMING.revocationRetentionMs());
    cluster.failOver(DISPATCH);

    assertThat(cluster.getShard(DISPATCH).countRows(Tables.REVOCATION)).isZero();
    assertThat(getFailureCode(worker.commit(grant))).isEqualTo(FailureCode.OUTCOME_UNKNOWN);
  }

  @Test
  void onlyTheCommittedPrefixOfAnExpiredRunLooksCommitted() {
    Commit.Builder prefix = createCommit(grant).setMessageCount(2);
    worker.commit(prefix);
    assertThat(isDuplicate(worker.commit(prefix))).isTrue();
    cluster.loop.advanceMs(LEASE_MS);

    assertThat(isDuplicate(worker.commit(prefix))).isTrue();
    assertThat(getFailureCode(worker.commit(prefix.setFirstIndex(2).setMessageCount(1))))
        .isEqualTo(FailureCode.LEASE_EXPIRED);
    worker.addCredit(1);
    assertThat(worker.drainMessages()).containsExactly("3");
  }

  @Test
  void laterMessageOfARunCannotCommitFirst() {
    assertThat(
            getFailureCode(worker.commit(createCommit(grant).setFirstIndex(1).setMessageCount(1))))
        .isEqualTo(FailureCode.SEQUENCE_GAP);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void changeOfAReplacedStateIsRefusedAndRedeliveredWithoutAnAttempt(boolean deletion) {
    Commit.Builder first = createStateCommit(0, "first");
    Commit.Builder stale = createStateCommit(2, "stale");
    if (deletion) {
      stale.setDeleteState(true);
    }
    worker.commit(first);
    assertThat(isDuplicate(worker.commit(createStateCommit(1, "").clearState()))).isFalse();
    cluster.failOver(DISPATCH);

    assertThat(getFailureCode(worker.commit(stale))).isEqualTo(FailureCode.LEASE_EXPIRED);

    assertThat(isDuplicate(worker.commit(first))).isTrue();
    assertThat(getFailureCode(worker.commit(stale))).isEqualTo(FailureCode.LEASE_EXPIRED);
    Grant next = cluster.subscribeWorker(DISPATCH, 1).takeOnlyGrant();
    assertThat(getBodies(List.of(next))).containsExactly("3");
    assertThat(next.getState().toStringUtf8()).isEqualTo("first");
    assertThat(next.getAttempt()).isEqualTo(1);
  }

  @Test
  void firstAndChainedStateChangesOfARunAreAcceptedAndKeepTheirAnswers() {
    worker.commit(createStateCommit(0, "").clearState());
    cluster.failOver(DISPATCH);

    assertThat(isDuplicate(worker.commit(createStateCommit(1, "first")))).isFalse();
    assertThat(isDuplicate(worker.commit(createStateCommit(1, "first")))).isTrue();
    assertThat(isDuplicate(worker.commit(createStateCommit(2, "last").setChainedState(true))))
        .isFalse();
  }

  @Test
  void renewalKeepsTheGrantedDurationAfterALowerSettingAndAFailover() {
    cluster.loop.advanceMs(1000);
    worker.renew(grant);
    cluster.catalog.editSettings(DISPATCH, settings -> settings.setLeaseMs(100));
    cluster.failOver(DISPATCH);
    cluster.loop.advanceMs(2000);

    assertThat(worker.renew(grant).getFinalResponse().getRenew().getRemainingMs())
        .isEqualTo(LEASE_MS);
  }

  @Test
  void replacementOfTheDeadlineBeyondTheMaximumHoldChangesNothing() {
    Renew.Builder renew = Renew.newBuilder().setLeaseMs(5 * LEASE_MS).setMayShorten(true);

    assertThat(worker.renew(grant, renew).getFinalResponse().getRenew().getRemainingMs())
        .isEqualTo(LEASE_MS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void renewalShortensTheLeaseOnlyOnRequest(boolean mayShorten) {
    worker.addCredit(1);
    worker.renew(grant, Renew.newBuilder().setLeaseMs(1000).setMayShorten(mayShorten));
    cluster.loop.advanceMs(1100);

    assertThat(worker.takeGrants()).hasSize(mayShorten ? 1 : 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lastAttemptIsNeitherIsolatedNorRepeatedIfIsolationIsDisabled(boolean nacked) {
    cluster.catalog.editSettings(
        DISPATCH,
        settings ->
            settings.setMaxAttempts(2).setSqs(SqsSettings.newBuilder().setIsolationDisabled(true)));
    if (nacked) {
      worker.nack(grant, Nack.newBuilder().setDelayMs(0));
    } else {
      cluster.loop.advanceMs(LEASE_MS);
    }
    worker.addCredit(1);
    assertThat(worker.takeOnlyGrant().getIsolated()).isFalse();
    cluster.loop.advanceMs(LEASE_MS);

    assertThat(cluster.sumStatistic(DISPATCH, ShardQueueStats::getParkedKeyCount)).isEqualTo(1);
  }

  @Test
  void expiredLastAttemptAfterANackIsRepeatedOnceInIsolation() {
    cluster.catalog.editSettings(DISPATCH, settings -> settings.setMaxAttempts(2));
    worker.nack(grant, Nack.newBuilder().setDelayMs(0));
    worker.addCredit(1);
    assertThat(worker.takeOnlyGrant().getIsolated()).isFalse();
    cluster.loop.advanceMs(LEASE_MS);
    cluster.failOver(DISPATCH);

    TestWorker successor = cluster.subscribeWorker(DISPATCH, 5);
    cluster.loop.advanceMs(2 * TIMING.tickMs());
    Grant repeated = successor.takeOnlyGrant();
    assertThat(repeated.getIsolated()).isTrue();
    assertThat(repeated.getAttempt()).isEqualTo(2);
    cluster.loop.advanceMs(LEASE_MS + TIMING.reconnectGraceMs());

    assertThat(cluster.sumStatistic(DISPATCH, ShardQueueStats::getParkedKeyCount)).isEqualTo(1);
  }

  @Test
  void isolatedAttemptCountsOnlyOnceItsWorkerHasConfirmedIt() {
    cluster.catalog.editSettings(DISPATCH, settings -> settings.setMaxAttempts(2));
    TestWorker confirming =
        cluster.subscribeWorker(
            Subscribe.newBuilder().addQueueIds(DISPATCH).setCredit(5).setConfirmsIsolation(true));
    cluster.loop.advanceMs(LEASE_MS);
    Grant unconfirmed = confirming.takeOnlyGrant();
    cluster.failOver(DISPATCH);
    confirming.reconnect(unconfirmed);
    cluster.loop.advanceMs(LEASE_MS + TIMING.reconnectGraceMs());

    Grant confirmed = confirming.takeOnlyGrant();
    assertThat(confirmed.getIsolated()).isTrue();
    assertThat(confirmed.getAttempt()).isEqualTo(2);
    confirming.renew(confirmed);
    cluster.loop.advanceMs(LEASE_MS);

    assertThat(cluster.sumStatistic(DISPATCH, ShardQueueStats::getParkedKeyCount)).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void delayedSubscribeRevokesNoGrantOfALaterSubscription(boolean failsOver) {
    cluster.sendMessages(BILLING, "k", "1");
    Subscribe.Builder request =
        Subscribe.newBuilder()
            .addQueueIds(BILLING)
            .setCredit(1)
            .setReconnecting(true)
            .setSequence(2);
    TestWorker holder = cluster.subscribeWorker(request);
    Grant held = holder.takeOnlyGrant();
    if (failsOver) {
      cluster.failOver(BILLING);
    }

    TestWorker stale =
        new TestWorker(
            cluster, request.clone().setSequence(1), holder.getSubscription().getPrincipal());

    assertThat(stale.takeGrants()).isEmpty();
    assertThat(holder.commit(held).getFinalResponse().hasCommit()).isTrue();
  }

  @Test
  void commitRefusedForItsContentLeavesTheLeaseValid() {
    cluster.catalog.deleteQueue(BILLING);

    assertThat(getFailureCode(worker.commit(grant, createMessage(BILLING, "k", "x"))))
        .isEqualTo(FailureCode.QUEUE_NOT_FOUND);
    assertThat(isDuplicate(worker.commit(grant))).isFalse();
  }

  @Test
  void nackedMessageKeepsItsPositionWhileOtherKeysProceed() {
    worker.nack(grant, Nack.newBuilder().setDelayMs(2000));
    cluster.sendMessages(DISPATCH, "other", "x");
    worker.addCredit(5);
    cluster.loop.advanceMs(1999);

    assertThat(worker.drainMessages()).containsExactly("x");
    cluster.loop.advanceMs(1);
    assertThat(worker.drainMessages()).containsExactly("1", "2", "3");
  }

  @Test
  void backoffDoublesUpToItsLimit() {
    worker.addCredit(10);
    for (int backoffMs : List.of(100, 200, 400, 800, 1000, 1000)) {
      worker.nack(grant);
      cluster.loop.advanceMs(backoffMs - 1);
      assertThat(worker.takeGrants()).isEmpty();
      cluster.loop.advanceMs(1);
      grant = worker.takeOnlyGrant();
    }
  }

  @Test
  void renewalStopsAtTheMaximumHoldTime() {
    List<Integer> remainingTimes = new ArrayList<>();
    for (int count = 0; count < 4; count++) {
      cluster.loop.advanceMs(4000);
      remainingTimes.add(worker.renew(grant).getFinalResponse().getRenew().getRemainingMs());
    }

    assertThat(remainingTimes).containsExactly(5000, 5000, 5000, 4000);
    cluster.loop.advanceMs(4000);
    assertThat(getFailureCode(worker.renew(grant))).isEqualTo(FailureCode.LEASE_EXPIRED);
  }

  @Test
  void leaseSurvivesATimeWithoutLeader() {
    cluster.getShard(DISPATCH).stopLeader();
    cluster.loop.advanceMs(10 * LEASE_MS);
    cluster.getShard(DISPATCH).startLeader();
    worker.reconnect(grant);

    assertThat(worker.takeGrants()).isEmpty();
    assertThat(isDuplicate(worker.commit(grant))).isFalse();
    assertThat(cluster.metrics.activeLeases.sum()).isZero();
  }

  @Test
  void repeatedElectionsDoNotRenewALeaseForEver() {
    List<Grant> redeliveries = new ArrayList<>();
    for (int count = 0; count < 15 && redeliveries.isEmpty(); count++) {
      cluster.failOver(DISPATCH);
      TestWorker replacement = cluster.subscribeWorker(DISPATCH, 1);
      cluster.loop.advanceMs(2 * TIMING.reconnectGraceMs());
      redeliveries.addAll(replacement.takeGrants());
    }

    assertThat(getBodies(redeliveries)).containsExactly("1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void grantThatAReconnectingWorkerNeverReceivedIsRedeliveredWithoutAnAttempt(boolean failover) {
    if (failover) {
      cluster.failOver(DISPATCH);
    }
    worker.reconnect();

    assertThat(worker.takeOnlyGrant().getAttempt()).isEqualTo(1);
    assertThat(getFailureCode(worker.commit(grant))).isEqualTo(FailureCode.LEASE_EXPIRED);
  }

  @Test
  void leaderWithoutMajorityGivesNoAnswer() {
    cluster.getShard(DISPATCH).store.setCommitsPaused(true);
    worker.addCredit(1);
    cluster.loop.advanceMs(LEASE_MS);

    assertThat(List.of(worker.commit(grant), worker.renew(grant), cluster.readState(DISPATCH, "k")))
        .noneMatch(RecordingCall::isEnded);
    assertThat(worker.takeGrants()).isEmpty();
    cluster.failOver(DISPATCH);
    assertThat(isDuplicate(worker.commit(grant))).isFalse();
  }

  private Commit.Builder createStateCommit(int index, String state) {
    return createCommit(grant)
        .setFirstIndex(index)
        .setMessageCount(1)
        .setState(ByteString.copyFromUtf8(state));
  }

  private static boolean isDuplicate(RecordingCall call) {
    assertThat(call.getFinalResponse().getBodyCase()).isEqualTo(Response.BodyCase.COMMIT);
    return call.getFinalResponse().getCommit().getDuplicate();
  }
}
