package dev.tiller.replication;

import static dev.tiller.replication.fixture.TestCluster.SHARD_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.replication.fixture.TestBroker;
import dev.tiller.replication.fixture.TestCluster;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.replica.ReplicaManager;
import dev.tiller.shard.replica.ShardLoad;
import java.util.List;
import org.junit.jupiter.api.Test;

class LoopMigrationTest {
  private final TestCluster cluster = new TestCluster(1, 3, 3);
  private final TestBroker leader = cluster.awaitLeader(SHARD_ID);

  @Test
  void leaderServesOnTheTargetLoopWithoutAnElection() {
    cluster.incrementCounters(1);
    long term = leader.listReplicas().get(0).term();

    migrateToOtherLoop(leader);
    cluster.incrementCounters(1);

    assertThat(cluster.findLeader(SHARD_ID)).isSameAs(leader);
    assertThat(leader.listReplicas().get(0).term()).isEqualTo(term);
    cluster.assertStoresConverge();
  }

  @Test
  void serviceRestartsOnlyAfterItsPredecessorsEntriesAreApplied() {
    cluster.incrementCounters(1);
    cluster.listBrokers().forEach(broker -> broker.flushThread.pause());
    cluster.startIncrement(0);
    cluster.advanceMs(20);

    migrateToOtherLoop(leader);
    cluster.advanceMs(20);
    assertThat(leader.findService(SHARD_ID)).isNull();
    cluster.listBrokers().forEach(broker -> broker.flushThread.resume());

    assertThat(cluster.awaitLeader(SHARD_ID)).isSameAs(leader);
    cluster.incrementCounters(1);
    cluster.assertStoresConverge();
  }

  @Test
  void leadersWithAnExpectedLoadSeparateBeforeTheirTraffic() {
    int otherId = SHARD_ID + 1;
    KeyRange otherRange = new KeyRange(TestCluster.KEY_COUNT, 2L * TestCluster.KEY_COUNT);
    cluster.createShard(otherId, otherRange, List.of(1, 2, 3));
    ReplicaManager manager = leader.getManager();
    leader.host.migrateShard(SHARD_ID, 0);
    leader.host.migrateShard(otherId, 0);
    cluster.advanceMs(5000);
    assertThat(List.of(SHARD_ID, otherId)).allMatch(id -> manager.getLoopIndex(id) == 0);

    manager.setShardLoads(
        List.of(new ShardLoad(SHARD_ID, 1, 20_000), new ShardLoad(otherId, 1, 20_000)));
    cluster.advanceMs(5000);

    assertThat(manager.getLoopIndex(SHARD_ID)).isNotEqualTo(manager.getLoopIndex(otherId));
  }

  @Test
  void leadersDoNotMigrateDuringTheirFailover() {
    int otherId = SHARD_ID + 2;
    KeyRange otherRange = new KeyRange(TestCluster.KEY_COUNT, 2L * TestCluster.KEY_COUNT);
    cluster.createShard(otherId, otherRange, List.of(1, 2, 3));
    TestBroker successor = cluster.getBroker(2);
    ReplicaManager manager = successor.getManager();
    successor.host.migrateShard(SHARD_ID, 0);
    successor.host.migrateShard(otherId, 0);
    cluster.advanceMs(5000);

    leader.crash();
    manager.setShardLoads(
        List.of(new ShardLoad(SHARD_ID, 2, 20_000), new ShardLoad(otherId, 2, 20_000)));
    cluster.advanceMs(1900);
    assertThat(List.of(SHARD_ID, otherId)).allMatch(id -> manager.getLoopIndex(id) == 0);

    cluster.advanceMs(5000);
    assertThat(manager.getLoopIndex(SHARD_ID)).isNotEqualTo(manager.getLoopIndex(otherId));
  }

  @Test
  void busyFollowerMovesToTheLoopThatReceivesItsEntries() {
    TestBroker follower =
        cluster.listBrokers().stream().filter(broker -> broker != leader).findFirst().orElseThrow();
    ReplicaManager manager = follower.getManager();
    follower.host.migrateShard(SHARD_ID, 1);
    cluster.advanceMs(5000);
    assertThat(manager.getLoopIndex(SHARD_ID)).isEqualTo(1);

    for (int count = 0; count < 200; count++) {
      cluster.startIncrement(0);
      cluster.advanceMs(10);
    }

    assertThat(manager.getLoopIndex(SHARD_ID)).isZero();
    cluster.assertStoresConverge();
  }

  private void migrateToOtherLoop(TestBroker broker) {
    int targetIndex = 1 - broker.getManager().getLoopIndex(SHARD_ID);
    broker.host.migrateShard(SHARD_ID, targetIndex);
    cluster.waitUntil(() -> broker.getManager().getLoopIndex(SHARD_ID) == targetIndex);
  }
}
