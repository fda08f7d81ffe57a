package dev.tiller.queue;

import static dev.tiller.queue.TestCluster.DISPATCH;
import static dev.tiller.queue.TestCluster.TINY_SIZES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.FeatureLevel;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.GetQueueStats;
import dev.tiller.protocol.wire.Grant;
import dev.tiller.protocol.wire.Nack;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.ShardAdminRequest;
import dev.tiller.protocol.wire.ShardQueueStats;
import dev.tiller.protocol.wire.Subscribe;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.testsupport.RecordingCall;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The count of the keys that a worker could lease now, in memory and outside it. */
class DeliverableKeysTest {
  private static final int KEY_COUNT = 60;
  private static final int BACKOFF_MS = 20_000;

  /** Only a few keys fit in memory. */
  private TestCluster cluster = new TestCluster(TINY_SIZES, 16 << 20);

  @Test
  void keyCountsOnceAndNotAtAllWhileItIsParked() {
    cluster.sendMessages(DISPATCH, "k", "1", "2", "3");
    cluster.sendToKeys(DISPATCH, "delayed", 2, 60_000);
    cluster.sendMessages(DISPATCH, "", "1", "2");
    assertThat(countKeys()).isEqualTo(3);

    TestWorker worker = subscribeWorker(1);
    worker.nack(worker.takeOnlyGrant(), Nack.newBuilder().setAction(Nack.Action.PARK));

    assertThat(countKeys()).isEqualTo(2);
    assertThat(cluster.sumStatistic(DISPATCH, ShardQueueStats::getReadyCount)).isEqualTo(5);
  }

  /** With the smaller memory, parked and backed-off keys are evicted too. */
  @ParameterizedTest
  @ValueSource(ints = {16 << 20, 16 << 10})
  void countExcludesBlockedKeysAcrossAFailoverAndASplit(int memoryBytes) {
    cluster = new TestCluster(TINY_SIZES, memoryBytes);
    assertThat(countKeys()).isZero();
    cluster.sendToKeys(DISPATCH, "k", KEY_COUNT, 0);
    assertThat(countKeys()).isEqualTo(KEY_COUNT);
    TestWorker worker = subscribeWorker(1);
    for (int index = 0; index < 5; index++) {
      worker.nack(takeGrant(worker), Nack.newBuilder().setAction(Nack.Action.PARK));
      worker.nack(takeGrant(worker), Nack.newBuilder().setDelayMs(BACKOFF_MS));
      worker.commit(takeGrant(worker));
    }
    int expectedCount = KEY_COUNT - 3 * 5 - 1;
    assertThat(countKeys()).isEqualTo(expectedCount);

    cluster.failOver(DISPATCH);
    assertThat(countKeys()).isEqualTo(expectedCount);
    assertThat(cluster.splitShard(RouteKeys.ofHash(DISPATCH, Integer.MIN_VALUE))).isTrue();
    assertThat(countKeys()).isEqualTo(expectedCount);

    cluster.loop.advanceMs(BACKOFF_MS + 2000);
    assertThat(countKeys()).isEqualTo(expectedCount + 5);
  }

  @Test
  void slowScanGivesALowerBoundAndThenCountsTheChangesDuringIt() {
    // Without tails, the backlog is in key rows.
    cluster.catalog.featureLevel = FeatureLevel.V3;
    cluster.sendToKeys(DISPATCH, "k", KEY_COUNT, 0);
    TestShard shard = cluster.getShard(DISPATCH);
    shard.store.pauseScans(key -> key.table() == Tables.KEY);
    RecordingCall call = requestStatistics();
    cluster.loop.advanceMs(1);
    cluster.sendToKeys(DISPATCH, "k", KEY_COUNT, 0);
    cluster.sendToKeys(DISPATCH, "later", KEY_COUNT, 0);
    cluster.loop.advanceMs(3000);

    shard.store.resumeReads();
    ShardQueueStats estimate = call.getFinalResponse().getShardAdmin().getQueueStats(0);
    assertThat(estimate.getDeliverableKeyCountExact()).isFalse();
    assertThat(countKeys()).isEqualTo(2 * KEY_COUNT);
  }

  private TestWorker subscribeWorker(int credit) {
    return cluster.subscribeWorker(
        Subscribe.newBuilder().addQueueIds(DISPATCH).setCredit(credit).setLeaseMs(600_000));
  }

  /** Leaves the worker with the lease of another key. */
  private Grant takeGrant(TestWorker worker) {
    Grant grant = worker.takeOnlyGrant();
    worker.addCredit(1);
    cluster.loop.advanceMs(10);
    return grant;
  }

  private RecordingCall requestStatistics() {
    return cluster.submitRequest(0, Request.newBuilder().setShardAdmin(createRequest()));
  }

  private long countKeys() {
    List<ShardQueueStats> parts =
        cluster.callAdmin(0, createRequest()).getShardAdmin().getQueueStatsList();
    assertThat(parts).allMatch(ShardQueueStats::getDeliverableKeyCountExact);
    return parts.stream().mapToLong(ShardQueueStats::getDeliverableKeyCount).sum();
  }

  private static ShardAdminRequest.Builder createRequest() {
    return ShardAdminRequest.newBuilder()
        .setGetQueueStats(GetQueueStats.newBuilder().addQueueIds(DISPATCH));
  }
}
