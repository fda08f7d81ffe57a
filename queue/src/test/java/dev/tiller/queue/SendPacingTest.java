package dev.tiller.queue;

import static dev.tiller.queue.TestCluster.DISPATCH;
import static dev.tiller.queue.TestCluster.TIMING;
import static dev.tiller.queue.TestCluster.createMessage;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.wire.OutgoingMessage;
import dev.tiller.testsupport.RecordingCall;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SendPacingTest {
  private static final OutgoingMessage LARGE_MESSAGE =
      createMessage(DISPATCH, "k", "x".repeat(250_000));

  private final TestCluster cluster = new TestCluster();
  private final TestProducer floodingProducer = cluster.openProducer(DISPATCH);
  private final TestProducer quietProducer = cluster.openProducer(DISPATCH);
  private int quietSequence;

  @BeforeEach
  void shrinkWindow() {
    commitBatches(10 * TIMING.targetQueueingDelayMs());
  }

  @Test
  void largeSendWaitsAfterItsPredecessorHasCommittedAndIsOvertakenBySmallSend() {
    RecordingCall first = floodingProducer.send(1, LARGE_MESSAGE, LARGE_MESSAGE);
    RecordingCall second = floodingProducer.send(3, LARGE_MESSAGE);

    assertThat(first.getFinalResponse().getSend().getThrottled()).isFalse();
    assertThat(sendSmallMessage().getFinalResponse().hasSend()).isTrue();
    assertThat(second.isEnded()).isFalse();

    cluster.loop.advanceMs(200);
    assertThat(second.getFinalResponse().getSend().getThrottled()).isTrue();
  }

  @Test
  void latencyAboveTheTargetEndsThePacingWhileNoSendsWait() {
    commitBatches(TIMING.targetQueueingDelayMs() + 1);

    floodingProducer.send(1, LARGE_MESSAGE, LARGE_MESSAGE);

    assertThat(floodingProducer.send(3, LARGE_MESSAGE).getFinalResponse().hasSend()).isTrue();
  }

  private void commitBatches(long latencyMs) {
    for (int count = 0; count < 50; count++) {
      cluster.getShard(DISPATCH).store.setCommitsPaused(true);
      sendSmallMessage();
      cluster.loop.advanceMs(latencyMs);
      cluster.getShard(DISPATCH).store.setCommitsPaused(false);
      cluster.loop.runUntilIdle();
    }
  }

  private RecordingCall sendSmallMessage() {
    return quietProducer.send(++quietSequence, createMessage(DISPATCH, "q", "x"));
  }
}
