package dev.tiller.queue;

import static dev.tiller.queue.TestCluster.AUDIT;
import static dev.tiller.queue.TestCluster.BILLING;
import static dev.tiller.queue.TestCluster.DISPATCH;
import static dev.tiller.queue.TestCluster.TIMING;
import static dev.tiller.queue.TestCluster.TINY_SIZES;
import static dev.tiller.queue.TestCluster.createMessage;
import static dev.tiller.queue.TestCluster.getFailureCode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.DeleteProducer;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.ListProducers;
import dev.tiller.protocol.wire.OpenSession;
import dev.tiller.protocol.wire.OutgoingMessage;
import dev.tiller.protocol.wire.ProducerDescription;
import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.ShardAdminRequest;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.testsupport.RecordingCall;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ProducerTest {
  private static final OutgoingMessage FIRST = createMessage(DISPATCH, "k", "1");
  private static final OutgoingMessage SECOND = createMessage(DISPATCH, "k", "2");

  private final TestCluster cluster = new TestCluster();

  @Test
  void overlappingResendStoresOnlyTheNewMessages() {
    TestProducer producer = cluster.openProducer(DISPATCH);
    producer.send(1, FIRST);
    cluster.failOver(DISPATCH);

    assertThat(getDuplicateCount(producer.send(1, FIRST, SECOND))).isEqualTo(1);
    assertThat(cluster.subscribeWorker(DISPATCH, 1).drainMessages()).containsExactly("1", "2");
  }

  @Test
  void uncommittedSendIsReportedNeitherSavedNorDuplicate() {
    TestProducer producer = cluster.openProducer(DISPATCH);
    cluster.getShard(DISPATCH).store.setCommitsPaused(true);

    assertThat(producer.send(1, FIRST).isEnded()).isFalse();
    assertThat(producer.send(1, FIRST).isEnded()).isFalse();
    cluster.failOver(DISPATCH);

    assertThat(getDuplicateCount(producer.send(1, FIRST))).isZero();
    assertThat(cluster.subscribeWorker(DISPATCH, 1).drainMessages()).containsExactly("1");
  }

  @Test
  void delayedDuplicateOfAnOpenDoesNotFenceItsProducer() {
    OpenSession.Builder open = OpenSession.newBuilder().setOpenId(7);
    open.getSessionBuilder().setName("relay").setRouteKey(RouteKeys.ofProducerName("relay"));
    TestProducer producer = new TestProducer(cluster, open);

    assertThat(new TestProducer(cluster, open).getOpened()).isEqualTo(producer.getOpened());
    assertThat(producer.send(1, FIRST).getFinalResponse().hasSend()).isTrue();

    assertThat(new TestProducer(cluster, open.setOpenId(8)).getOpened().getNextSequence())
        .isEqualTo(2);
    assertThat(getFailureCode(producer.send(2, SECOND))).isEqualTo(FailureCode.FENCED_EPOCH);
  }

  @Test
  void retryOfAnOpenDoesNotFenceALaterOneEvenWithAFreshTicket() {
    openRelay(OpenSession.newBuilder().setOpenId(1));
    openRelay(OpenSession.newBuilder().setOpenId(2));
    TestProducer holder = openRelay(OpenSession.newBuilder().setOpenId(3));

    for (long openId = 1; openId <= 2; openId++) {
      assertThat(getFailureCode(openRelay(OpenSession.newBuilder().setOpenId(openId)).openCall))
          .isEqualTo(FailureCode.FENCED_EPOCH);
    }
    assertThat(holder.send(1, FIRST).getFinalResponse().hasSend()).isTrue();
  }

  @Test
  void sequenceGapIsRefusedAndStoresNothing() {
    assertThat(getFailureCode(cluster.openProducer(DISPATCH).send(2, SECOND)))
        .isEqualTo(FailureCode.SEQUENCE_GAP);
    assertThat(cluster.getShard(DISPATCH).countRows(Tables.MESSAGE)).isZero();
  }

  @Test
  void reopeningFencesTheOldEpochAndKeepsTheSequence() {
    TestProducer oldProducer = cluster.openProducer("relay");
    oldProducer.send(1, FIRST);
    TestProducer newProducer = cluster.openProducer("relay");

    assertThat(newProducer.getOpened().getNextSequence()).isEqualTo(2);
    assertThat(getFailureCode(oldProducer.send(2, SECOND))).isEqualTo(FailureCode.FENCED_EPOCH);
    assertThat(getDuplicateCount(newProducer.send(1, FIRST))).isEqualTo(1);
  }

  @Test
  void everyReplyOfASessionWaitsForItsForwardedSendsAcrossFailover() {
    TestProducer producer = cluster.openProducer(BILLING);
    cluster.getShard(DISPATCH).setReachable(false);
    assertThat(producer.send(1, FIRST).isEnded()).isFalse();
    cluster.failOver(BILLING);

    List<RecordingCall> calls =
        List.of(producer.send(1, FIRST), producer.close(), producer.send(2, SECOND));
    assertThat(calls).noneMatch(RecordingCall::isEnded);
    cluster.getShard(DISPATCH).setReachable(true);
    cluster.loop.advanceMs(500);

    assertThat(getDuplicateCount(calls.get(0))).isEqualTo(1);
    assertThat(getFailureCode(calls.get(2))).isEqualTo(FailureCode.SESSION_EXPIRED);
    assertThat(cluster.subscribeWorker(DISPATCH, 1).drainMessages()).containsExactly("1");
  }

  @Test
  void trimmedSessionLeavesNoRowAndCannotReadmitADuplicate() {
    TestProducer idleProducer = cluster.openProducer(DISPATCH);
    TestProducer steadyProducer = cluster.openProducer(DISPATCH);
    idleProducer.send(1, FIRST);
    for (int sequence = 1; sequence <= 4; sequence++) {
      cluster.loop.advanceMs(TIMING.sessionRetentionMs() / 2);
      assertThat(getDuplicateCount(steadyProducer.send(sequence, createMessage(AUDIT, "", "x"))))
          .isZero();
    }

    assertThat(cluster.getShard(DISPATCH).countRows(Tables.ANONYMOUS_SESSION)).isEqualTo(1);
    assertThat(cluster.openProducer(DISPATCH).getOpened()).isNotEqualTo(idleProducer.getOpened());
    assertThat(getFailureCode(idleProducer.send(1, FIRST))).isEqualTo(FailureCode.SESSION_EXPIRED);
    assertThat(cluster.subscribeWorker(DISPATCH, 1).drainMessages()).containsExactly("1");
  }

  @Test
  void evictedSessionStillDetectsDuplicates() {
    TestCluster smallCluster = new TestCluster(TINY_SIZES, 20_000);
    List<TestProducer> producers =
        Stream.generate(() -> smallCluster.openProducer(DISPATCH)).limit(20).toList();
    producers.forEach(producer -> producer.send(1, FIRST));

    assertThat(producers).allMatch(producer -> getDuplicateCount(producer.send(1, FIRST)) == 1);
  }

  @Test
  void quotaRefusesNewNamesUntilOneIsDeletedWhoseEpochsAreNeverReissued() {
    TestCluster smallCluster = new TestCluster(TINY_SIZES, 1 << 20);
    TestProducer deletedProducer = smallCluster.openProducer("a");
    smallCluster.openProducer("b");
    assertThat(getFailureCode(smallCluster.openProducer("c").openCall))
        .isEqualTo(FailureCode.QUOTA_EXCEEDED);
    ShardAdminRequest.Builder request =
        ShardAdminRequest.newBuilder().setListProducers(ListProducers.newBuilder().setMaxCount(1));
    assertThat(smallCluster.callAdmin(0, request).getShardAdmin().getProducersList())
        .extracting(ProducerDescription::getName)
        .containsExactlyInAnyOrder("a", "b");

    request.setDeleteProducer(DeleteProducer.newBuilder().setName("a").setEpoch(1));
    smallCluster.callAdmin(RouteKeys.ofProducerName("a"), request);

    assertThat(smallCluster.openProducer("a").getOpened().getEpoch()).isEqualTo(2);
    assertThat(getFailureCode(deletedProducer.send(1, FIRST))).isEqualTo(FailureCode.FENCED_EPOCH);
    assertThat(
            smallCluster.callAdmin(RouteKeys.ofProducerName("a"), request).getFailure().getCode())
        .isEqualTo(FailureCode.CONFLICT);
  }

  @Test
  void copyOfAFirstOpenDoesNotCreateADeletedNameAgain() {
    OpenSession.Builder unguarded = OpenSession.newBuilder().setRequiresCurrentEpoch(true);
    deleteProducer(cluster, "relay", openRelay(unguarded).getOpened().getEpoch());

    assertThat(getFailureCode(openRelay(unguarded).openCall)).isEqualTo(FailureCode.CONFLICT);
    assertThat(openRelay(OpenSession.newBuilder()).getOpened().getEpoch()).isEqualTo(2);
  }

  @Test
  @ExpectedToFail(
      value = "Only the leader that has deleted a name remembers it",
      withExceptions = AssertionError.class)
  void copyOfAFirstOpenDoesNotCreateADeletedNameAgainAfterAFailover() {
    OpenSession.Builder unguarded = OpenSession.newBuilder().setRequiresCurrentEpoch(true);
    deleteProducer(cluster, "relay", openRelay(unguarded).getOpened().getEpoch());
    cluster.findShard(RouteKeys.ofProducerName("relay")).failOver();

    assertThat(openRelay(unguarded).openCall.getFinalResponse().hasFailure()).isTrue();
  }

  @Test
  void previousEpochOfADeletedNameIsRefusedAfterRecreationSplitAndFailover() {
    long routeKey = RouteKeys.ofProducerName("relay");
    long deletedEpoch = cluster.openProducer("relay").getOpened().getEpoch();
    deleteProducer(cluster, "relay", deletedEpoch);
    assertThat(cluster.splitShard(routeKey)).isTrue();
    TestProducer recreated = cluster.openProducer("relay");
    cluster.findShard(routeKey).failOver();

    for (long epoch : List.of(deletedEpoch, recreated.getOpened().getEpoch() + 1)) {
      assertThat(
              getFailureCode(openRelay(OpenSession.newBuilder().setPreviousEpoch(epoch)).openCall))
          .isEqualTo(FailureCode.SESSION_EXPIRED);
    }
    assertThat(getDuplicateCount(recreated.send(1, FIRST))).isZero();
  }

  @Test
  void resetMovesTheSequenceOnlyUntilTheNameStoresAMessage() {
    TestProducer unused = cluster.openProducer("relay");
    openRelay(OpenSession.newBuilder().setResetSequence(500));
    OpenSession.Builder reset = OpenSession.newBuilder().setResetSequence(50).setOpenId(1);
    TestProducer producer = openRelay(reset);

    assertThat(getFailureCode(unused.send(1, FIRST))).isEqualTo(FailureCode.FENCED_EPOCH);
    assertThat(getDuplicateCount(producer.send(49, FIRST, SECOND))).isEqualTo(1);
    assertThat(openRelay(reset).getOpened().getNextSequence()).isEqualTo(51);
    assertThat(getFailureCode(openRelay(reset.setOpenId(2)).openCall))
        .isEqualTo(FailureCode.CONFLICT);
    assertThat(getDuplicateCount(producer.send(50, SECOND))).isEqualTo(1);
  }

  @Test
  void nameGaugesFollowCreationFailoverAndDeletion() {
    TestCluster smallCluster = new TestCluster(TINY_SIZES, 1 << 20);
    smallCluster.openProducer("a");
    smallCluster.findShard(RouteKeys.ofProducerName("a")).failOver();
    long epoch = smallCluster.openProducer("a").getOpened().getEpoch();
    assertThat(smallCluster.metrics.producerNames.countNames()).isEqualTo(1);
    assertThat(smallCluster.metrics.producerNames.getMaxFillRatio()).isEqualTo(0.5);

    deleteProducer(smallCluster, "a", epoch);
    assertThat(smallCluster.metrics.producerNames.getMaxFillRatio()).isZero();
  }

  @Test
  void sendToADeletedQueueConsumesNoSequence() {
    TestProducer producer = cluster.openProducer(DISPATCH);
    cluster.catalog.deleteQueue(AUDIT);

    RecordingCall call = producer.send(1, createMessage(AUDIT, "k", "x"), FIRST);

    assertThat(call.getFinalResponse().getFailure().getCode())
        .isEqualTo(FailureCode.QUEUE_NOT_FOUND);
    assertThat(getDuplicateCount(producer.send(1, SECOND))).isZero();
  }

  private TestProducer openRelay(OpenSession.Builder open) {
    open.getSessionBuilder().setName("relay").setRouteKey(RouteKeys.ofProducerName("relay"));
    return new TestProducer(cluster, open);
  }

  private static void deleteProducer(TestCluster target, String name, long epoch) {
    target.callAdmin(
        RouteKeys.ofProducerName(name),
        ShardAdminRequest.newBuilder()
            .setDeleteProducer(DeleteProducer.newBuilder().setName(name).setEpoch(epoch)));
  }

  private static int getDuplicateCount(RecordingCall call) {
    assertThat(call.getFinalResponse().getBodyCase()).isEqualTo(Response.BodyCase.SEND);
    return call.getFinalResponse().getSend().getDuplicateCount();
  }
}
