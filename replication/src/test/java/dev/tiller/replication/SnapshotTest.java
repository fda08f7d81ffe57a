package dev.tiller.replication;

import static dev.tiller.replication.fixture.TestCluster.SETTINGS;
import static dev.tiller.replication.fixture.TestCluster.SHARD_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.replication.fixture.TestBroker;
import dev.tiller.replication.fixture.TestCluster;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SnapshotTest {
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
  void recoveryDeletesAPartialSnapshot() {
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
}
