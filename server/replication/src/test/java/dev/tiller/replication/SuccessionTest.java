package dev.tiller.replication;

import static dev.tiller.replication.fixture.CounterService.COUNTER_TABLE;
import static dev.tiller.replication.fixture.TestCluster.SETTINGS;
import static dev.tiller.replication.fixture.TestCluster.SHARD_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.replication.fixture.TestBroker;
import dev.tiller.replication.fixture.TestCluster;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.replica.MoveTarget;
import dev.tiller.shard.replica.ReplicaStatus;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Broker 1 leads, and its successor's quorum needs a voter that is behind. Time is simulated. */
class SuccessionTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void damagedLeaderIsSucceededAtOnceByTheVoterThatCanSendASnapshot(int seed) {
    TestCluster cluster = new TestCluster(seed, 3, 3);
    TestBroker leader = cluster.getBroker(1);
    cluster.getBroker(3).isIsolated = true;
    cluster.incrementCounters(20);
    cluster.awaitCheckpoints();
    long term = getStatus(leader).term();

    leader.disk.store().damageRow(RowKey.of(COUNTER_TABLE, 5));
    cluster.getBroker(2).restart();
    cluster.getBroker(3).isIsolated = false;
    cluster.waitUntil(() -> leader.getMetric("replicas.damaged") == 1);
    cluster.advanceMs(3L * SETTINGS.tickMs());

    assertThat(getStatus(cluster.getBroker(2)).role()).isEqualTo(ReplicaStatus.Role.LEADER);
    assertThat(getStatus(cluster.getBroker(2)).term()).isEqualTo(term + 1);
    cluster.assertStoresConverge();
  }

  @Test
  void followerKeepsTheEntriesThatAnotherLacksUntilItDetectsTheLeadersFailure() {
    TestCluster cluster = new TestCluster(1, 3, 3);
    TestBroker successor = cluster.getBroker(2);
    successor.settings =
        new ReplicationSettings(
            SETTINGS.tickMs(),
            SETTINGS.raft(),
            SETTINGS.maxBatchBytes(),
            SETTINGS.maxUncommittedBytes(),
            SETTINGS.deferralBytesPerSecond(),
            new ReplicationSettings.Checkpoints(4096, 32_768, 8192, SETTINGS.tickMs()),
            new ReplicationSettings.Disk(0, 65_536, 1 << 20),
            SETTINGS.snapshots(),
            SETTINGS.scrub());
    successor.restart();
    cluster.assertStoresConverge();

    cluster.getBroker(1).unreachableBrokerId = 3;
    cluster.incrementCounters(2);
    cluster.getBroker(1).pause();
    cluster.incrementCounters(1);

    assertThat(cluster.findLeader(SHARD_ID)).isSameAs(successor);
    assertThat(cluster.getBroker(3).getMetric("snapshots.installed")).isZero();
  }

  @Test
  void learnerIsNotPromotedWhileAVoterLacksEntriesThatPrecedeItsSnapshot() {
    TestCluster cluster = new TestCluster(1, 4, 3);
    TestBroker leader = cluster.getBroker(1);
    cluster.assertStoresConverge();

    // Broker 3 is behind by less than the second after which it would count as lagging.
    cluster.getBroker(3).flushThread.pause();
    cluster.incrementCounters(1);
    leader.getManager().changeMembership(SHARD_ID, new MoveTarget(List.of(1, 2, 3, 4)));
    cluster.waitUntil(() -> cluster.getBroker(4).getMetric("snapshots.installed") == 1);
    cluster.advanceMs(3L * SETTINGS.tickMs());

    assertThat(getStatus(leader).laggingFollowerIds()).isEmpty();
    assertThat(getStatus(leader).membership().learnerIds()).containsExactly(4);

    cluster.getBroker(3).flushThread.resume();
    cluster.waitUntil(() -> getStatus(leader).membership().voterIds().contains(4));
  }

  private static ReplicaStatus getStatus(TestBroker broker) {
    return broker.listReplicas().get(0);
  }
}
