package dev.tiller.queue;

import static dev.tiller.queue.TestCatalog.LEASE_MS;
import static dev.tiller.queue.TestCluster.DISPATCH;
import static dev.tiller.queue.TestCluster.TINY_SIZES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.wire.Subscribe;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Many leases expire together, so many last attempts wait for their turn. */
class IsolationBacklogTest {
  private static final int LONG_LEASE_MS = 600_000;

  private final TestCluster cluster = new TestCluster(TINY_SIZES, 16 << 20);

  @BeforeEach
  void limitAttempts() {
    cluster.catalog.editSettings(DISPATCH, settings -> settings.setMaxAttempts(2));
  }

  @Test
  void keysBeyondTheWaitingListDoNotWaitForALeaseThatHasEnded() {
    int keyCount = 12;
    cluster.sendToKeys(DISPATCH, "k", keyCount, 0);
    assertThat(cluster.subscribeWorker(DISPATCH, keyCount).takeGrants()).hasSize(keyCount);
    cluster.loop.advanceMs(2 * LEASE_MS);
    TestWorker worker =
        cluster.subscribeWorker(
            Subscribe.newBuilder().addQueueIds(DISPATCH).setCredit(2).setLeaseMs(LONG_LEASE_MS));

    List<String> bodies = new ArrayList<>();
    for (int round = 0; round < keyCount; round++) {
      cluster.loop.advanceMs(1000);
      bodies.addAll(worker.drainMessages());
    }

    assertThat(bodies).hasSize(keyCount);
  }
}
