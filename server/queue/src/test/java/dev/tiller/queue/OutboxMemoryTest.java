package dev.tiller.queue;

import static dev.tiller.queue.TestCluster.AUDIT;
import static dev.tiller.queue.TestCluster.BILLING;
import static dev.tiller.queue.TestCluster.DISPATCH;
import static dev.tiller.queue.TestCluster.TRACKING;
import static dev.tiller.queue.TestCluster.createMessage;
import static dev.tiller.queue.TestCluster.getFailureCode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.Commit;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Grant;
import dev.tiller.protocol.wire.OutgoingMessage;
import dev.tiller.queue.runtime.QueueServiceSettings;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.testsupport.RecordingCall;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Records for an unavailable shard take a bounded part of the memory for leases. */
class OutboxMemoryTest {
  /** The memory for leases has room for about 6,800 records, and the outbox for a quarter. */
  private static final int MEMORY_BYTES = 4 << 20;

  private static final int MAX_RECORD_COUNT = 1800;
  private static final int REQUEST_COUNT = 100;

  private final TestCluster cluster =
      new TestCluster(QueueServiceSettings.DEFAULT.sizes(), MEMORY_BYTES);
  private final TestShard source = cluster.getShard(DISPATCH);
  private final TestShard destination = cluster.getShard(BILLING);

  @ParameterizedTest
  @ValueSource(ints = {BILLING, TRACKING})
  void commitsAreRefusedWithoutLosingAnAttemptOnlyIfTheirOutputsWouldWait(int otherOutputQueueId) {
    cluster.sendToKeys(DISPATCH, "k", REQUEST_COUNT, 0);
    TestWorker worker = cluster.subscribeWorker(DISPATCH, REQUEST_COUNT);
    OutgoingMessage[] outputs = createMessages(otherOutputQueueId);
    outputs[0] = createMessage(BILLING, "b", "");
    destination.setReachable(false);
    List<Grant> grants = worker.takeGrants();
    List<RecordingCall> commits =
        grants.stream().map(grant -> worker.commit(grant, outputs)).toList();

    assertThat(getFailureCode(commits.get(REQUEST_COUNT - 1))).isEqualTo(FailureCode.OVERLOADED);
    assertThat(commits.stream().filter(call -> !call.isEnded()).count() * outputs.length)
        .isLessThanOrEqualTo(MAX_RECORD_COUNT);
    assertOtherQueueCommitsToAnotherShard();

    cluster.failOver(DISPATCH);
    destination.setReachable(true);
    cluster.loop.advanceMs(2 * TestCatalog.LEASE_MS);
    Grant redelivery = cluster.subscribeWorker(DISPATCH, 1).takeOnlyGrant();
    assertThat(redelivery.getAttempt()).isEqualTo(1);
    assertThat(worker.commit(redelivery, outputs).getFinalResponse().hasCommit()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sendsOfManySessionsAreRefusedBeforeGrantsStop(boolean failover) {
    destination.setReachable(false);
    for (int index = 0; index < REQUEST_COUNT; index++) {
      cluster.openProducer(DISPATCH).send(1, createMessages(BILLING));
    }
    if (failover) {
      cluster.failOver(DISPATCH);
      cluster.loop.advanceMs(1000);
    }

    RecordingCall send = cluster.openProducer(DISPATCH).send(1, createMessage(BILLING, "b", ""));

    assertThat(getFailureCode(send)).isEqualTo(FailureCode.OVERLOADED);
    assertThat(source.countRows(Tables.OUTBOX)).isLessThanOrEqualTo(MAX_RECORD_COUNT);
    assertOtherQueueCommitsToAnotherShard();
  }

  @Test
  void sendsBehindAWaitingSendOfTheirSessionAreRefused() {
    destination.setReachable(false);
    TestProducer producer = cluster.openProducer(DISPATCH);
    producer.send(1, createMessage(BILLING, "b", ""));
    OutgoingMessage[] messages = createMessages(TRACKING);

    List<RecordingCall> sends =
        IntStream.range(0, REQUEST_COUNT)
            .mapToObj(index -> producer.send(2 + (long) index * messages.length, messages))
            .toList();

    assertThat(sends)
        .filteredOn(RecordingCall::isEnded)
        .extracting(TestCluster::getFailureCode)
        .contains(FailureCode.OVERLOADED);
    assertOtherQueueCommitsToAnotherShard();
  }

  @Test
  void largeSendsForSeveralUnavailableShardsLeaveRoomForOthers() {
    assertThat(cluster.splitShard(RouteKeys.getQueueStart(BILLING + 1))).isTrue();
    cluster.catalog.putQueue(BILLING + 1, "second");
    for (int queueId : List.of(BILLING, BILLING + 1)) {
      cluster.getShard(queueId).setReachable(false);
      OutgoingMessage[] messages =
          Collections.nCopies(400, createMessage(queueId, "b", "")).toArray(OutgoingMessage[]::new);
      for (int index = 0; index < 6; index++) {
        cluster.openProducer(DISPATCH).send(1, messages);
        cluster.loop.advanceMs(500);
      }
    }

    assertOtherQueueCommitsToAnotherShard();
  }

  @Test
  void heldKeysOfOneQueueLeaveMemoryForTheLeasesOfOthers() {
    cluster.sendToKeys(DISPATCH, "k", 30, 0);
    TestWorker worker = cluster.subscribeWorker(DISPATCH, 30);
    destination.setReachable(false);
    cluster.catalog.putQueue(AUDIT + 1, "held");
    cluster.subscribeWorker(AUDIT + 1, 10);
    for (Grant grant : worker.takeGrants()) {
      String prefix = grant.getLease().getKey().toStringUtf8().repeat(300);
      Commit.Builder commit = TestWorker.createCommit(grant, createMessage(BILLING, "b", ""));
      IntStream.range(0, 140)
          .forEach(index -> commit.addOutputs(createMessage(AUDIT + 1, prefix + index, "")));
      worker.commit(commit);
    }
    cluster.loop.advanceMs(3000);

    cluster.sendToKeys(AUDIT, "a", 20, 0);

    assertThat(cluster.metrics.heldKeys.count()).isPositive();
    assertThat(cluster.subscribeWorker(AUDIT, 20).takeGrants()).hasSize(20);
  }

  private void assertOtherQueueCommitsToAnotherShard() {
    cluster.sendMessages(AUDIT, "a", "input");
    TestWorker worker = cluster.subscribeWorker(AUDIT, 1);
    RecordingCall commit = worker.commit(worker.takeOnlyGrant(), createMessage(TRACKING, "t", ""));
    cluster.loop.advanceMs(1000);
    assertThat(commit.getFinalResponse().hasCommit()).isTrue();
  }

  private static OutgoingMessage[] createMessages(int queueId) {
    return Collections.nCopies(100, createMessage(queueId, "b", ""))
        .toArray(OutgoingMessage[]::new);
  }
}
