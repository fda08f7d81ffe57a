package dev.tiller.replication;

import static dev.tiller.replication.fixture.TestCluster.KEY_COUNT;
import static dev.tiller.replication.fixture.TestCluster.SETTINGS;
import static dev.tiller.replication.fixture.TestCluster.SHARD_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.replication.fixture.MemoryStore;
import dev.tiller.replication.fixture.TestBroker;
import dev.tiller.replication.fixture.TestCluster;
import dev.tiller.replication.store.BackgroundRate;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.replica.SplitPoint;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SnapshotThrottleTest {
  private final TestCluster cluster = new TestCluster(1, 5, 3);

  @Test
  void onlyTheTransferOfAnUnavailableShardStartsWhileRepairsHoldTheReceiversPermits() {
    for (int index = 1; index <= SETTINGS.snapshots().maxTransferCount(); index++) {
      cluster.createShard(
          SHARD_ID + index, new KeyRange(100 + index, 101 + index), List.of(4, 5, 3));
    }
    TestBroker leader = cluster.awaitLeader(SHARD_ID);
    TestBroker receiver = cluster.getBroker(3);
    // The repairs start first, and never end.
    leader.isCongested = true;
    receiver.disk = TestBroker.Disk.createEmpty();
    receiver.restart();
    receiver.checkpointThread.pause();
    cluster.advanceMs(2 * SETTINGS.tickMs());
    leader.isCongested = false;
    cluster.advanceMs(5 * SETTINGS.tickMs());
    assertThat(countSentBytes()).isZero();

    cluster.getBroker(2).restart();
    cluster.advanceMs(12 * SETTINGS.tickMs());

    assertThat(countSentBytes()).isPositive();
  }

  @Test
  void onlyUrgentChunksDoNotYieldToTheLog() {
    BackgroundRate rate = new BackgroundRate(SETTINGS.tickMs());
    rate.updateRate(500, 40e6, 0);
    SnapshotThrottle throttle =
        new SnapshotThrottle(new ReplicationSettings.Snapshots(256, 100_000_000, 2, 8), rate);

    assertThat(
            Stream.of(false, true, true, false, false)
                .map(isUrgent -> throttle.reserveBytes(1_000_000, 0, isUrgent) / 1_000_000))
        .containsExactly(0L, 0L, 10L, 120L, 220L);
  }

  @Test
  void urgentSnapshotLiftsTheLimitOfOnlyTheReceiversStore() {
    cluster.incrementCounters(2);
    TestBroker receiver = startThrottledTransfer(1);
    cluster.getBroker(2).crash();
    cluster.waitUntil(() -> receiver.disk.store().maxWriteBytesPerS < Long.MAX_VALUE);

    cluster.waitUntil(() -> receiver.disk.store().maxWriteBytesPerS == Long.MAX_VALUE);

    assertThat(receiver.getMetric("snapshots.installed")).isZero();
    assertThat(cluster.getBroker(1).disk.store().maxWriteBytesPerS).isLessThan(Long.MAX_VALUE);
  }

  @Test
  void updatesOfARepairLiftTheLimitOfTheReceiversStore() {
    TestBroker receiver = startThrottledTransfer(1);
    cluster.advanceMs(5L * SETTINGS.tickMs());
    MemoryStore store = receiver.disk.store();
    assertThat(store.maxWriteBytesPerS).isLessThan(Long.MAX_VALUE);
    store.unlimitedTickCount = 0;

    long endMs = cluster.getTimeMs() + 300_000;
    while (cluster.getTimeMs() < endMs && receiver.getMetric("snapshots.installed") == 0) {
      cluster.incrementCounters(1);
    }

    assertThat(store.unlimitedTickCount).isPositive();
  }

  @Test
  void repairThatWaitsForANewerStateLiftsTheLimitOfTheSendersStore() {
    startThrottledTransfer(1);
    cluster.advanceMs(5L * SETTINGS.tickMs());
    TestBroker sender = cluster.getBroker(1);
    assertThat(sender.getMetric("snapshot.bytes")).isPositive();
    sender.checkpointThread.pause();
    cluster.advanceMs(2L * SETTINGS.tickMs());
    assertThat(sender.disk.store().maxWriteBytesPerS).isLessThan(Long.MAX_VALUE);

    for (int round = 0;
        round < 20 && sender.disk.store().maxWriteBytesPerS < Long.MAX_VALUE;
        round++) {
      cluster.incrementCounters(1);
      cluster.advanceMs(2L * SETTINGS.tickMs());
    }

    assertThat(sender.disk.store().maxWriteBytesPerS).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void checkpointThatReleasesMoreThanTheSpareSpaceDoesNotYieldToTheLog() {
    TestBroker leader = cluster.awaitLeader(SHARD_ID);
    leader.checkpointThread.pause();
    cluster.incrementCounters(1);
    cluster.advanceMs(2L * SETTINGS.tickMs());
    assertThat(leader.disk.store().maxWriteBytesPerS).isLessThan(Long.MAX_VALUE);

    leader.disk.store().freeDiskBytes = 0;
    cluster.advanceMs(3L * SETTINGS.tickMs());

    assertThat(leader.disk.store().maxWriteBytesPerS).isEqualTo(Long.MAX_VALUE);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void rateLimitOfEitherSideMayDelayAChunkBeyondTheTimeout(int throttledBrokerId) {
    TestBroker receiver = startThrottledTransfer(throttledBrokerId);

    cluster.advanceMs(300_000);

    assertThat(receiver.getMetric("snapshots.installed")).isEqualTo(1);
    assertThat(receiver.getMetric("snapshots.aborted")).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void writesMayReplaceTheRetainedLogWhileEitherSideDelaysAChunk(int throttledBrokerId) {
    TestBroker receiver = startThrottledTransfer(throttledBrokerId);
    long endMs = cluster.getTimeMs() + 300_000;

    while (cluster.getTimeMs() < endMs && receiver.getMetric("snapshots.installed") == 0) {
      cluster.incrementCounters(1);
    }
    cluster.incrementCounters(50);

    assertThat(receiver.getMetric("snapshots.installed")).isEqualTo(1);
    assertThat(receiver.getMetric("snapshots.aborted")).isZero();
    cluster.assertStoresConverge();
  }

  /** Empties broker 3, to which broker 1 then sends a snapshot, and returns it. */
  private TestBroker startThrottledTransfer(int throttledBrokerId) {
    TestBroker receiver = cluster.getBroker(3);
    cluster.assertStoresConverge();
    TestBroker throttled = cluster.getBroker(throttledBrokerId);
    throttled.settings =
        new ReplicationSettings(
            SETTINGS.tickMs(),
            SETTINGS.raft(),
            SETTINGS.maxBatchBytes(),
            SETTINGS.maxUncommittedBytes(),
            SETTINGS.deferralBytesPerSecond(),
            SETTINGS.checkpoints(),
            SETTINGS.disk(),
            new ReplicationSettings.Snapshots(256, 64, 2, 8),
            SETTINGS.scrub());
    throttled.restart();
    cluster.awaitReadiness();
    cluster.awaitLeader(SHARD_ID).getManager().transferLeadership(SHARD_ID, 1);
    cluster.waitUntil(() -> cluster.getBroker(1).findService(SHARD_ID) != null);

    receiver.disk = TestBroker.Disk.createEmpty();
    receiver.restart();
    return receiver;
  }

  /** The receiver refuses the children until the parent's snapshot has freed their ranges. */
  @Test
  void refusedOffersOfChildShardsDoNotStarveTheTransferOfTheirParent() {
    TestBroker leader = cluster.awaitLeader(SHARD_ID);
    TestBroker receiver = cluster.getBroker(3);
    // After a restart, shards request their permits in order of ID.
    int parentId = 100;
    cluster.await(
        leader.getManager().splitShard(SHARD_ID, KEY_COUNT, parentId, new SplitPoint.AtKeys(1)));
    cluster.awaitReadiness();
    receiver.isIsolated = true;
    for (int endKey = KEY_COUNT; endKey > 2; endKey--) {
      int childId = parentId - endKey;
      cluster.await(
          leader
              .getManager()
              .splitShard(parentId, endKey, childId, new SplitPoint.AtKeys(endKey - 1)));
    }
    cluster.awaitCheckpoints();
    cluster.incrementCounters(1);
    cluster.awaitCheckpoints();

    List<TestBroker> survivors = List.of(leader, cluster.getBroker(2));
    survivors.forEach(TestBroker::restart);
    survivors.forEach(
        broker ->
            broker
                .listReplicas()
                .forEach(replica -> broker.getManager().vouchForReplica(replica.shardId())));
    cluster.incrementCounters(1);
    receiver.isIsolated = false;

    cluster.awaitReadiness();

    assertThat(receiver.host.listRoutes()).hasSize(KEY_COUNT);
    cluster.assertStoresConverge();
  }

  private long countSentBytes() {
    return cluster.getBroker(1).getMetric("snapshot.bytes")
        + cluster.getBroker(2).getMetric("snapshot.bytes");
  }
}
