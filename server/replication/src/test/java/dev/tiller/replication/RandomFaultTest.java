package dev.tiller.replication;

import static dev.tiller.replication.fixture.TestCluster.SETTINGS;

import dev.tiller.replication.fixture.CounterService;
import dev.tiller.replication.fixture.TestBroker;
import dev.tiller.replication.fixture.TestCluster;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.replica.MoveTarget;
import dev.tiller.shard.replica.ReplicaStatus;
import dev.tiller.shard.replica.SplitPoint;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Mixes writes, splits, moves and leadership transfers with crashes, partitions, stalled disks and
 * lost frames. {@code -DfirstSeed} and {@code -DseedCount} select more seeds.
 */
class RandomFaultTest {
  private static final int BROKER_COUNT = 4;
  private static final int STEP_COUNT = 80;

  private static final ReplicationSettings SLOW_SNAPSHOT_SETTINGS =
      new ReplicationSettings(
          SETTINGS.tickMs(),
          SETTINGS.raft(),
          SETTINGS.maxBatchBytes(),
          SETTINGS.maxUncommittedBytes(),
          SETTINGS.deferralBytesPerSecond(),
          SETTINGS.checkpoints(),
          new ReplicationSettings.Disk(300, 16_384, 1 << 20),
          new ReplicationSettings.Snapshots(256, 20_000, 2, 8),
          new ReplicationSettings.Scrub(100_000, 1000));

  private TestCluster cluster;
  private Random random;
  private int nextShardId = TestCluster.SHARD_ID + 1;

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("firstSeed", 1);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("seedCount", 20));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void acknowledgedWritesSurviveAndReplicasConverge(long seed) {
    cluster = new TestCluster(seed, BROKER_COUNT, 3);
    runFaults(broker -> {});
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void replicasConvergeDespiteDamageDuringAdvancingSnapshots(long seed) {
    cluster = new TestCluster(seed, BROKER_COUNT, 3);
    for (TestBroker broker : cluster.listBrokers()) {
      broker.settings = SLOW_SNAPSHOT_SETTINGS;
      broker.restart();
    }
    cluster.assertStoresConverge();
    // A row is damaged at most once, so that an intact copy remains.
    Set<RowKey> damagedKeys = new HashSet<>();
    runFaults(
        broker -> {
          RowKey key =
              RowKey.of(CounterService.COUNTER_TABLE, random.nextInt(TestCluster.KEY_COUNT));
          if (random.nextInt(8) == 0 && damagedKeys.add(key)) {
            broker.disk.store().damageRow(key);
          }
        });
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void acknowledgedWritesSurviveMigrationsBetweenLoops(long seed) {
    cluster = new TestCluster(seed, BROKER_COUNT, 3);
    runFaults(
        ignored -> {
          for (TestBroker broker : cluster.listRunningBrokers()) {
            cluster.startIncrement(random.nextInt(TestCluster.KEY_COUNT));
            cluster.advanceMs(random.nextInt(3));
            int shardId = random.nextInt(TestCluster.SHARD_ID, nextShardId);
            broker.host.migrateShard(shardId, random.nextInt(2));
          }
        });
  }

  private void runFaults(Consumer<TestBroker> additionalFault) {
    random = cluster.random;
    cluster.lossProbability = random.nextInt(3) * 0.02;
    cluster.duplicationProbability = random.nextInt(3) * 0.02;
    for (int step = 0; step < STEP_COUNT; step++) {
      TestBroker broker = cluster.getBroker(1 + random.nextInt(BROKER_COUNT));
      healBroker(broker);
      injectFault(broker);
      additionalFault.accept(broker);
      for (int write = random.nextInt(40); write > 0; write--) {
        // The hot key's rows are deleted soon enough for deferred entries to omit them.
        cluster.startIncrement(step % TestCluster.KEY_COUNT);
        cluster.startIncrement(random.nextInt(TestCluster.KEY_COUNT));
        cluster.advanceMs(random.nextInt(30));
      }
      cluster.listRunningBrokers().forEach(this::sendCommand);
      removeSurplusReplicas();
    }
    cluster.lossProbability = 0;
    cluster.duplicationProbability = 0;
    cluster.listBrokers().forEach(this::healBroker);
    cluster.waitUntil(
        () -> {
          boolean isRepaired =
              cluster.listBrokers().stream()
                  .noneMatch(broker -> broker.disk.store().hasDamagedRows());
          if (!isRepaired) {
            cluster.advanceMs(500);
            removeSurplusReplicas();
          }
          return isRepaired;
        });
    for (int step = 0; step < 20; step++) {
      cluster.advanceMs(500);
      removeSurplusReplicas();
    }
    cluster.assertStoresConverge();
  }

  private void healBroker(TestBroker broker) {
    if (!broker.isRunning) {
      broker.start();
    }
    broker.isIsolated = false;
    broker.flushThread.resume();
    broker.checkpointThread.resume();
  }

  private void injectFault(TestBroker broker) {
    switch (random.nextInt(16)) {
      case 0 -> broker.crash();
      case 1 -> broker.restart();
      case 2 -> broker.isIsolated = true;
      case 3 -> broker.flushThread.pause();
      case 4 -> broker.checkpointThread.pause();
      default -> {}
    }
  }

  private void sendCommand(TestBroker broker) {
    for (ReplicaStatus status : listLedReplicas(broker)) {
      List<Integer> brokerIds = new ArrayList<>(List.of(1, 2, 3, 4));
      Collections.shuffle(brokerIds, random);
      int shardId = status.shardId();
      switch (random.nextInt(12)) {
        case 0 ->
            broker
                .getManager()
                .changeMembership(
                    shardId, new MoveTarget(brokerIds.subList(0, 3), random.nextInt(5), false));
        case 1 -> broker.getManager().transferLeadership(shardId, brokerIds.get(0));
        case 2 -> splitShard(broker, status);
        default -> {}
      }
    }
  }

  private void splitShard(TestBroker leader, ReplicaStatus status) {
    long endKey = status.range().end();
    List<Long> splitKeys =
        random
            .longs(1 + random.nextInt(3), status.range().start(), endKey)
            .distinct()
            .sorted()
            .boxed()
            .toList();
    leader
        .getManager()
        .splitShard(status.shardId(), endKey, nextShardId, new SplitPoint.AtKeys(splitKeys));
    nextShardId += splitKeys.size();
  }

  /** Does the controller's part of a move. */
  private void removeSurplusReplicas() {
    for (TestBroker leader : cluster.listRunningBrokers()) {
      for (ReplicaStatus status : listLedReplicas(leader)) {
        ReplicaStatus.Members members = status.membership();
        for (TestBroker broker : cluster.listRunningBrokers()) {
          if (members.committed()
              && !members.voterIds().contains(broker.id)
              && !members.learnerIds().contains(broker.id)) {
            broker.getManager().removeReplica(status.shardId(), members.index(), Map.of());
          }
        }
      }
    }
  }

  private static List<ReplicaStatus> listLedReplicas(TestBroker broker) {
    return broker.listReplicas().stream()
        .filter(status -> status.role() == ReplicaStatus.Role.LEADER)
        .toList();
  }
}
