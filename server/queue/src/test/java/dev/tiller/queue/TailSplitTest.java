package dev.tiller.queue;

import static dev.tiller.queue.TestCluster.DISPATCH;
import static dev.tiller.queue.TestCluster.TINY_SIZES;
import static dev.tiller.queue.TestCluster.createMessage;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.OutgoingMessage;
import dev.tiller.queue.runtime.Tables;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Splits inside a partition of a tail, while more messages arrive per commit than one read has. */
class TailSplitTest {
  private static final long SPLIT_KEY = RouteKeys.ofHash(DISPATCH, 1 << 28);
  private static final int BACKLOG_COUNT = 1000;
  private static final int MESSAGES_PER_ROUND = 200;
  private static final int MAX_ROUND_COUNT = 100;

  private final TestCluster cluster = new TestCluster(TINY_SIZES, 16 << 20);
  private final TestShard shard = cluster.getShard(DISPATCH);

  @Test
  void partitionIsCopiedFasterThanMessagesArrive() {
    cluster.sendToKeys(DISPATCH, "old", BACKLOG_COUNT, 0);
    TestProducer producer = cluster.openProducer(DISPATCH);
    shard.store.setCommitsPaused(true);
    assertThat(cluster.splitShard(SPLIT_KEY)).isFalse();
    int sentCount = 0;

    while (!hasPartitionAtSplitKey()) {
      assertThat(sentCount).isLessThan(MAX_ROUND_COUNT * MESSAGES_PER_ROUND);
      commitSealedBatches();
      producer.send(sentCount + 1, createMessages(sentCount));
      sentCount += MESSAGES_PER_ROUND;
      cluster.loop.advanceMs(50);
    }

    assertThat(sentCount).isPositive();
    shard.resumeCommits();
    assertThat(cluster.splitShard(SPLIT_KEY)).isTrue();
    assertThat(cluster.subscribeWorker(DISPATCH, 100).drainMessages())
        .doesNotHaveDuplicates()
        .hasSize(BACKLOG_COUNT + sentCount);
  }

  /** Such a partition starts only after the divided one is gone. */
  private boolean hasPartitionAtSplitKey() {
    return shard.rows.keySet().stream()
        .anyMatch(key -> key.table() == Tables.TAIL && key.routeKey() == SPLIT_KEY);
  }

  private void commitSealedBatches() {
    shard.pauseCommitsAfter(shard.store.getOpenBatch() - 1);
    shard.store.setCommitsPaused(false);
    cluster.loop.runUntilIdle();
  }

  private static OutgoingMessage[] createMessages(int firstIndex) {
    return IntStream.range(firstIndex, firstIndex + MESSAGES_PER_ROUND)
        .mapToObj(index -> createMessage(DISPATCH, "new" + index, "new" + index))
        .toArray(OutgoingMessage[]::new);
  }
}
