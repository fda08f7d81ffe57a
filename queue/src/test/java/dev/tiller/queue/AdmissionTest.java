package dev.tiller.queue;

import static dev.tiller.queue.TestCluster.AUDIT;
import static dev.tiller.queue.TestCluster.BILLING;
import static dev.tiller.queue.TestCluster.DISPATCH;
import static dev.tiller.queue.TestCluster.TINY_SIZES;
import static dev.tiller.queue.TestCluster.createMessage;
import static dev.tiller.queue.TestCluster.getFailureCode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.OutgoingMessage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AdmissionTest {
  private final TestCluster cluster = new TestCluster(TINY_SIZES, 1 << 20);

  @Test
  void fullDiskRefusesSendsButNotCommitsOrTransfers() {
    cluster.sendMessages(DISPATCH, "k", "1");
    cluster.shards.forEach(shard -> shard.store.setDiskFull(true));
    TestWorker worker = cluster.subscribeWorker(DISPATCH, 1);

    assertThat(
            getFailureCode(
                cluster.openProducer(DISPATCH).send(1, createMessage(DISPATCH, "k", "2"))))
        .isEqualTo(FailureCode.OVERLOADED);
    worker.commit(worker.takeOnlyGrant(), createMessage(BILLING, "k", "output"));
    assertThat(cluster.subscribeWorker(BILLING, 1).drainMessages()).containsExactly("output");
  }

  @Test
  void overloadRefusesTheFloodedQueueButNotAQuietOne() {
    cluster.sendMessages(DISPATCH, "k", "1", "2", "3", "4");
    cluster.getShard(DISPATCH).store.setOverloaded(true);
    TestProducer producer = cluster.openProducer(DISPATCH);

    assertThat(getFailureCode(producer.send(1, createMessage(DISPATCH, "k", "5"))))
        .isEqualTo(FailureCode.OVERLOADED);
    assertThat(producer.send(1, createMessage(AUDIT, "k", "1")).getFinalResponse().hasSend())
        .isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {DISPATCH, BILLING})
  void depthLimitRefusesDirectAndForwardedSendsUntilTheQueueDrains(int homeQueueId) {
    cluster.catalog.editSettings(DISPATCH, settings -> settings.setMaxDepth(2));
    TestProducer producer = cluster.openProducer(homeQueueId);
    OutgoingMessage message = createMessage(DISPATCH, "k", "x");
    producer.send(1, message, message);
    cluster.loop.advanceMs(1000);

    assertThat(getFailureCode(producer.send(3, message))).isEqualTo(FailureCode.OVERLOADED);
    assertThat(producer.send(2, message).getFinalResponse().getSend().getDuplicateCount())
        .isEqualTo(1);
    assertThat(cluster.subscribeWorker(DISPATCH, 1).drainMessages()).hasSize(2);
    cluster.loop.advanceMs(100);
    assertThat(producer.send(3, message).getFinalResponse().hasSend()).isTrue();
  }
}
