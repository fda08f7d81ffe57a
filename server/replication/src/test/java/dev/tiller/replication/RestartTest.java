package dev.tiller.replication;

import static dev.tiller.replication.fixture.TestCluster.KEY_COUNT;
import static dev.tiller.replication.fixture.TestCluster.SETTINGS;
import static dev.tiller.replication.fixture.TestCluster.SHARD_ID;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.tiller.replication.fixture.MemoryFileSystem;
import dev.tiller.replication.fixture.TestBroker;
import dev.tiller.replication.fixture.TestBroker.Disk;
import dev.tiller.replication.fixture.TestCluster;
import dev.tiller.shard.KeyRange;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RestartTest {
  private final TestCluster cluster = new TestCluster(1, 4, 3);
  private final TestBroker follower = cluster.getBroker(3);

  @Test
  void powerLossOnEveryBrokerLosesNoAcknowledgedWrite() {
    for (int round = 0; round < 5; round++) {
      cluster.incrementCounters(round);
      cluster.listBrokers().forEach(TestBroker::crash);
      cluster.listBrokers().forEach(TestBroker::start);
    }
    cluster.assertStoresConverge();
  }

  @Test
  void recoveryAppliesTheLogWithoutALeader() {
    TestBroker leader = cluster.awaitLeader(SHARD_ID);
    leader.checkpointThread.pause();
    cluster.incrementCounters(1);
    cluster.listBrokers().forEach(TestBroker::crash);

    leader.start();

    assertThat(leader.listReplicas().get(0).appliedIndex()).isGreaterThanOrEqualTo(KEY_COUNT);
  }

  @Test
  void brieflyAbsentFollowerCatchesUpFromTheWal() {
    follower.crash();
    cluster.incrementCounters(3);
    follower.start();
    cluster.assertStoresConverge();

    assertThat(cluster.awaitLeader(SHARD_ID).getMetric("log.reads")).isPositive();
    assertThat(follower.getMetric("snapshots.installed")).isZero();
  }

  @Test
  void shardThatWaitsForAnAbsentReplicaRetainsTheLogThatItLacks() {
    follower.crash();
    cluster.incrementCounters(1);
    cluster.getBroker(2).restart();

    assertResumesWithoutASnapshot();
  }

  @Test
  void restartedBrokersRetainTheLogThatAnAbsentReplicaLacks() {
    follower.crash();
    cluster.incrementCounters(1);
    cluster.getBroker(1).restart();
    cluster.getBroker(2).restart();

    assertResumesWithoutASnapshot();
  }

  @Test
  void unappliedEntriesOfALeaderlessShardSurviveWalReuse() {
    int otherShardId = 2;
    cluster.createShard(otherShardId, new KeyRange(100, 101), List.of(4, 3, 2));
    assertThat(cluster.awaitLeader(otherShardId)).isSameAs(cluster.getBroker(4));
    cluster.getBroker(2).crash();
    assertThat(incrementCounter(otherShardId, 100)).isEqualTo(1);
    // The follower holds the only surviving copy of the entry, and does not know it as committed.
    cluster.getBroker(4).crash();
    cluster.getBroker(4).disk = Disk.createEmpty();
    cluster.getBroker(2).start();

    cluster.incrementCounters(100);
    assertThat(follower.getMetric("log.relocations")).isPositive();
    assertThat(follower.disk.files().getSizeBytes())
        .isLessThan(2 * SETTINGS.disk().maxRetainedWalBytes());
    follower.restart();
    cluster.getBroker(4).start();

    assertThat(incrementCounter(otherShardId, 100)).isEqualTo(2);
  }

  @Test
  void deletedWalIsQuarantinedAndRebuiltFromPeers() {
    cluster.assertStoresConverge();
    follower.crash();
    follower.disk = new Disk(new MemoryFileSystem(), follower.disk.store());

    follower.start();

    assertRebuilt(follower);
  }

  @Test
  void storeThatIsOlderThanTheWalIsQuarantinedAndRebuiltFromPeers() {
    Disk oldDisk = follower.disk.copyDurableState();
    cluster.incrementCounters(5);
    cluster.awaitCheckpoints();
    follower.crash();
    follower.disk = new Disk(follower.disk.files(), oldDisk.store());

    follower.start();

    assertRebuilt(follower);
  }

  @Test
  void corruptOnlyCopyIsNeverQuarantined() {
    TestCluster single = new TestCluster(1, 1, 1);
    TestBroker broker = single.getBroker(1);
    single.incrementCounters(1);
    broker.disk.store().isCorrupt = true;

    assertThatThrownBy(broker::restart).hasMessageContaining("only replica");
    assertThat(broker.quarantineCount).isZero();

    broker.disk.store().isCorrupt = false;
    broker.start();
    single.assertStoresConverge();
  }

  @Test
  void localRecordSurvivesACrash() {
    ByteString value = ByteString.copyFromUtf8("broker 3");
    cluster.await(follower.host.getLocalRecords().putRecord("identity", value));

    follower.restart();

    assertThat(follower.host.getLocalRecords().getRecord("identity")).isEqualTo(value);
    assertThat(follower.host.getLocalRecords().getRecord("other")).isNull();
  }

  @Test
  void lateBootstrapOfAnEmptiedBrokerLosesNothing() {
    cluster.incrementCounters(2);
    follower.disk = Disk.createEmpty();
    follower.restart();

    KeyRange range = new KeyRange(0, KEY_COUNT);
    for (int id = 1; id <= 3; id++) {
      cluster
          .getBroker(id)
          .getManager()
          .createReplica(SHARD_ID, range, List.of(1, 2, 3), List.of());
    }

    cluster.assertStoresConverge();
  }

  private int incrementCounter(int shardId, long routeKey) {
    CompletableFuture<Integer> count = new CompletableFuture<>();
    cluster.awaitService(shardId).incrementCounter(routeKey, count::complete);
    return cluster.await(count);
  }

  private void assertResumesWithoutASnapshot() {
    cluster.awaitCheckpoints();
    follower.start();
    cluster.assertStoresConverge();
    assertThat(follower.getMetric("snapshots.installed")).isZero();
  }

  private void assertRebuilt(TestBroker broker) {
    assertThat(broker.quarantineCount).isEqualTo(1);
    cluster.assertStoresConverge();
    assertThat(broker.host.listRoutes()).hasSize(1);
  }
}
