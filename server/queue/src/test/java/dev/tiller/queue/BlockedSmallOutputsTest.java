package dev.tiller.queue;

import static dev.tiller.queue.TestCluster.AUDIT;
import static dev.tiller.queue.TestCluster.BILLING;
import static dev.tiller.queue.TestCluster.DISPATCH;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.queue.runtime.QueueServiceSettings;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** Many small outputs wait behind held ones on full disks. */
class BlockedSmallOutputsTest extends BlockedQueueFixture {
  /** The outboxes need memory for 80,000 records. */
  BlockedSmallOutputsTest() {
    super(new TestCluster(QueueServiceSettings.DEFAULT.sizes(), 1 << 30));
  }

  @Test
  void twoShardsExchange10000SmallOutputs() {
    exchangeSmallOutputs(100);
  }

  @Test
  void twoShardsExchange40000SmallOutputsWhileTheirVotersHaveSpace() {
    setSpaceForBlockedOutputs(true);

    exchangeSmallOutputs(400);
  }

  @Test
  @ExpectedToFail(
      value = "The outbox's credit omits the overhead that each stored message is charged",
      withExceptions = AssertionFailedError.class)
  void twoShardsExchange40000SmallOutputs() {
    exchangeSmallOutputs(400);
  }

  private void exchangeSmallOutputs(int outputsPerCommit) {
    List<Integer> outputQueueIds = List.of(AUDIT, BILLING);
    decideCommits(
        List.of(DISPATCH, BILLING + 1),
        outputQueueIds,
        Collections.nCopies(outputsPerCommit, "f".repeat(200)));

    consumeOutputs(outputQueueIds, 120_000);

    assertThat(countOutboxRows()).isZero();
  }
}
