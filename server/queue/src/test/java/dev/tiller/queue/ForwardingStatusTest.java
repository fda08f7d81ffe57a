package dev.tiller.queue;

import static com.google.common.base.Preconditions.checkState;
import static dev.tiller.queue.TestCluster.BILLING;
import static dev.tiller.queue.TestCluster.DISPATCH;
import static dev.tiller.queue.TestCluster.createMessage;
import static dev.tiller.queue.TestCluster.getFailureCode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.shard.DiskReserve;
import org.junit.jupiter.api.Test;

/** What a producer's shard reports while it refuses sends for another shard. */
class ForwardingStatusTest {
  private final TestCluster cluster = new TestCluster();
  private final TestShard source = cluster.getShard(DISPATCH);
  private final TestShard destination = cluster.getShard(BILLING);

  @Test
  void reportsAFullDestinationUntilTheRefusalsEnd() {
    destination.store.setDiskFull(true);

    repeatRefusedSend();
    assertThat(source.service.isRefusingForwarding()).isTrue();
    cluster.loop.advanceMs(5000);

    assertThat(source.service.isRefusingForwarding()).isFalse();
  }

  @Test
  void doesNotReportAQueueAtMaxDepth() {
    cluster.catalog.editSettings(BILLING, settings -> settings.setMaxDepth(1));

    repeatRefusedSend();

    assertThat(source.service.isRefusingForwarding()).isFalse();
  }

  @Test
  void reportsAQueueBelowMaxDepthThatHasUsedItsAllowance() {
    cluster.catalog.editSettings(BILLING, settings -> settings.setMaxDepth(1000));
    destination.store.setDiskReserve(DiskReserve.LOW);

    repeatRefusedSend();

    assertThat(source.service.isRefusingForwarding()).isTrue();
  }

  @Test
  void reportsAQueueBelowMaxDepthOnAFullDisk() {
    cluster.catalog.editSettings(BILLING, settings -> settings.setMaxDepth(1000));
    destination.store.setDiskFull(true);

    repeatRefusedSend();

    assertThat(source.service.isRefusingForwarding()).isTrue();
  }

  @Test
  void doesNotReportAQueueAtMaxDepthOnceTheDiskHasSpace() {
    cluster.catalog.editSettings(BILLING, settings -> settings.setMaxDepth(1));
    destination.store.setDiskFull(true);
    TestProducer producer = repeatRefusedSend();

    destination.store.setDiskFull(false);
    repeatRefusedSend(producer, 6);

    assertThat(source.service.isRefusingForwarding()).isFalse();
  }

  @Test
  void reportsASendThatWaitsForAnUnavailableShardUntilItIsStored() {
    destination.setReachable(false);
    cluster.openProducer(DISPATCH).send(1, createMessage(BILLING, "k", "1"));
    cluster.loop.advanceMs(3000);
    assertThat(source.service.isRefusingForwarding()).isTrue();
    assertThat(source.service.isRefusingCommits()).isFalse();

    destination.setReachable(true);
    cluster.loop.advanceMs(1000);

    assertThat(source.service.isRefusingForwarding()).isFalse();
  }

  /** The first send exceeds a queue's allowance, and its response reports the refusal. */
  private TestProducer repeatRefusedSend() {
    TestProducer producer = cluster.openProducer(DISPATCH);
    producer.send(1, createMessage(BILLING, "k", "x".repeat(70_000)));
    repeatRefusedSend(producer, 3);
    return producer;
  }

  private void repeatRefusedSend(TestProducer producer, int attemptCount) {
    for (int attempt = 0; attempt < attemptCount; attempt++) {
      cluster.loop.advanceMs(1000);
      FailureCode code = getFailureCode(producer.send(2, createMessage(BILLING, "k", "2")));
      checkState(code == FailureCode.OVERLOADED, "the send's failure code is %s", code);
    }
  }
}
