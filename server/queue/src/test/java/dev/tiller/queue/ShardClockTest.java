package dev.tiller.queue;

import static dev.tiller.queue.TestCatalog.LEASE_MS;
import static dev.tiller.queue.TestCluster.DISPATCH;
import static dev.tiller.queue.TestCluster.TIMING;
import static dev.tiller.queue.TestCluster.getFailureCode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Grant;
import dev.tiller.protocol.wire.ShardQueueStats;
import dev.tiller.queue.runtime.Tables;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a change of the leader, or a shard that cannot commit, does to leases. */
class ShardClockTest {
  private final TestCluster cluster = new TestCluster();
  private final TestShard shard = cluster.getShard(DISPATCH);
  private final TestWorker worker = cluster.subscribeWorker(DISPATCH, 1);

  @Test
  void leaseRunsDownOnlyWhileTheShardCanCommit() {
    cluster.sendMessages(DISPATCH, "k", "input");
    Grant grant = worker.takeOnlyGrant();

    shard.store.setCommitsPaused(true);
    cluster.loop.advanceMs(3 * LEASE_MS);
    shard.store.setCommitsPaused(false);
    cluster.loop.advanceMs(LEASE_MS - 1000);
    assertThat(countLeases()).isEqualTo(1);

    cluster.loop.advanceMs(1000);
    assertThat(getFailureCode(worker.commit(grant))).isEqualTo(FailureCode.LEASE_EXPIRED);
  }

  @ParameterizedTest
  @ValueSource(ints = {1000, 1249, 1499})
  void failoverExtendsALeaseByAtMostTheGrace(int failoverMs) {
    cluster.sendMessages(DISPATCH, "k", "input");
    Grant grant = worker.takeOnlyGrant();
    cluster.loop.advanceMs(failoverMs);

    cluster.failOver(DISPATCH);
    cluster.loop.advanceMs(LEASE_MS - failoverMs + TIMING.reconnectGraceMs());

    assertThat(getFailureCode(worker.commit(grant))).isEqualTo(FailureCode.LEASE_EXPIRED);
  }

  @Test
  void repeatedCommitIsAnsweredAlthoughItsLeaseWasLoadedAfterTheHorizonWasDue() {
    long retentionMs = TIMING.revocationRetentionMs();
    cluster.catalog.editSettings(
        DISPATCH, settings -> settings.setLeaseMs((int) (5 * retentionMs)));
    cluster.sendMessages(DISPATCH, "k", "input");
    Grant grant = worker.takeOnlyGrant();
    cluster.failOver(DISPATCH);
    shard.store.pauseReads(key -> key.table() == Tables.KEY || key.table() == Tables.QUEUE);
    cluster.loop.advanceMs(retentionMs + 1000);
    shard.store.resumeReads();
    cluster.loop.advanceMs(retentionMs + 1000);

    assertThat(worker.commit(grant).getFinalResponse().hasCommit()).isTrue();

    assertThat(worker.commit(grant).getFinalResponse().getCommit().getDuplicate()).isTrue();
  }

  private long countLeases() {
    return cluster.sumStatistic(DISPATCH, ShardQueueStats::getLeasedCount);
  }
}
