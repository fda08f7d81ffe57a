package dev.tiller.queue;

import static dev.tiller.queue.TestCluster.DISPATCH;
import static dev.tiller.queue.TestCluster.TINY_SIZES;
import static dev.tiller.queue.TestCluster.createMessage;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.wire.OutgoingMessage;
import dev.tiller.queue.runtime.Tables;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class TailExpiryTest {
  private final TestCluster cluster = new TestCluster(TINY_SIZES, 16 << 20);

  @Test
  @ExpectedToFail(
      value = "A tail is trimmed only at its start, so the earlier messages are admitted first",
      withExceptions = AssertionError.class)
  void messageWithAShortTtlGivesEarlierOnesNoKeyRows() {
    cluster.sendToKeys(DISPATCH, "k", 100, 0);
    OutgoingMessage.Builder message = createMessage(DISPATCH, "short", "").toBuilder();
    message.getOptionsBuilder().setTtlMs(1000);
    cluster.openProducer(DISPATCH).send(1, message.build());

    cluster.loop.advanceMs(10_000);

    assertThat(cluster.getShard(DISPATCH).countRows(Tables.KEY)).isLessThan(10);
  }
}
