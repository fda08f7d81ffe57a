package dev.tiller.queue;

import static dev.tiller.queue.TestCluster.BILLING;
import static dev.tiller.queue.TestCluster.DISPATCH;
import static dev.tiller.queue.TestCluster.TINY_SIZES;
import static dev.tiller.queue.TestCluster.createMessage;
import static dev.tiller.queue.TestCluster.getFailureCode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.OutgoingMessage;
import java.util.List;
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
  void lowDiskReserveSlowsGrantsWithoutStoppingThem() {
    cluster.sendMessages(DISPATCH, "a", "1");
    cluster.sendMessages(DISPATCH, "b", "2");
    cluster.shards.forEach(shard -> shard.store.setDrainBytesPerMs(512));

    TestWorker worker = cluster.subscribeWorker(DISPATCH, 2);
    worker.commit(worker.takeOnlyGrant());
    cluster.loop.advanceMs(100);

    assertThat(worker.drainMessages()).hasSize(1);
  }

  @Test
  void grantsOnAFullDiskFollowTheDrainRate() {
    for (int index = 0; index < 100; index++) {
      cluster.sendMessages(DISPATCH, "k" + index, "x".repeat(7000));
    }
    cluster.shards.forEach(shard -> shard.store.setDrainBytesPerMs(10_000));

    TestWorker worker = cluster.subscribeWorker(DISPATCH, 100);
    cluster.loop.advanceMs(50);

    assertThat(worker.takeGrants()).hasSizeBetween(45, 60);
  }

  @Test
  void twoFullShardsReleaseEachOthersHeldOutputs() {
    cluster.sendMessages(DISPATCH, "k", "input");
    cluster.sendMessages(BILLING, "k", "input");
    cluster.shards.forEach(shard -> shard.store.setDiskFull(true));
    List<TestWorker> workers =
        List.of(cluster.subscribeWorker(DISPATCH, 2), cluster.subscribeWorker(BILLING, 2));
    cluster.shards.forEach(shard -> shard.setReachable(false));
    for (TestWorker worker : workers) {
      worker.commit(
          worker.takeOnlyGrant(),
          createMessage(DISPATCH, "o", "x"),
          createMessage(BILLING, "o", "x"));
    }

    cluster.shards.forEach(shard -> shard.setReachable(true));
    cluster.loop.advanceMs(500);

    assertThat(workers).allMatch(worker -> worker.drainMessages().equals(List.of("x", "x")));
  }

  @Test
  void overloadRefusesALargeSendButNotASmallOne() {
    cluster.getShard(DISPATCH).store.setOverloaded(true);
    TestProducer producer = cluster.openProducer(DISPATCH);
    OutgoingMessage message = createMessage(DISPATCH, "k", "x");

    assertThat(getFailureCode(producer.send(1, message, message)))
        .isEqualTo(FailureCode.OVERLOADED);
    assertThat(producer.send(1, message).getFinalResponse().hasSend()).isTrue();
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
