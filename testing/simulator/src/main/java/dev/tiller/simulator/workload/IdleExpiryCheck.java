package dev.tiller.simulator.workload;

import com.google.protobuf.ByteString;
import dev.tiller.client.Delivery;
import dev.tiller.client.Message;
import dev.tiller.client.Producer;
import dev.tiller.client.ReceiveOptions;
import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.ClusterStatus;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.simulator.cluster.SimulatedCluster;
import dev.tiller.simulator.runtime.Scheduler;
import java.time.Duration;
import java.util.List;

/**
 * Checks that a TTL runs in an idle shard, across a change of its leader. It needs a cluster
 * without traffic, whose writes would log the clock, and without faults, which would stop it.
 */
final class IdleExpiryCheck {
  private static final String QUEUE = "idle";
  private static final String KEY = "key";
  private static final int TTL_MS = 4000;

  /** Each of two leaders lasts less than the TTL. Together they exceed it by several ticks. */
  private static final int LEADERSHIP_MS = 3500;

  private IdleExpiryCheck() {}

  static void checkExpiry(SimulatedCluster cluster) {
    Scheduler scheduler = cluster.getScheduler();
    AdminClient admin = cluster.getAdmin();
    int queueId = cluster.awaitSuccess(() -> admin.createQueue(QUEUE, RemovalActor.OPTIONS)).id();
    Producer producer = cluster.getOperatorClient().openProducer();
    cluster.awaitResult(
        producer.send(Message.of(QUEUE, KEY, new byte[1]).withTtl(Duration.ofMillis(TTL_MS))));
    scheduler.runForMs(LEADERSHIP_MS);
    transferLeader(cluster, RouteKeys.ofKey(queueId, ByteString.copyFromUtf8(KEY)));
    scheduler.runForMs(LEADERSHIP_MS);

    List<Delivery> deliveries =
        cluster.awaitSuccess(
            () ->
                cluster
                    .getOperatorClient()
                    .getLowLevelClient()
                    .receive(QUEUE, ReceiveOptions.DEFAULT));
    if (!deliveries.isEmpty()) {
      throw new AssertionError(
          "%s was delivered after %d ms with a leader, but its TTL is %d ms"
              .formatted(deliveries.get(0), 2 * LEADERSHIP_MS, TTL_MS));
    }
  }

  /** The transfer may be refused, which only makes the check weaker. */
  private static void transferLeader(SimulatedCluster cluster, long routeKey) {
    AdminClient admin = cluster.getAdmin();
    for (ClusterStatus.Shard shard :
        cluster.awaitSuccess(() -> admin.getClusterStatus(true)).shards()) {
      if (shard.startKey() <= routeKey && routeKey < shard.endKey()) {
        shard.replicaIds().stream()
            .filter(brokerId -> brokerId != shard.leaderId())
            .findFirst()
            .ifPresent(
                brokerId ->
                    cluster.awaitResult(
                        admin
                            .transferLeader(shard.shardId(), brokerId)
                            .thenRun(
                                () -> cluster.getScheduler().addCount("operator.idle-transfer", 1))
                            .exceptionally(failure -> null)));
      }
    }
  }
}
