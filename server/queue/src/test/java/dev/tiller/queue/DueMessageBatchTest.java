package dev.tiller.queue;

import static dev.tiller.queue.TestCluster.AUDIT;
import static dev.tiller.queue.TestCluster.DISPATCH;
import static dev.tiller.queue.TestCluster.createMessage;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.wire.OutgoingMessage;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DueMessageBatchTest {
  private static final int MAX_BATCH_BYTES = 20_000;

  private final TestCluster cluster = new TestCluster();
  private final TestShard shard = cluster.getShard(AUDIT);

  @Test
  void pageOfDueMessagesIsDividedIntoBatchesAndKeepsItsOrder() {
    shard.store.setMaxBatchBytes(MAX_BATCH_BYTES);
    List<String> bodies =
        IntStream.range(0, 40).mapToObj(index -> index + "x".repeat(MAX_BATCH_BYTES / 2)).toList();
    cluster
        .openProducer(DISPATCH)
        .send(
            1,
            bodies.stream()
                .map(body -> createMessage(AUDIT, "a", body).toBuilder().setDelayMs(1000).build())
                .toArray(OutgoingMessage[]::new));
    cluster.loop.advanceMs(100);
    shard.store.takeLargestBatchBytes();

    cluster.loop.advanceMs(2000);

    assertThat(shard.store.takeLargestBatchBytes()).isLessThan(2L * MAX_BATCH_BYTES);
    assertThat(cluster.subscribeWorker(AUDIT, 1).drainMessages()).isEqualTo(bodies);
  }
}
