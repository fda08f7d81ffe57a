package dev.tiller.queue;

import static dev.tiller.queue.TestCluster.AUDIT;
import static dev.tiller.queue.TestCluster.BILLING;
import static dev.tiller.queue.TestCluster.DISPATCH;
import static dev.tiller.queue.TestCluster.createMessage;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.wire.Grant;
import dev.tiller.protocol.wire.OutgoingMessage;
import dev.tiller.protocol.wire.Subscribe;
import dev.tiller.queue.flow.FlowSettings;
import dev.tiller.queue.runtime.QueueServiceSettings;
import dev.tiller.testsupport.RecordingCall;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FlowControlTest {
  private static final OutgoingMessage LARGE_MESSAGE =
      createMessage(DISPATCH, "large", "x".repeat(100_000));

  private final TestCluster cluster =
      new TestCluster(
          new QueueServiceSettings(
              TestCluster.TIMING,
              QueueServiceSettings.DEFAULT.sizes(),
              TestCluster.PREPARES,
              new FlowSettings(64_000, 10_000)),
          64 << 20);

  @Test
  void slowBatchesDelayNoSend() {
    TestProducer producer = cluster.openProducer(DISPATCH);
    for (int sequence = 1; sequence < 100; sequence += 2) {
      cluster.getShard(DISPATCH).store.setCommitsPaused(true);
      producer.send(sequence, LARGE_MESSAGE);
      RecordingCall send = producer.send(sequence + 1, LARGE_MESSAGE);
      cluster.loop.advanceMs(sequence % 10 == 1 ? 1 : 200);
      cluster.getShard(DISPATCH).store.setCommitsPaused(false);
      cluster.loop.runUntilIdle();

      assertThat(send.getFinalResponse().hasSend()).isTrue();
      assertThat(send.getFinalResponse().getSend().getThrottled()).isFalse();
    }
  }

  @Test
  void floodDelaysNoCommitAndAnotherQueueForOneTurn() {
    TestWorker worker = cluster.subscribeWorker(DISPATCH, 1);
    TestProducer producer = cluster.openProducer(DISPATCH);
    cluster.getShard(DISPATCH).store.setWritePressure(1);
    producer.send(1, LARGE_MESSAGE);
    RecordingCall waitingSend = producer.send(2, LARGE_MESSAGE);

    RecordingCall quietSend = sendSmallMessage(AUDIT);
    RecordingCall commit = worker.commit(worker.takeOnlyGrant(), createOutputs(1));
    assertThat(commit.getFinalResponse().hasCommit()).isTrue();
    // At this pressure, the shard admits one slice in 100 ms, and the flood needs 150 slices.
    cluster.loop.advanceMs(200);
    assertThat(quietSend.getFinalResponse().hasSend()).isTrue();
    cluster.loop.advanceMs(1000);
    assertThat(waitingSend.isEnded()).isFalse();

    endWritePressure(DISPATCH);
    assertThat(waitingSend.getFinalResponse().getSend().getThrottled()).isTrue();
  }

  @Test
  void floodingSessionKeepsItsOrderIsOvertakenByAnotherAndIsRefusedBeyondMemory() {
    TestProducer floodingProducer = cluster.openProducer(DISPATCH);
    TestProducer otherProducer = cluster.openProducer(DISPATCH);
    cluster.getShard(DISPATCH).store.setCommitsPaused(true);
    List<String> acceptedBodies = new ArrayList<>();
    for (int sequence = 1; sequence <= 100; sequence++) {
      String body = sequence + "x".repeat(100_000);
      if (!floodingProducer.send(sequence, createMessage(DISPATCH, "k", body)).isEnded()) {
        acceptedBodies.add(body);
      }
    }
    otherProducer.send(1, createMessage(DISPATCH, "k", "other"));
    cluster.getShard(DISPATCH).store.setCommitsPaused(false);
    cluster.loop.advanceMs(100);

    List<String> bodies = cluster.subscribeWorker(DISPATCH, 1).drainMessages();
    assertThat(acceptedBodies).hasSizeBetween(20, 99);
    assertThat(bodies.indexOf("other")).isBetween(0, 9);
    assertThat(bodies).filteredOn(body -> !body.equals("other")).isEqualTo(acceptedBodies);
  }

  @Test
  void pressureThatSlowsSendsWithholdsNoOrdinaryGrant() {
    cluster.sendToKeys(DISPATCH, "k", 100, 0);
    cluster.getShard(DISPATCH).store.setWritePressure(0.6);
    TestWorker worker = cluster.subscribeWorker(DISPATCH, 1);

    for (int count = 0; count < 100; count++) {
      RecordingCall commit = worker.commit(worker.takeOnlyGrant(), createOutputs(1));
      assertThat(commit.getFinalResponse().hasCommit()).isTrue();
      worker.addCredit(1);
    }
  }

  @Test
  void sessionKeepsItsOrderAcrossQueues() {
    TestProducer producer = cluster.openProducer(DISPATCH);
    cluster.getShard(DISPATCH).store.setWritePressure(1);
    producer.send(1, LARGE_MESSAGE);
    producer.send(2, LARGE_MESSAGE);
    RecordingCall lastSend = producer.send(3, createMessage(AUDIT, "k", "x"));
    assertThat(lastSend.isEnded()).isFalse();

    endWritePressure(DISPATCH);

    assertThat(lastSend.getFinalResponse().hasSend()).isTrue();
  }

  @Test
  void smallOutputsToASaturatedShardSlowOnlyTheirSourceQueue() {
    cluster.sendToKeys(DISPATCH, "k", 10, 0);
    TestWorker worker = cluster.subscribeWorker(DISPATCH, 9);
    cluster.getShard(BILLING).store.setWritePressure(1);

    List<RecordingCall> commits =
        worker.takeGrants().stream()
            .map(grant -> worker.commit(grant, createOutputs(300)))
            .toList();
    worker.addCredit(1);

    assertThat(commits.get(8).isEnded()).isFalse();
    assertThat(worker.takeGrants()).isEmpty();
    assertThat(sendSmallMessage(AUDIT).isEnded()).isTrue();
    assertThat(cluster.subscribeWorker(AUDIT, 1).takeGrants()).hasSize(1);

    endWritePressure(BILLING);
    cluster.loop.advanceMs(4000);
    assertThat(commits).allMatch(commit -> commit.getFinalResponse().hasCommit());
    assertThat(worker.takeGrants()).hasSize(1);
  }

  @Test
  void waitingCommitStartsBeforeItsLeaseExpires() {
    cluster.sendToKeys(DISPATCH, "k", 2, 0);
    TestWorker worker =
        cluster.subscribeWorker(
            Subscribe.newBuilder()
                .addQueueIds(DISPATCH)
                .setCredit(2)
                .setMaxRunLength(1)
                .setLeaseMs(1000));
    List<Grant> grants = worker.takeGrants();
    cluster.getShard(DISPATCH).store.setWritePressure(1);
    worker.commit(grants.get(0), createOutputs(300));
    RecordingCall commit = worker.commit(grants.get(1), createOutputs(300));
    assertThat(commit.isEnded()).isFalse();

    cluster.loop.advanceMs(500);

    assertThat(commit.getFinalResponse().hasCommit()).isTrue();
  }

  @Test
  void amplifyingQueueDelaysItsGrantsInsteadOfItsCommitsEvenAfterAPause() {
    TestWorker worker = commitOutputs(300, 300);
    cluster.getShard(DISPATCH).store.setWritePressure(1);

    worker.addCredit(5);
    RecordingCall commit = worker.commit(worker.takeOnlyGrant(), createOutputs(300));

    assertThat(commit.getFinalResponse().hasCommit()).isTrue();
    assertThat(worker.takeGrants()).isEmpty();
  }

  @Test
  void amplifyingQueueWaitsForTheAdmissionRate() {
    TestWorker worker = commitOutputs(300, 300);
    sendUnderWriteDelay(200);

    worker.addCredit(5);
    cluster.loop.advanceMs(500);

    assertThat(worker.takeGrants()).hasSize(1);
  }

  /** The numbers count commits: amplifying, ordinary, and amplifying again. */
  @ParameterizedTest
  @CsvSource({"0, 2, 1", "1, 120, 1", "2, 120, 0"})
  void grantsPayNoExcessForRareAmplifyingCommits(int firstCount, int ordinaryCount, int lastCount) {
    int[] outputCounts = new int[firstCount + ordinaryCount + lastCount];
    Arrays.fill(outputCounts, 300);
    Arrays.fill(outputCounts, firstCount, firstCount + ordinaryCount, 1);
    TestWorker worker = commitOutputs(outputCounts);
    cluster.getShard(DISPATCH).store.setWritePressure(1);

    worker.addCredit(5);

    assertThat(worker.takeGrants()).hasSize(5);
  }

  @Test
  void grantsPayTheExcessIfEverySecondCommitAmplifies() {
    TestWorker worker = commitOutputs(300, 1, 300, 1);
    cluster.getShard(DISPATCH).store.setWritePressure(1);

    worker.addCredit(5);

    assertThat(worker.takeGrants()).hasSize(1);
  }

  /** Three outputs add 4 KiB to a message's cost, and a burst has 16,000 bytes. */
  @ParameterizedTest
  @CsvSource({"0, 20", "200, 3"})
  void amplifyingRunsShortenOnlyWhileAdmissionIsLimited(int writeDelayMs, int expectedLength) {
    cluster.sendMessages(DISPATCH, "k", Collections.nCopies(60, "x").toArray(String[]::new));
    TestWorker worker =
        cluster.subscribeWorker(Subscribe.newBuilder().addQueueIds(DISPATCH).setMaxRunLength(20));
    for (int runCount = 0; runCount < 2; runCount++) {
      worker.addCredit(1);
      worker.commit(worker.takeOnlyGrant(), createOutputs(3 * 20));
      cluster.loop.advanceMs(1000);
    }
    sendUnderWriteDelay(writeDelayMs);

    worker.addCredit(1);
    cluster.loop.advanceMs(100);

    assertThat(worker.takeOnlyGrant().getMessagesCount()).isEqualTo(expectedLength);
  }

  @Test
  void saturatedLoopAdmitsSendsToAQueueWithoutWorkers() {
    cluster.loop.setPollDelayMs(5);

    assertThat(sendBacklog().getFinalResponse().hasSend()).isTrue();
  }

  @Test
  void unsaturatedLoopAdmitsSendsToAQueueWithoutCredit() {
    cluster.loop.setPollDelayMs(1);
    cluster.subscribeWorker(DISPATCH, 1);

    assertThat(sendBacklog().getFinalResponse().hasSend()).isTrue();
  }

  @Test
  void saturatedLoopDelaysSendsForCreditOnlyWhileLeasesAreShort() {
    cluster.loop.setPollDelayMs(5);
    cluster.subscribeWorker(DISPATCH, 1);

    RecordingCall lastSend = sendBacklog();
    assertThat(lastSend.isEnded()).isFalse();

    cluster.loop.advanceMs(550);
    assertThat(lastSend.getFinalResponse().hasSend()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void congestedDiskAdmitsSendsToAQueueWithTooFewWorkers(int credit) {
    cluster.getShard(DISPATCH).store.setWriteDelayMs(32);
    cluster.sendToKeys(DISPATCH, "early", 2, 0);
    cluster.subscribeWorker(DISPATCH, credit);
    cluster.loop.advanceMs(40);

    assertThat(sendBacklog().getFinalResponse().hasSend()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"500, 0.5, 0.9", "3000, 0.95, 1.3"})
  void saturatedLoopStoresAsMuchAsItDeliversOnlyBehindAnOldTail(
      long tailAgeMs, double minRatio, double maxRatio) {
    createTail(tailAgeMs);
    cluster.loop.setPollDelayMs(5);

    assertThat(measureSendsPerCommit(400)).isBetween(minRatio, maxRatio);
  }

  @ParameterizedTest
  @CsvSource({"500, 0, 0.3", "3000, 0.5, 2"})
  void writePressureSlowsSendsAndDeliveriesAlikeOnlyBehindAnOldTail(
      long tailAgeMs, double minRatio, double maxRatio) {
    createTail(tailAgeMs);
    cluster.getShard(DISPATCH).store.setWritePressure(0.6);

    assertThat(measureSendsPerCommit(200, createMessage(AUDIT, "output", "x")))
        .isBetween(minRatio, maxRatio);
  }

  @Test
  void writePressureWithholdsNoGrantOfAnOldTailWithoutOutputs() {
    createTail(3000);
    TestWorker worker = cluster.subscribeWorker(DISPATCH, 1);
    cluster.loop.advanceMs(TestCluster.TIMING.tickMs());
    cluster.getShard(DISPATCH).store.setWritePressure(1);

    for (int count = 0; count < 100; count++) {
      assertThat(worker.commit(worker.takeOnlyGrant()).getFinalResponse().hasCommit()).isTrue();
      worker.addCredit(1);
    }
  }

  @Test
  void saturatedOutputQueueDoesNotSlowSendsBehindAnOldTail() {
    createTail(3000);
    cluster.getShard(BILLING).store.setWritePressure(0.55);

    assertThat(measureSendsPerCommit(1000, createOutputs(1))).isGreaterThan(0.95);
  }

  /** Makes one commit for each element, and returns a worker without credit beside ready keys. */
  private TestWorker commitOutputs(int... outputCounts) {
    cluster.sendToKeys(DISPATCH, "k", outputCounts.length + 8, 0);
    TestWorker worker = cluster.subscribeWorker(DISPATCH, 0);
    for (int outputCount : outputCounts) {
      worker.addCredit(1);
      worker.commit(worker.takeOnlyGrant(), createOutputs(outputCount));
      cluster.loop.advanceMs(outputCount > 1 ? 3000 : 10);
    }
    return worker;
  }

  private void sendUnderWriteDelay(int delayMs) {
    cluster.getShard(DISPATCH).store.setWriteDelayMs(delayMs);
    for (int sampleCount = 0; sampleCount < 4; sampleCount++) {
      sendSmallMessage(DISPATCH);
      cluster.loop.advanceMs(50);
    }
  }

  private void createTail(long ageMs) {
    cluster.sendToKeys(DISPATCH, "early", 300, 0);
    cluster.loop.advanceMs(TestCluster.TIMING.tickMs());
    cluster.sendToKeys(DISPATCH, "tail", 3000, 0);
    cluster.loop.advanceMs(ageMs);
  }

  /** Offers three sends per commit in the second half, and returns how many are stored. */
  private double measureSendsPerCommit(int maxCommitCount, OutgoingMessage... outputs) {
    TestWorker worker = cluster.subscribeWorker(DISPATCH, 10);
    TestProducer producer = cluster.openProducer(DISPATCH);
    List<RecordingCall> sends = new ArrayList<>();
    int warmupCount = maxCommitCount / 2;
    int commitCount = 0;
    while (commitCount < maxCommitCount) {
      for (Grant grant : worker.takeGrants()) {
        worker.commit(grant, outputs);
        worker.addCredit(1);
        commitCount++;
        while (sends.size() < 3 * (commitCount - warmupCount)) {
          int sequence = sends.size() + 1;
          sends.add(producer.send(sequence, createMessage(DISPATCH, "k" + sequence, "x")));
        }
      }
      cluster.loop.advanceMs(5);
    }
    return sends.stream().filter(RecordingCall::isEnded).count()
        / (double) (commitCount - warmupCount);
  }

  /** Sends about 50 rounds of messages, waits 400 ms, and returns the last send. */
  private RecordingCall sendBacklog() {
    TestProducer producer = cluster.openProducer(DISPATCH);
    List<RecordingCall> sends = new ArrayList<>();
    for (int sequence = 1; sequence <= 20; sequence++) {
      sends.add(
          producer.send(sequence, createMessage(DISPATCH, "k" + sequence, "x".repeat(100_000))));
    }
    cluster.loop.advanceMs(400);
    return sends.get(sends.size() - 1);
  }

  private void endWritePressure(int queueId) {
    cluster.getShard(queueId).store.setWritePressure(0);
    cluster.loop.advanceMs(1);
  }

  private RecordingCall sendSmallMessage(int queueId) {
    return cluster.openProducer(queueId).send(1, createMessage(queueId, "k", "x"));
  }

  private static OutgoingMessage[] createOutputs(int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> createMessage(BILLING, "k" + index, "x"))
        .toArray(OutgoingMessage[]::new);
  }
}
