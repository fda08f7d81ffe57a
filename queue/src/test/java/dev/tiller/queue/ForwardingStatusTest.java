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
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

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
  @ExpectedToFail(
      value = "A destination reports a full disk and a reached max_depth in the same field",
      withExceptions = AssertionFailedError.class)
  void reportsAQueueBelowMaxDepthOnAFullDisk() {
    cluster.catalog.editSettings(BILLING, settings -> settings.setMaxDepth(1000));
    destination.store.setDiskFull(true);

    repeatRefusedSend();

    assertThat(source.service.isRefusingForwarding()).isTrue();
  }

  /** The first send exceeds a queue's allowance, and its response reports the refusal. */
  private void repeatRefusedSend() {
    TestProducer producer = cluster.openProducer(DISPATCH);
    producer.send(1, createMessage(BILLING, "k", "x".repeat(70_000)));
    for (int attempt = 0; attempt < 3; attempt++) {
      cluster.loop.advanceMs(1000);
      FailureCode code = getFailureCode(producer.send(2, createMessage(BILLING, "k", "2")));
      checkState(code == FailureCode.OVERLOADED, "the send's failure code is %s", code);
    }
  }
}
