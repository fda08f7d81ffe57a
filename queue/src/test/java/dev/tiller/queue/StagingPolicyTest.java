package dev.tiller.queue;

import static dev.tiller.queue.TestCluster.BILLING;
import static dev.tiller.queue.TestCluster.DISPATCH;
import static dev.tiller.queue.TestCluster.TIMING;
import static dev.tiller.queue.TestCluster.TRACKING;
import static dev.tiller.queue.TestCluster.createMessage;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.queue.runtime.QueueServiceSettings;
import dev.tiller.queue.runtime.Tables;
import org.junit.jupiter.api.Test;

class StagingPolicyTest {
  private static final QueueServiceSettings.Staging STAGING =
      new QueueServiceSettings.Staging(200, 100_000, 2000, 60_000);

  private final TestCluster cluster =
      new TestCluster(
          new QueueServiceSettings(
              TIMING,
              QueueServiceSettings.DEFAULT.sizes(),
              STAGING,
              QueueServiceSettings.DEFAULT.flow()),
          16 << 20);
  private final TestWorker worker = cluster.subscribeWorker(DISPATCH, 10);

  @Test
  void busyBrokerStagesBodiesForBusyQueuesOnly() {
    commitOutputs();
    assertThat(cluster.getShard(BILLING).countRows(Tables.BODY)).isZero();

    cluster.loop.advanceMs(TIMING.tickMs());
    commitOutputs();

    assertThat(cluster.getShard(BILLING).countRows(Tables.BODY)).isEqualTo(1);
    assertThat(cluster.getShard(TRACKING).countRows(Tables.BODY)).isZero();
  }

  private void commitOutputs() {
    cluster.sendMessages(DISPATCH, "k", "input");
    worker.commit(
        worker.takeOnlyGrant(),
        createMessage(BILLING, "b", "x".repeat(100_000)),
        createMessage(TRACKING, "t", "x".repeat(STAGING.minBodyBytes())));
  }
}
