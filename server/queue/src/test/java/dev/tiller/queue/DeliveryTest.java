package dev.tiller.queue;

import static dev.tiller.queue.TestCluster.AUDIT;
import static dev.tiller.queue.TestCluster.DISPATCH;
import static dev.tiller.queue.TestCluster.createMessage;
import static dev.tiller.queue.TestWorker.createCommit;
import static dev.tiller.queue.TestWorker.getBodies;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.protocol.wire.Deliveries;
import dev.tiller.protocol.wire.Grant;
import dev.tiller.protocol.wire.OutgoingMessage;
import dev.tiller.protocol.wire.Subscribe;
import dev.tiller.protocol.wire.UpdateSubscription;
import dev.tiller.testsupport.InMemoryRowStore;
import dev.tiller.testsupport.RecordingCall;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DeliveryTest {
  private final TestCluster cluster = new TestCluster();

  @Test
  void grantSharesTheBatchOfTheSendThatMadeItReady() {
    TestWorker worker = cluster.subscribeWorker(DISPATCH, 1);
    TestProducer producer = cluster.openProducer(DISPATCH);
    InMemoryRowStore store = cluster.getShard(DISPATCH).store;
    store.setInlineReads(true);
    long batch = store.getOpenBatch();

    producer.send(1, createMessage(DISPATCH, "k", "1"));

    assertThat(worker.takeGrants()).hasSize(1);
    assertThat(store.getCommittedBatch()).isEqualTo(batch);
  }

  @Test
  void unkeyedMessagesAreSharedAmongWorkersUpToTheirCredit() {
    TestWorker firstWorker = cluster.subscribeWorker(DISPATCH, 2);
    TestWorker secondWorker = cluster.subscribeWorker(DISPATCH, 100);

    cluster.sendMessages(DISPATCH, "", "1", "2", "3", "4", "5", "6");

    assertThat(getBodies(firstWorker.takeGrants())).containsExactly("1", "3");
    assertThat(getBodies(secondWorker.takeGrants())).containsExactly("2", "4", "5", "6");
  }

  @Test
  void runsOfOneQueueAreReadConcurrently() {
    cluster.sendMessages(DISPATCH, "k", "1");
    TestWorker worker = cluster.subscribeWorker(DISPATCH, 100);
    // States of this size are not prefetched, so the grants read them.
    ByteString state = ByteString.copyFrom(new byte[5000]);
    worker.commit(createCommit(worker.takeOnlyGrant()).setState(state));
    OutgoingMessage[] messages =
        IntStream.range(0, 20)
            .mapToObj(index -> createMessage(DISPATCH, "uncached" + index, "x"))
            .toArray(OutgoingMessage[]::new);

    cluster.openProducer(DISPATCH).send(1, messages);

    assertThat(worker.getLastDeliveries().getGrantsCount()).isEqualTo(messages.length);
  }

  @Test
  void backlogThatFillsTheReadAheadDoesNotSerializeTheReadsOfAnotherQueue() {
    int keyCount = 12;
    for (int index = 0; index < keyCount; index++) {
      cluster.sendMessages(
          DISPATCH, "k" + index, Collections.nCopies(256, "d").toArray(String[]::new));
      cluster.sendMessages(AUDIT, "k" + index, "a");
    }
    TestWorker worker =
        cluster.subscribeWorker(
            Subscribe.newBuilder().addQueueIds(DISPATCH).addQueueIds(AUDIT).setMaxRunLength(256));

    worker.addCredit(2 * keyCount);

    // Four runs of 256 messages fill the read-ahead.
    assertThat(worker.takeGrants().subList(0, keyCount + 4))
        .filteredOn(grant -> grant.getMessagesCount() == 1)
        .hasSize(keyCount);
  }

  @Test
  void queuesOfOneWorkerTakeTurns() {
    cluster.sendMessages(DISPATCH, "", "d1", "d2", "d3");
    cluster.sendMessages(AUDIT, "", "a1", "a2");
    TestWorker worker =
        cluster.subscribeWorker(Subscribe.newBuilder().addQueueIds(DISPATCH).addQueueIds(AUDIT));

    worker.addCredit(1);

    assertThat(worker.drainMessages()).containsExactly("d1", "a1", "d2", "a2", "d3");
  }

  @Test
  void muchOlderBacklogGetsTwoOfThreeGrantsBesideOneOtherQueue() {
    cluster.sendMessages(DISPATCH, "", "d1", "d2", "d3", "d4", "d5", "d6");
    cluster.loop.advanceMs(2000);
    cluster.sendMessages(AUDIT, "", "a1", "a2", "a3");
    TestWorker worker =
        cluster.subscribeWorker(Subscribe.newBuilder().addQueueIds(DISPATCH).addQueueIds(AUDIT));

    worker.addCredit(1);

    assertThat(worker.drainMessages())
        .containsExactly("d1", "d2", "a1", "d3", "d4", "a2", "d5", "d6", "a3");
  }

  /** Round robin would move the whole backlog into the busier queue, whose wait would be 8.3 s. */
  @Test
  void laggingWorkerKeepsTheAgesOfItsQueuesClose() {
    int lagMs = 5000;
    int stepMs = 100;
    TestWorker worker =
        cluster.subscribeWorker(Subscribe.newBuilder().addQueueIds(DISPATCH).addQueueIds(AUDIT));
    long maxWaitMs = 0;
    for (int elapsedMs = 0; elapsedMs < 10 * lagMs; elapsedMs += stepMs) {
      long nowMs = cluster.loop.getMonotonicMs();
      String body = Long.toString(nowMs);
      cluster.sendMessages(DISPATCH, "", body, body, body);
      cluster.sendMessages(AUDIT, "", body, body);
      if (elapsedMs >= lagMs) {
        worker.addCredit(5);
      }
      for (Grant grant : worker.takeGrants()) {
        maxWaitMs = Math.max(maxWaitMs, nowMs - Long.parseLong(getBodies(List.of(grant)).get(0)));
        worker.commit(grant);
      }
      cluster.loop.advanceMs(stepMs);
    }

    assertThat(maxWaitMs).isBetween((long) lagMs, lagMs * 5L / 4);
  }

  @Test
  void hintsReachOneWorkerFirstAndAllIfNobodyReacts() {
    List<TestWorker> workers =
        Stream.generate(() -> cluster.subscribeWorker(DISPATCH, 0)).limit(50).toList();

    cluster.sendMessages(DISPATCH, "k", "1");

    assertThat(workers)
        .filteredOn(worker -> worker.getLastDeliveries().getBacklog() > 0)
        .hasSize(1);
    cluster.loop.advanceMs(20);
    assertThat(workers).allMatch(worker -> worker.getLastDeliveries().getBacklog() == 1);
    assertThat(workers).allMatch(worker -> worker.getSubscription().getResponses().size() == 2);
  }

  @Test
  void receiveLearnsThatItsBacklogEndedBeforeItsCreditArrived() {
    cluster.sendMessages(DISPATCH, "k", "1");
    TestWorker receiver =
        cluster.subscribeWorker(Subscribe.newBuilder().addQueueIds(DISPATCH).setPolling(true));
    assertThat(receiver.getLastDeliveries().getBacklog()).isEqualTo(1);
    assertThat(cluster.subscribeWorker(DISPATCH, 1).takeGrants()).hasSize(1);

    receiver.addCredit(1);

    assertThat(receiver.getLastDeliveries().getBacklog()).isZero();
  }

  @Test
  void recallReturnsUnusedCreditAndHintsResume() {
    TestWorker worker = cluster.subscribeWorker(DISPATCH, 3);
    cluster.sendMessages(DISPATCH, "", "1");

    worker.updateSubscription(UpdateSubscription.newBuilder().setRecalledCredit(5));

    assertThat(worker.getLastDeliveries().getReturnedCredit()).isEqualTo(2);
    cluster.sendMessages(DISPATCH, "", "2");
    assertThat(getBodies(worker.takeGrants())).containsExactly("1");
    assertThat(worker.getLastDeliveries().getBacklog()).isEqualTo(1);
  }

  @Test
  void firstResponseOfANewLeaderHasTheKeysThatWereOnlyOnDisk() {
    cluster.sendMessages(DISPATCH, "k", "1");
    cluster.failOver(DISPATCH);

    RecordingCall subscription = cluster.subscribeWorker(DISPATCH, 5).getSubscription();

    assertThat(subscription.getDeliveries().get(0).getGrantsCount()).isEqualTo(1);
    assertThat(cluster.subscribeWorker(DISPATCH, 5).getLastDeliveries())
        .isEqualTo(Deliveries.getDefaultInstance());
  }

  @Test
  void grantWhoseConnectionClosedBeforeItsCommitGoesToAnotherWorker() {
    cluster.sendMessages(DISPATCH, "k", "1");
    cluster.getShard(DISPATCH).store.setCommitsPaused(true);
    cluster.subscribeWorker(DISPATCH, 1).getSubscription().disconnect();
    cluster.getShard(DISPATCH).store.setCommitsPaused(false);

    assertThat(cluster.subscribeWorker(DISPATCH, 1).takeOnlyGrant().getAttempt()).isEqualTo(1);
  }

  @Test
  void cancelledSubscriptionGetsNoMoreGrantsAndKeepsItsLeases() {
    cluster.sendMessages(DISPATCH, "k", "1", "2");
    TestWorker worker = cluster.subscribeWorker(DISPATCH, 5);

    worker.updateSubscription(UpdateSubscription.newBuilder().setCancel(true));

    assertThat(worker.getSubscription().isEnded()).isTrue();
    assertThat(worker.drainMessages()).containsExactly("1");
  }
}
