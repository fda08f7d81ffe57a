package dev.tiller.replication;

import static dev.tiller.replication.fixture.TestCluster.SETTINGS;
import static dev.tiller.replication.fixture.TestCluster.SHARD_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.replication.fixture.TestBroker;
import dev.tiller.replication.fixture.TestCluster;
import dev.tiller.replication.fixture.TestThread;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SnapshotTest {
  /** A chunk ends with the row that reaches its size. */
  private static final int MAX_CHUNK_BYTES = 2 * SETTINGS.snapshots().chunkBytes();

  private final TestCluster cluster = new TestCluster(1, 3, 3);
  private final TestBroker leader = cluster.awaitLeader(SHARD_ID);
  private final TestBroker follower = cluster.getBroker(3);

  @BeforeEach
  void startTransfer() {
    cluster.assertStoresConverge();
    follower.isIsolated = true;
    cluster.incrementCounters(5);
    cluster.awaitCheckpoints();
    follower.isIsolated = false;
    cluster.waitUntil(() -> leader.getMetric("snapshot.bytes") > 1000);
  }

  @Test
  void snapshotReplacesTheRowsOfALongAbsentFollowerWhileWritesContinue() {
    cluster.incrementCounters(5);
    cluster.assertStoresConverge();

    assertThat(follower.getMetric("snapshots.installed")).isEqualTo(1);
  }

  @Test
  void transferIsThrottled() {
    long startMs = cluster.getTimeMs();
    long startBytes = leader.getMetric("snapshot.bytes");

    cluster.waitUntil(() -> follower.getMetric("snapshots.installed") == 1);

    long sentBytes = leader.getMetric("snapshot.bytes") - startBytes;
    assertThat(1000 * sentBytes / (cluster.getTimeMs() - startMs))
        .isBetween(1L, SETTINGS.snapshots().bytesPerSecond());
  }

  @Test
  void lostAndDuplicatedChunksDoNotCorruptTheSnapshot() {
    cluster.lossProbability = 0.1;
    cluster.duplicationProbability = 0.5;
    cluster.waitUntil(() -> follower.getMetric("snapshots.installed") == 1);

    cluster.lossProbability = 0;
    cluster.assertStoresConverge();
  }

  @Test
  void transferHasHalfItsWindowWhileTheShardIsAvailable() {
    assertThat(measureWindowBytes())
        .isLessThan((SETTINGS.snapshots().urgentWindowChunks() / 2 + 1L) * MAX_CHUNK_BYTES);
  }

  @Test
  void transferSendsSeveralChunksPerRoundTrip() {
    cluster.networkDelayMs = 20;
    long startMs = cluster.getTimeMs();
    long startBytes = leader.getMetric("snapshot.bytes");

    cluster.waitUntil(() -> follower.getMetric("snapshots.installed") == 1);

    long roundTripCount = (cluster.getTimeMs() - startMs) / (2 * cluster.networkDelayMs);

    assertThat((leader.getMetric("snapshot.bytes") - startBytes) / roundTripCount)
        .isGreaterThan(MAX_CHUNK_BYTES);
  }

  @Test
  void transferFillsItsWindowWhileTheShardWaitsForIt() {
    cluster.getBroker(2).crash();

    assertThat(measureWindowBytes())
        .isBetween(
            4L * SETTINGS.snapshots().chunkBytes(),
            (SETTINGS.snapshots().urgentWindowChunks() + 1L) * MAX_CHUNK_BYTES);
  }

  @Test
  void lostAndDuplicatedChunksOfAWindowDoNotCorruptTheSnapshot() {
    cluster.getBroker(2).crash();

    lostAndDuplicatedChunksDoNotCorruptTheSnapshot();
  }

  @Test
  void transferOutlastsAChangeOfLeader() {
    leader.getManager().transferLeadership(SHARD_ID, 2);
    cluster.waitUntil(() -> cluster.getBroker(2).findService(SHARD_ID) != null);
    assertThat(follower.getMetric("snapshots.installed")).isZero();

    cluster.assertStoresConverge();

    assertThat(follower.getMetric("snapshots.aborted")).isZero();
    assertThat(follower.getMetric("snapshots.installed")).isEqualTo(1);
  }

  @Test
  void recoveryDeletesAPartialSnapshot() {
    // The old rows are deleted before the first chunk is written.
    cluster.waitUntil(() -> follower.disk.store().listRows().isEmpty());
    cluster.waitUntil(() -> !follower.disk.store().listRows().isEmpty());
    follower.disk.store().flush();
    follower.crash();
    assertThat(follower.disk.store().listRows()).isNotEmpty();

    follower.start();

    assertThat(follower.disk.store().listRows()).isEmpty();
    cluster.assertStoresConverge();
    assertThat(follower.host.listRoutes()).hasSize(1);
  }

  @Test
  void receiverStillVotesWhenTheSenderDiesMidway() {
    leader.crash();

    cluster.assertStoresConverge();

    assertThat(follower.getMetric("snapshots.aborted")).isEqualTo(1);
    assertThat(follower.getMetric("snapshots.installed")).isEqualTo(1);
  }

  @Test
  void transferOutlastsASlowStoreOfTheReceiver() {
    verifyTransferOutlastsPauses(follower.checkpointThread);
  }

  @Test
  void transferOutlastsSlowReadsOfTheSender() {
    verifyTransferOutlastsPauses(leader.readThread);
  }

  @Test
  void transferEndsIfTheStoreOfTheReceiverHangs() {
    follower.checkpointThread.pause();

    cluster.advanceMs(40_000);

    assertThat(follower.getMetric("snapshots.aborted")).isPositive();
  }

  /** Each pause exceeds the transfer's timeout of 2.5 s. */
  private void verifyTransferOutlastsPauses(TestThread thread) {
    for (int count = 0; count < 200 && follower.getMetric("snapshots.installed") == 0; count++) {
      thread.pause();
      cluster.advanceMs(4000);
      thread.resume();
      cluster.advanceMs(10);
    }

    assertThat(follower.getMetric("snapshots.aborted")).isZero();
    assertThat(follower.getMetric("snapshots.installed")).isEqualTo(1);
    cluster.assertStoresConverge();
  }

  /** Returns the bytes that the leader reads in response to one acknowledgement. */
  private long measureWindowBytes() {
    cluster.advanceMs(1);
    long startBytes = leader.getMetric("snapshot.bytes");
    cluster.waitUntil(() -> leader.getMetric("snapshot.bytes") > startBytes);
    follower.checkpointThread.pause();
    cluster.advanceMs(SETTINGS.tickMs());
    return leader.getMetric("snapshot.bytes") - startBytes;
  }
}
