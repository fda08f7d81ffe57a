package dev.tiller.queue;

import static com.google.common.base.Preconditions.checkState;
import static dev.tiller.queue.TestCatalog.LEASE_MS;
import static dev.tiller.queue.TestCluster.DISPATCH;
import static dev.tiller.queue.TestCluster.TINY_SIZES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.wire.Grant;
import dev.tiller.protocol.wire.Nack;
import dev.tiller.protocol.wire.ShardQueueStats;
import dev.tiller.protocol.wire.Subscribe;
import dev.tiller.shard.DiskReserve;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which last attempts are isolated, and how a backlog of them drains. */
class IsolationBacklogTest {
  private static final int LONG_LEASE_MS = 600_000;

  private final TestCluster cluster = new TestCluster(TINY_SIZES, 16 << 20);

  @BeforeEach
  void limitAttempts() {
    cluster.catalog.editSettings(DISPATCH, settings -> settings.setMaxAttempts(2));
  }

  @Test
  void lastAttemptAfterAnExpiryIsIsolatedWithALowDiskReserve() {
    cluster.sendMessages(DISPATCH, "k", "input");
    TestWorker worker = cluster.subscribeWorker(DISPATCH, 2);
    worker.takeOnlyGrant();
    cluster.getShard(DISPATCH).store.setDiskReserve(DiskReserve.LOW);

    cluster.loop.advanceMs(LEASE_MS + 1000);
    worker.addCredit(1);
    cluster.loop.advanceMs(1000);

    assertThat(worker.takeOnlyGrant().getIsolated()).isTrue();
  }

  @Test
  void nackWithTheTextOfAnExpiryIsNoExpiry() {
    cluster.sendMessages(DISPATCH, "k", "input");
    TestWorker worker = cluster.subscribeWorker(DISPATCH, 1);
    worker.nack(worker.takeOnlyGrant(), Nack.newBuilder().setError("lease expired"));

    cluster.failOver(DISPATCH);
    worker.reconnect();
    cluster.loop.advanceMs(2000);

    assertThat(worker.takeOnlyGrant().getIsolated()).isFalse();
  }

  @Test
  void expiredLastAttemptAfterANackIsRepeatedOnceInIsolation() {
    cluster.sendMessages(DISPATCH, "k", "input");
    TestWorker worker = cluster.subscribeWorker(DISPATCH, 2);
    worker.nack(worker.takeOnlyGrant());
    cluster.loop.advanceMs(2000);
    checkState(worker.takeGrants().size() == 1, "the second attempt was not granted");
    worker.getSubscription().disconnect();

    cluster.loop.advanceMs(2 * LEASE_MS);
    TestWorker nextWorker = cluster.subscribeWorker(DISPATCH, 1);
    cluster.loop.advanceMs(1000);

    Grant repetition = nextWorker.takeOnlyGrant();
    assertThat(repetition.getIsolated()).isTrue();
    assertThat(repetition.getAttempt()).isEqualTo(2);
    nextWorker.addCredit(1);
    cluster.loop.advanceMs(2 * LEASE_MS);
    assertThat(nextWorker.takeGrants()).as("fourth delivery").isEmpty();
    assertThat(cluster.sumStatistic(DISPATCH, ShardQueueStats::getParkedKeyCount)).isEqualTo(1);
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
