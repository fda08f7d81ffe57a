package dev.tiller.replication;

import static dev.tiller.replication.fixture.TestCluster.SETTINGS;
import static dev.tiller.replication.fixture.TestCluster.SHARD_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.replication.fixture.TestBroker;
import dev.tiller.replication.fixture.TestCluster;
import dev.tiller.shard.replica.ReplicaStatus.AwaitedBroker;
import dev.tiller.shard.replica.ReplicaStatus.WaitReason;
import org.junit.jupiter.api.Test;

/** The durations in these tests are simulated time. */
class FailoverTest {
  private final TestCluster cluster = new TestCluster(1, 3, 3);
  private final TestBroker leader = cluster.awaitLeader(SHARD_ID);

  @Test
  void connectionResetElectsALeaderWithoutWaitingForATimeout() {
    cluster.incrementCounters(1);
    long startMs = cluster.getTimeMs();

    leader.crash();
    cluster.awaitLeader(SHARD_ID);

    assertThat(cluster.getTimeMs() - startMs).isLessThan(2L * SETTINGS.tickMs());
    cluster.assertStoresConverge();
  }

  @Test
  void leaderWithAStalledWalKeepsCommittingAndThenStepsDown() {
    leader.flushThread.pause();

    cluster.incrementCounters(1);
    assertThat(cluster.findLeader(SHARD_ID)).isSameAs(leader);
    cluster.waitUntil(() -> leader.findService(SHARD_ID) == null);

    assertThat(cluster.awaitLeader(SHARD_ID)).isNotSameAs(leader);
  }

  @Test
  void formerLeaderNamesTheTransferTargetAsSoonAsItStops() {
    assertThat(cluster.await(leader.getManager().transferLeadership(SHARD_ID, 3))).isTrue();
    cluster.waitUntil(() -> leader.findService(SHARD_ID) == null);

    assertThat(leader.host.getLeaderHint(SHARD_ID)).isEqualTo(3);
    assertThat(cluster.awaitLeader(SHARD_ID).id).isEqualTo(3);
  }

  @Test
  void transferWaitsForAFollowerThatIsSomeTicksBehind() {
    cluster.getBroker(3).flushThread.pause();
    cluster.incrementCounters(1);
    cluster.advanceMs(300);

    assertThat(cluster.await(leader.getManager().transferLeadership(SHARD_ID, 3))).isTrue();
    cluster.getBroker(3).flushThread.resume();
    cluster.waitUntil(() -> leader.findService(SHARD_ID) == null);

    assertThat(cluster.awaitLeader(SHARD_ID).id).isEqualTo(3);
  }

  @Test
  void transferToALaggingFollowerIsRefused() {
    cluster.getBroker(3).flushThread.pause();
    cluster.incrementCounters(1);
    cluster.advanceMs(1500);

    assertThat(leader.listReplicas().get(0).laggingFollowerIds()).containsExactly(3);
    assertThat(cluster.await(leader.getManager().transferLeadership(SHARD_ID, 3))).isFalse();
  }

  @Test
  void shardWithOneLostAndOneRestartedReplicaWaitsUntilAnOperatorVouches() {
    cluster.incrementCounters(1);
    cluster.getBroker(3).crash();
    cluster.getBroker(2).restart();
    cluster.advanceMs(5000);

    assertThat(cluster.findLeader(SHARD_ID)).isNull();
    assertThat(leader.host.isReady()).isFalse();
    assertThat(leader.listReplicas().get(0).awaitedBrokers())
        .containsExactly(
            new AwaitedBroker(2, WaitReason.UNVERIFIED),
            new AwaitedBroker(3, WaitReason.UNREACHABLE));

    assertThat(cluster.await(cluster.getBroker(2).getManager().vouchForReplica(SHARD_ID))).isTrue();
    cluster.assertStoresConverge();
  }
}
