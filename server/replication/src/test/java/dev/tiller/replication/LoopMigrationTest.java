package dev.tiller.replication;

import static dev.tiller.replication.fixture.TestCluster.SHARD_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.replication.fixture.TestBroker;
import dev.tiller.replication.fixture.TestCluster;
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

  private void migrateToOtherLoop(TestBroker broker) {
    int targetIndex = 1 - broker.getManager().getLoopIndex(SHARD_ID);
    broker.host.migrateShard(SHARD_ID, targetIndex);
    cluster.waitUntil(() -> broker.getManager().getLoopIndex(SHARD_ID) == targetIndex);
  }
}
