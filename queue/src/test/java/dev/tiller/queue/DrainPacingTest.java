package dev.tiller.queue;

import static dev.tiller.queue.TestCluster.AUDIT;
import static dev.tiller.queue.TestCluster.DISPATCH;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.queue.runtime.QueueServiceSettings;
import java.util.Collections;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DrainPacingTest {
  private static final int BACKLOG_COUNT = 200;
  private static final long MIN_AGE_MS = 10_000;

  private final TestCluster cluster =
      new TestCluster(
          new QueueServiceSettings(
              TestCluster.TIMING,
              new QueueServiceSettings.Sizes(4, 4096, 1000, 4096, 4096, 1 << 20, 1300, 2),
              TestCluster.STAGING,
              QueueServiceSettings.DEFAULT.bulkLoad(),
              new QueueServiceSettings.Drain(MIN_AGE_MS, 10, 4)),
          16 << 20);

  @BeforeEach
  void sendBacklog() {
    sendUnkeyedMessages(DISPATCH, BACKLOG_COUNT);
  }

  @Test
  void recentBacklogIsNotPaced() {
    assertThat(cluster.subscribeWorker(DISPATCH, 1000).takeGrants()).hasSize(BACKLOG_COUNT);
  }

  @Test
  void oldBacklogIsPacedUntilTheBrokerReceivesNoMessages() {
    TestWorker worker = startDrain();

    cluster.loop.advanceMs(1000);
    assertThat(worker.takeGrants()).hasSizeBetween(9, 11);

    cluster.loop.advanceMs(1100);
    assertThat(worker.takeGrants()).hasSizeGreaterThan(BACKLOG_COUNT - 30);
  }

  @Test
  void pacedQueueIsGrantedAsManyMessagesAsItReceives() {
    TestWorker worker = startDrain();

    for (int round = 0; round < 10; round++) {
      sendUnkeyedMessages(DISPATCH, 10);
      cluster.loop.advanceMs(10);
    }

    assertThat(worker.takeGrants()).hasSizeBetween(100, 102);
  }

  @Test
  void newMessagesOfAnotherQueueDoNotWait() {
    startDrain();
    TestWorker worker = cluster.subscribeWorker(AUDIT, 1000);

    sendUnkeyedMessages(AUDIT, 50);

    assertThat(worker.takeGrants()).hasSize(50);
  }

  /** Returns a worker that has used the initial burst. */
  private TestWorker startDrain() {
    cluster.loop.advanceMs(MIN_AGE_MS);
    TestWorker worker = cluster.subscribeWorker(DISPATCH, 1000);
    assertThat(worker.takeGrants()).hasSize(16);
    return worker;
  }

  private void sendUnkeyedMessages(int queueId, int count) {
    cluster.sendMessages(queueId, "", Collections.nCopies(count, "x").toArray(String[]::new));
  }
}
