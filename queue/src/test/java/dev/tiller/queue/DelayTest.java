package dev.tiller.queue;

import static dev.tiller.queue.TestCluster.DISPATCH;
import static dev.tiller.queue.TestCluster.TINY_SIZES;
import static dev.tiller.queue.TestCluster.createMessage;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.OutgoingMessage;
import dev.tiller.protocol.wire.ShardQueueStats;
import org.junit.jupiter.api.Test;

class DelayTest {
  private final TestCluster cluster = new TestCluster(TINY_SIZES, 1 << 20);

  @Test
  void delayedMessagesJoinTheirKeyWhenDueAcrossFailover() {
    cluster
        .openProducer(DISPATCH)
        .send(
            1,
            createDelayed("late", 30_000),
            createDelayed("a", 20_000),
            createDelayed("b", 20_000),
            createDelayed("c", 20_000),
            createDelayed("now", 0));
    cluster.loop.advanceMs(15_000);
    cluster.failOver(DISPATCH);
    TestWorker worker = cluster.subscribeWorker(DISPATCH, 1);
    assertThat(worker.drainMessages()).containsExactly("now");

    cluster.loop.advanceMs(4999);
    assertThat(worker.takeGrants()).isEmpty();
    cluster.loop.advanceMs(20);
    assertThat(worker.drainMessages()).containsExactly("a", "b", "c");
    cluster.loop.advanceMs(10_000);
    assertThat(worker.drainMessages()).containsExactly("late");
  }

  @Test
  void leftHalfForwardsTheDelayedMessagesOfTheRightHalf() {
    cluster.openProducer(DISPATCH).send(1, createDelayed("x", 1000));
    cluster.splitShard(RouteKeys.getQueueStart(DISPATCH));
    assertThat(cluster.sumStatistic(DISPATCH, ShardQueueStats::getDelayedCount)).isEqualTo(1);

    cluster.loop.advanceMs(2000);

    assertThat(cluster.subscribeWorker(DISPATCH, 1).drainMessages()).containsExactly("x");
    assertThat(cluster.sumStatistic(DISPATCH, ShardQueueStats::getDelayedCount)).isZero();
  }

  static OutgoingMessage createDelayed(String body, long delayMs) {
    return createMessage(DISPATCH, "k", body).toBuilder().setDelayMs(delayMs).build();
  }
}
