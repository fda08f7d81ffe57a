package dev.tiller.queue;

import static dev.tiller.queue.TestCluster.BILLING;
import static dev.tiller.queue.TestCluster.DISPATCH;
import static dev.tiller.queue.TestCluster.TRACKING;
import static dev.tiller.queue.TestCluster.createMessage;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Grant;
import dev.tiller.protocol.wire.Nack;
import dev.tiller.protocol.wire.OutgoingMessage;
import dev.tiller.protocol.wire.ShardQueueStats;
import dev.tiller.protocol.wire.Subscribe;
import dev.tiller.protocol.wire.TopicSubscription;
import dev.tiller.queue.runtime.QueueServiceSettings;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.Call;
import dev.tiller.testsupport.RecordingCall;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What all shards of a broker read, send or expand at once stays within that broker's budgets. */
class WorkMemoryTest {
  /** All budgets for work but that for incoming transfers have less than a mebibyte. */
  private static final long MEMORY_BYTES = 8 << 20;

  private static final String LARGE_BODY = "x".repeat(256 << 10);
  private static final int DEAD_LETTERS = TRACKING + 9;

  /** Six queues on each of the first two shards. */
  private static final List<Integer> QUEUE_IDS =
      IntStream.concat(IntStream.range(12, 18), IntStream.range(22, 28)).boxed().toList();

  private final TestCluster cluster =
      new TestCluster(QueueServiceSettings.DEFAULT.sizes(), MEMORY_BYTES);

  @BeforeEach
  void createQueues() {
    QUEUE_IDS.forEach(queueId -> cluster.catalog.putQueue(queueId, "queue-" + queueId));
    cluster.catalog.putQueue(DEAD_LETTERS, "dead-letters");
  }

  @Test
  void largeMessagesThatAreDueTogetherAreReadInTurnAndDelayNoSmallOne() {
    for (int queueId : QUEUE_IDS) {
      OutgoingMessage message = createMessage(queueId, "k", LARGE_BODY);
      cluster.openProducer(queueId).send(1, message.toBuilder().setDelayMs(1000).build());
    }
    cluster.sendToKeys(TRACKING, "small", 1, 1000);
    TestWorker smallWorker = cluster.subscribeWorker(TRACKING, 1);
    pauseReads(Tables.DELAYED_MESSAGE);

    cluster.loop.advanceMs(1500);

    assertThat(smallWorker.takeGrants()).hasSize(1);
    assertThat(resumeReads()).isEqualTo(1);
    assertThat(drainQueues()).hasSize(QUEUE_IDS.size());
  }

  @Test
  void largeDeadLettersAreReadInTurn() {
    QUEUE_IDS.forEach(queueId -> cluster.sendMessages(queueId, "k", LARGE_BODY));
    parkKeys();
    restartLeaders();
    pauseReads(Tables.MESSAGE);

    setDeadLetterQueue();
    cluster.loop.advanceMs(2000);

    assertThat(resumeReads()).isEqualTo(1);
    assertThat(countDeadLetters()).isEqualTo(QUEUE_IDS.size());
  }

  @Test
  void largeExpiredMessagesAreReadInTurn() {
    QUEUE_IDS.forEach(queueId -> cluster.sendMessages(queueId, "k", LARGE_BODY));
    restartLeaders();
    pauseReads(Tables.MESSAGE);

    setDeadLetterQueue();
    for (int queueId : QUEUE_IDS) {
      cluster.catalog.editSettings(queueId, settings -> settings.setMessageTtlMs(1000));
    }
    cluster.loop.advanceMs(3000);

    assertThat(resumeReads()).isEqualTo(1);
    assertThat(countDeadLetters()).isEqualTo(QUEUE_IDS.size());
  }

  @Test
  void firstReadsOfManyTailsRunInTurn() {
    for (int queueId : QUEUE_IDS) {
      cluster.sendToKeys(queueId, "early", 256, 0);
      cluster.loop.advanceMs(TestCluster.TIMING.tickMs());
      cluster.sendMessages(queueId, "late", LARGE_BODY);
    }
    restartLeaders();
    cluster.shards.forEach(shard -> shard.store.pauseScans(key -> key.table() == Tables.TAIL));
    TestWorker worker = subscribeToQueues(100);
    int earlyCount = drainWorker(worker).size();

    assertThat(resumeReads()).isEqualTo(1);
    assertThat(earlyCount + drainWorker(worker).size()).isEqualTo(257 * QUEUE_IDS.size());
  }

  @Test
  void firstScansOfManyQueuesRunInTurn() {
    QUEUE_IDS.forEach(queueId -> cluster.sendMessages(queueId, "k", "body"));
    restartLeaders();
    cluster.shards.forEach(shard -> shard.store.pauseScans(key -> key.table() == Tables.KEY));

    TestWorker worker = subscribeToQueues(100);

    assertThat(resumeReads()).isEqualTo(1);
    assertThat(drainWorker(worker)).hasSize(QUEUE_IDS.size());
  }

  @Test
  void parkedKeysThatWaitForTheirMoveLeaveTheMemoryForLeases() {
    QUEUE_IDS.forEach(queueId -> cluster.sendToKeys(queueId, "k", 250, 0));
    parkKeys();
    restartLeaders();
    pauseReads(Tables.MESSAGE);

    setDeadLetterQueue();
    cluster.loop.advanceMs(3000);

    cluster.sendToKeys(TRACKING, "other", 200, 0);
    assertThat(cluster.subscribeWorker(TRACKING, 200).takeGrants()).hasSize(200);
    resumeReads();
    assertThat(countDeadLetters()).isEqualTo(250L * QUEUE_IDS.size());
  }

