package dev.tiller.queue;

import static dev.tiller.queue.TestCluster.AUDIT;
import static dev.tiller.queue.TestCluster.BILLING;
import static dev.tiller.queue.TestCluster.DISPATCH;
import static dev.tiller.queue.TestCluster.createMessage;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.protocol.Limits;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Grant;
import dev.tiller.protocol.wire.Header;
import dev.tiller.protocol.wire.OutgoingMessage;
import dev.tiller.protocol.wire.Subscribe;
import dev.tiller.protocol.wire.UpdateSubscription;
import dev.tiller.queue.runtime.QueueServiceSettings;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeliveryMemoryTest {
  private final TestCluster cluster =
      new TestCluster(QueueServiceSettings.DEFAULT.sizes(), 1 << 20);

  @ParameterizedTest
  @ValueSource(ints = {AUDIT, BILLING})
  void leasesHeldOnOneQueueLeaveRoomForAnother(int otherQueueId) {
    sendToKeys(DISPATCH, 2000);
    sendToKeys(otherQueueId, 20);
    TestWorker holdingWorker = cluster.subscribeWorker(DISPATCH, 2000);
    List<Grant> heldGrants = holdingWorker.takeGrants();

    assertThat(heldGrants).hasSizeBetween(1000, 1999);
    assertThat(cluster.subscribeWorker(otherQueueId, 20).takeGrants()).hasSize(20);

    heldGrants.forEach(holdingWorker::commit);
    cluster.loop.advanceMs(10);
    assertThat(holdingWorker.takeGrants()).hasSize(2000 - heldGrants.size());
  }

  @Test
  void leasesInheritedBeyondTheBudgetStopOnlyTheirOwnQueue() {
    TestCluster largerBroker = new TestCluster(QueueServiceSettings.DEFAULT.sizes(), 4 << 20);
    largerBroker.catalog.editSettings(DISPATCH, settings -> settings.setLeaseMs(60_000));
    largerBroker.sendToKeys(DISPATCH, "held", 2100, 0);
    assertThat(largerBroker.subscribeWorker(DISPATCH, 2000).takeGrants()).hasSize(2000);
    cluster.getShard(DISPATCH).restoreRows(largerBroker.getShard(DISPATCH).rows);
    cluster.loop.advanceMs(5000);

    sendToKeys(AUDIT, 5);
    OutgoingMessage forwarded = createMessage(BILLING, "k", "x");

    assertThat(cluster.subscribeWorker(AUDIT, 5).takeGrants()).hasSize(5);
    assertThat(cluster.openProducer(AUDIT).send(1, forwarded).getFinalResponse().hasSend())
        .isTrue();
    assertThat(cluster.subscribeWorker(DISPATCH, 100).takeGrants()).isEmpty();
  }

  @Test
  void subscriptionsOfOneQueueAreBoundedAndLeaveRoomForAnother() {
    List<Long> heldTokens = LongStream.range(0, 100_000).boxed().toList();
    List<TestWorker> workers = new ArrayList<>();
    for (int count = 0; count < 12; count++) {
      workers.add(subscribeWithTokens(heldTokens));
    }
    sendToKeys(AUDIT, 1);

    assertThat(TestCluster.getFailureCode(workers.get(11).getSubscription()))
        .isEqualTo(FailureCode.OVERLOADED);
    assertThat(cluster.subscribeWorker(AUDIT, 1).takeGrants()).hasSize(1);

    workers.forEach(
        worker -> worker.updateSubscription(UpdateSubscription.newBuilder().setCancel(true)));
    assertThat(subscribeWithTokens(heldTokens).getSubscription().isEnded()).isFalse();
  }

  @Test
  void statesCountBeforeTheyAreRead() {
    writeLargestStates(10);
    sendToKeys(DISPATCH, 10);
    cluster.failOver(DISPATCH);
    double earlierReadCount = cluster.metrics.stateCacheMisses.count();
    cluster.getShard(DISPATCH).store.setCommitsPaused(true);

    TestWorker worker = cluster.subscribeWorker(DISPATCH, 10);

    assertThat(cluster.metrics.stateCacheMisses.count() - earlierReadCount).isEqualTo(1);
    cluster.getShard(DISPATCH).store.setCommitsPaused(false);
    cluster.loop.advanceMs(100);
    assertThat(worker.takeGrants()).hasSize(10);
  }

  @Test
  void headersCountWithTheirDecodedSize() {
    OutgoingMessage message =
        createMessage(DISPATCH, "k", "").toBuilder()
            .addAllHeaders(
                Collections.nCopies(Limits.MAX_HEADER_COUNT, Header.getDefaultInstance()))
            .build();
    cluster
        .openProducer(DISPATCH)
        .send(1, Collections.nCopies(500, message).toArray(OutgoingMessage[]::new));

    TestWorker worker =
        cluster.subscribeWorker(
            Subscribe.newBuilder().addQueueIds(DISPATCH).setCredit(1).setMaxRunLength(500));

    assertThat(worker.takeOnlyGrant().getMessagesCount()).isBetween(100, 128);
  }

  @Test
  void maxBytesCountsTheStateOncePerMessage() {
    writeLargestStates(2);
    for (int count = 0; count < 10; count++) {
      sendToKeys(DISPATCH, 2);
    }
    Subscribe.Builder request =
        Subscribe.newBuilder().addQueueIds(DISPATCH).setCredit(2).setMaxRunLength(10);

    TestWorker limitedWorker = cluster.subscribeWorker(request.clone().setMaxBytes(1 << 20));
    cluster.loop.advanceMs(100);

    assertThat(limitedWorker.takeOnlyGrant().getMessagesCount()).isEqualTo(4);
    assertThat(cluster.subscribeWorker(request).takeOnlyGrant().getMessagesCount()).isEqualTo(10);
  }

  private TestWorker subscribeWithTokens(List<Long> heldTokens) {
    return cluster.subscribeWorker(
        Subscribe.newBuilder().addQueueIds(DISPATCH).addAllHeldTokens(heldTokens));
  }

  private void writeLargestStates(int keyCount) {
    sendToKeys(DISPATCH, keyCount);
    TestWorker worker = cluster.subscribeWorker(DISPATCH, keyCount);
    ByteString state = ByteString.copyFrom(new byte[Limits.MAX_STATE_BYTES]);
    worker
        .takeGrants()
        .forEach(grant -> worker.commit(TestWorker.createCommit(grant).setState(state)));
  }

  private void sendToKeys(int queueId, int keyCount) {
    OutgoingMessage[] messages =
        IntStream.range(0, keyCount)
            .mapToObj(index -> createMessage(queueId, "k" + index, "x"))
            .toArray(OutgoingMessage[]::new);
    assertThat(cluster.openProducer(queueId).send(1, messages).getFinalResponse().hasSend())
        .isTrue();
  }
}
