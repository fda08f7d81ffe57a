package dev.tiller.queue;

import static dev.tiller.queue.TestCluster.AUDIT;
import static dev.tiller.queue.TestCluster.BILLING;
import static dev.tiller.queue.TestCluster.DISPATCH;
import static dev.tiller.queue.TestCluster.TRACKING;
import static dev.tiller.queue.TestCluster.createMessage;
import static dev.tiller.queue.TestCluster.getFailureCode;
import static org.assertj.core.api.Assertions.assertThat;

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
  void commitsAreRefusedAndGrantsPauseOnlyForTheQueueWhoseOutputsWait(int otherOutputQueueId) {
    cluster.sendToKeys(DISPATCH, "k", REQUEST_COUNT + 1, 0);
    TestWorker worker = cluster.subscribeWorker(DISPATCH, REQUEST_COUNT);
    OutgoingMessage[] outputs = createMessages(otherOutputQueueId);
    outputs[0] = createMessage(BILLING, "b", "");
    destination.setReachable(false);
    List<Grant> grants = worker.takeGrants();
    List<RecordingCall> commits =
        grants.stream().map(grant -> worker.commit(grant, outputs)).toList();
    worker.addCredit(1);

    assertThat(getFailureCode(commits.get(REQUEST_COUNT - 1))).isEqualTo(FailureCode.OVERLOADED);
    assertThat(commits.stream().filter(call -> !call.isEnded()).count() * outputs.length)
        .isLessThanOrEqualTo(MAX_RECORD_COUNT);
    assertThat(worker.takeGrants()).isEmpty();
    assertOtherQueueCommitsToAnotherShard();

    destination.setReachable(true);
    cluster.loop.advanceMs(1000);
    assertThat(worker.takeGrants()).hasSize(1);
    assertThat(worker.commit(grants.get(REQUEST_COUNT - 1), outputs).getFinalResponse().hasCommit())
        .isTrue();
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
