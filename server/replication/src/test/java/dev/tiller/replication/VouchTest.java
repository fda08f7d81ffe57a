package dev.tiller.replication;

import static com.google.common.base.Preconditions.checkState;
import static dev.tiller.replication.fixture.TestCluster.KEY_COUNT;
import static dev.tiller.replication.fixture.TestCluster.SHARD_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.replication.fixture.TestBroker;
import dev.tiller.replication.fixture.TestCluster;
import dev.tiller.shard.replica.SplitPoint;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VouchTest {
  private static final int CHILD_ID = 2;

  private final TestCluster cluster = new TestCluster(1, 3, 3);
  private final TestBroker follower = cluster.getBroker(3);

  /** Its peers count it as unverified only if another process has replaced it. */
  @Test
  void processThatHasNotRestartedAcceptsNoVouch() {
    splitShard();
    cluster.incrementCounters(1);
    follower.isIsolated = true;
    cluster.advanceMs(5000);

    assertThat(follower.listReplicas()).hasSize(2).allMatch(status -> status.leaderId() == 0);
    assertThat(vouchForReplica(SHARD_ID)).isFalse();
    assertThat(vouchForReplica(CHILD_ID)).isFalse();
  }

  @Test
  void childOfAReplicaThatWasVerifiedAfterAVouchAcceptsNoVouch() {
    cluster.getBroker(2).crash();
    follower.restart();
    checkState(vouchForReplica(SHARD_ID), "the restarted replica refused the vouch");
    cluster.getBroker(2).restart();
    cluster.advanceMs(5000);
    splitShard();
    cluster.incrementCounters(1);
    follower.isIsolated = true;
    cluster.advanceMs(5000);
    checkState(!vouchForReplica(SHARD_ID), "no barrier entry has verified the parent");

    assertThat(vouchForReplica(CHILD_ID)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void childThatInheritedAVouchAcceptsOneUntilItsGroupVerifiesIt(boolean isVerifiedByGroup) {
    cluster.awaitReadiness();
    follower.crash();
    splitShard();
    cluster.getBroker(2).crash();
    follower.start();
    checkState(vouchForReplica(SHARD_ID), "the restarted replica refused the vouch");
    cluster.waitUntil(
        () ->
            follower.listReplicas().stream().filter(status -> status.range() != null).count() == 2);
    if (isVerifiedByGroup) {
      cluster.advanceMs(5000);
    }
    follower.isIsolated = true;
    cluster.advanceMs(5000);

    assertThat(vouchForReplica(CHILD_ID)).isEqualTo(!isVerifiedByGroup);
  }

  private void splitShard() {
    cluster.await(
        cluster
            .awaitLeader(SHARD_ID)
            .getManager()
            .splitShard(SHARD_ID, KEY_COUNT, CHILD_ID, new SplitPoint.AtKeys(10)));
    cluster.awaitLeader(CHILD_ID);
  }

  private boolean vouchForReplica(int shardId) {
    return cluster.await(follower.getManager().vouchForReplica(shardId));
  }
}