  @Test
  void transfersToASlowShardShareOneBudgetAndDelayNoSmallOne() {
    List<Call> transfers = new ArrayList<>();
    TestShard destination = cluster.getShard(DEAD_LETTERS);
    QUEUE_IDS.forEach(queueId -> cluster.sendMessages(queueId, "k", LARGE_BODY));
    parkKeys();
    destination.transferInterceptor = transfers::add;

    setDeadLetterQueue();
    cluster.loop.advanceMs(1000);

    assertThat(transfers.stream().mapToLong(call -> call.getBody().getSizeBytes()).sum())
        .isBetween(256L << 10, 1L << 20);
    RecordingCall smallSend =
        cluster.openProducer(DISPATCH).send(1, createMessage(BILLING, "k", ""));
    assertThat(smallSend.getFinalResponse().hasSend()).isTrue();
    destination.transferInterceptor = null;
    transfers.forEach(destination.service::onCall);
    assertThat(countDeadLetters()).isEqualTo(QUEUE_IDS.size());
  }

  @Test
  void destinationRefusesTransfersBeyondItsBudget() {
    TestShard destination = cluster.getShard(TRACKING);
    TestProducer producer = cluster.openProducer(DISPATCH);
    List<Call> transfers = new ArrayList<>();
    destination.transferInterceptor = transfers::add;
    producer.send(1, createMessage(TRACKING, "k", LARGE_BODY));
    destination.store.setCommitsPaused(true);

    // Other brokers' transfers are bounded by no budget of this one.
    List<RecordingCall> copies =
        IntStream.range(0, 100)
            .mapToObj(
                unused ->
                    cluster.submitRequest(
                        destination.range.start(),
                        transfers.get(0).getBody(),
                        transfers.get(0).getPrincipal()))
            .toList();

    assertThat(copies.stream().filter(RecordingCall::isEnded).map(TestCluster::getFailureCode))
        .hasSizeGreaterThan(50)
        .containsOnly(FailureCode.OVERLOADED);
    destination.store.setCommitsPaused(false);
    destination.service.onCall(transfers.get(0));
    assertThat(cluster.subscribeWorker(TRACKING, 10).drainMessages()).hasSize(1);
  }

  @Test
  void commitsWhoseCopiesDoNotFitAreRefusedBeforeTheyPinAKey() {
    int topicId = 19;
    cluster.catalog.putTopic(
        topicId,
        "events",
        QUEUE_IDS.stream()
            .map(queueId -> TopicSubscription.newBuilder().setQueueId(queueId).build())
            .toList());
    OutgoingMessage[] events =
        IntStream.range(0, 100)
            .mapToObj(index -> createMessage(topicId, "k" + index, ""))
            .toArray(OutgoingMessage[]::new);
    cluster.sendToKeys(DISPATCH, "input", 10, 0);
    TestWorker worker = cluster.subscribeWorker(DISPATCH, 10);
    List<Grant> grants = worker.takeGrants();
    pauseReads(Tables.QUEUE);

    List<RecordingCall> commits =
        grants.stream().map(grant -> worker.commit(grant, events)).toList();

    assertThat(commits.stream().filter(RecordingCall::isEnded).map(TestCluster::getFailureCode))
        .hasSize(9)
        .containsOnly(FailureCode.OVERLOADED);
    resumeReads();
    for (Grant grant : grants) {
      RecordingCall retry = worker.commit(grant, events);
      cluster.loop.advanceMs(100);
      assertThat(retry.getFinalResponse().hasCommit()).isTrue();
    }
    assertThat(cluster.sumStatistic(QUEUE_IDS.get(0), ShardQueueStats::getReadyCount))
        .isEqualTo(1000);
  }

  private void pauseReads(int table) {
    cluster.getShard(DISPATCH).store.pauseReads(key -> key.table() == table);
    cluster.getShard(BILLING).store.pauseReads(key -> key.table() == table);
  }

  /** Returns the number of reads that were in progress, and lets the work finish. */
  private int resumeReads() {
    int readCount = cluster.shards.stream().mapToInt(shard -> shard.store.resumeReads()).sum();
    cluster.loop.advanceMs(100);
    return readCount;
  }

  private void restartLeaders() {
    cluster.failOver(DISPATCH);
    cluster.failOver(BILLING);
  }

  private TestWorker subscribeToQueues(int credit) {
    return cluster.subscribeWorker(
        Subscribe.newBuilder().addAllQueueIds(QUEUE_IDS).setCredit(credit));
  }

  private List<String> drainQueues() {
    return drainWorker(subscribeToQueues(100));
  }

  private List<String> drainWorker(TestWorker worker) {
    List<String> bodies = new ArrayList<>();
    for (int round = 0; round < 20; round++) {
      cluster.loop.advanceMs(10);
      bodies.addAll(worker.drainMessages());
    }
    return bodies;
  }

  private void parkKeys() {
    TestWorker worker = subscribeToQueues(2000);
    for (int round = 0; round < 20; round++) {
      cluster.loop.advanceMs(10);
      for (Grant grant : worker.takeGrants()) {
        worker.nack(
            grant, Nack.newBuilder().setAction(Nack.Action.DEAD_LETTER).setError("e".repeat(1024)));
      }
    }
  }

  private void setDeadLetterQueue() {
    for (int queueId : QUEUE_IDS) {
      cluster.catalog.editSettings(
          queueId, settings -> settings.setDeadLetterQueueId(DEAD_LETTERS));
    }
  }

  private long countDeadLetters() {
    cluster.loop.advanceMs(5000);
    return cluster.sumStatistic(DEAD_LETTERS, ShardQueueStats::getReadyCount);
  }
}
