package dev.tiller.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.raft.RaftSettings;
import dev.tiller.replication.fixture.CounterService;
import dev.tiller.replication.fixture.TestBroker;
import dev.tiller.replication.fixture.TestCluster;
import dev.tiller.shard.replica.SplitPoint;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One follower is down, and the leader's link to the other is slow. */
class SaturatedLinkTest {
  private static final int SHARD_COUNT = 8;

  /** The slow link needs 2.4 s for one window, as 40 Mbit/s does for the default of 12 MiB. */
  private static final int MAX_INFLIGHT_BYTES = 2400 * TestBroker.SLOW_LINK_BYTES_PER_MS;

  private final TestCluster cluster = new TestCluster(1, 3, 3);
  private final TestBroker leader = cluster.getBroker(1);
  private final TestBroker follower = cluster.getBroker(3);

  @BeforeEach
  void createShards() {
    ReplicationSettings base = TestCluster.SETTINGS;
    for (TestBroker broker : cluster.listBrokers()) {
      broker.settings =
          new ReplicationSettings(
              base.tickMs(),
              new RaftSettings(10, 1200, 512, MAX_INFLIGHT_BYTES, 2048),
              base.maxBatchBytes(),
              base.maxUncommittedBytes(),
              base.deferralBytesPerSecond(),
              base.checkpoints(),
              new ReplicationSettings.Disk(60_000, 1 << 22, base.disk().reserveBytes()),
              base.snapshots(),
              base.scrub());
      broker.restart();
    }
    cluster.awaitReadiness();
    TestBroker firstLeader = cluster.awaitLeader(TestCluster.SHARD_ID);
    cluster.await(firstLeader.getManager().transferLeadership(TestCluster.SHARD_ID, leader.id));
    cluster.waitUntil(() -> cluster.findLeader(TestCluster.SHARD_ID) == leader);
    for (int shardId = TestCluster.SHARD_ID + 1; shardId <= SHARD_COUNT; shardId++) {
      long endKey = TestCluster.KEY_COUNT - 2L * (shardId - 2);
      SplitPoint point = new SplitPoint.AtKeys(endKey - 2);
      cluster.await(leader.getManager().splitShard(TestCluster.SHARD_ID, endKey, shardId, point));
      cluster.awaitReadiness();
    }
  }

  @Test
  void leadersRemainWhileNoShardCatchesUp() {
    leader.slowLinkBrokerId = follower.id;

    crashOtherFollowerAndVerifyLeaders();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2000})
  void leadersRemainWhileShardsCatchUp(int socketBufferMs) {
    leader.slowLinkBufferMs = socketBufferMs;
    follower.isIsolated = true;
    cluster.incrementCounters(60);
    // The deferral of entries ends.
    cluster.advanceMs(2500);
    leader.slowLinkBrokerId = follower.id;
    follower.isIsolated = false;
    cluster.advanceMs(500);

    crashOtherFollowerAndVerifyLeaders();
  }

  private void crashOtherFollowerAndVerifyLeaders() {
    List<CounterService> services =
        IntStream.rangeClosed(1, SHARD_COUNT).mapToObj(leader::findService).toList();
    CompletableFuture<Integer> count = new CompletableFuture<>();

    cluster.getBroker(2).crash();
    services.get(0).incrementCounter(0, count::complete);
    cluster.advanceMs(20_000);

    long stoppedCount = services.stream().filter(service -> service.isStopped).count();
    assertThat(stoppedCount).as("leaders that stepped down").isZero();
    assertThat(count.isDone()).as("the increment is committed").isTrue();
  }
}
