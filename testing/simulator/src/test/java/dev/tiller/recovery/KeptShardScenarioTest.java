package dev.tiller.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.ClusterStatus.Health;
import dev.tiller.client.admin.ClusterStatus.Shard;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.simulator.cluster.SimulatedBroker;
import dev.tiller.simulator.cluster.SimulatedCluster;
import java.io.IOException;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The shards that a recovery in place has kept, beside rebuilt ones. */
class KeptShardScenarioTest {
  private final RecoverySimulation simulation =
      LongStream.iterate(1, seed -> seed + 1)
          .mapToObj(RecoverySimulation::new)
          .filter(
              candidate ->
                  candidate.hasSuitableCluster()
                      && candidate.getCluster().listBrokers().size() == 5)
          .findFirst()
          .orElseThrow();
  private final SimulatedCluster cluster = simulation.getCluster();

  @Test
  void erasedBrokerGetsThePartsWhoseParentHadMergedAndWasRebuilt() throws IOException {
    cluster.awaitResult(cluster.getAdmin().setBalancingEnabled(false));
    int deletedId = createQueue("deleted");
    long parentKey = RouteKeys.getQueueStart(deletedId);
    long retiredKey = RouteKeys.ofHash(deletedId, 1 << 29);
    simulation.splitAt(RouteKeys.ofHash(deletedId, 1 << 30));
    simulation.splitAt(retiredKey);
    cluster.awaitResult(cluster.getAdmin().deleteQueue("deleted"));
    Shard parent = awaitShard(parentKey, shard -> shard.endKey() > retiredKey);
    long partKey =
        IntStream.range(0, 500)
            .mapToLong(index -> RouteKeys.ofHash(createQueue("orders-" + index), 1 << 30))
            .filter(key -> simulation.findShard(key).shardId() == parent.shardId())
            .findFirst()
            .orElseThrow();
    moveShard(parent.startKey(), List.of(1, 2, 3));
    // Only the parts that arrive after their parent compare themselves with it.
    for (int index = 7; index >= 0; index--) {
      simulation.splitAt(partKey + index);
    }
    moveShard(parent.startKey(), List.of(1, 4, 5));
    cluster.getScheduler().runForMs(10_000);
    cluster.listBrokers().forEach(broker -> broker.crashProcess(false));
    List<SimulatedBroker> survivors = cluster.listBrokers().subList(0, 3);
    simulation.recoverCluster(survivors, /* prefersInPlace= */ true);
    cluster.getScheduler().runForMs(10_000);

    // The earlier client belongs to the old cluster.
    AdminClient admin =
        cluster.createTokenClient(cluster.createClientThread("operator"), "").getAdminClient();
    for (SimulatedBroker broker : survivors) {
      broker.crashProcess(true);
      broker.getDisk().eraseData();
      broker.startProcess();
      cluster.getScheduler().runForMs(30_000);

      assertThat(cluster.awaitSuccess(() -> admin.getClusterStatus(true)).shards())
          .anyMatch(shard -> shard.startKey() == partKey)
          .allMatch(shard -> shard.health() == Health.HEALTHY);
    }
  }

  private int createQueue(String name) {
    return cluster.awaitResult(cluster.getAdmin().createQueue(name, QueueOptions.DEFAULT)).id();
  }

  private void moveShard(long routeKey, List<Integer> brokerIds) {
    for (int targetId : brokerIds) {
      Shard shard = awaitShard(routeKey, current -> current.health() == Health.HEALTHY);
      if (!shard.replicaIds().contains(targetId)) {
        int sourceId =
            shard.replicaIds().stream()
                .filter(id -> !brokerIds.contains(id))
                .findFirst()
                .orElseThrow();
        cluster.awaitSuccess(
            () -> cluster.getAdmin().moveReplica(shard.shardId(), sourceId, targetId));
        awaitShard(routeKey, moved -> !moved.replicaIds().contains(sourceId));
      }
    }
  }

  private Shard awaitShard(long routeKey, Predicate<Shard> condition) {
    Shard shard = simulation.findShard(routeKey);
    for (int second = 0; second < 60 && !condition.test(shard); second++) {
      cluster.getScheduler().runForMs(1000);
      shard = simulation.findShard(routeKey);
    }
    assertThat(shard).matches(condition);
    return shard;
  }
}
