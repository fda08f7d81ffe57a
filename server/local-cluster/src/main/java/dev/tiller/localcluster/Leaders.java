package dev.tiller.localcluster;

import com.google.protobuf.ByteString;
import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.ClusterStatus.Shard;
import dev.tiller.protocol.RouteKeys;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Finds and moves shard leaders, so that a fault can be aimed at one. */
public final class Leaders {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private Leaders() {}

  /** Waits until the controller knows a leader for {@code key}, and returns its address. */
  public static String findLeaderAddress(TillerClient client, String queue, String key) {
    AdminClient admin = client.getAdminClient();
    long routeKey =
        RouteKeys.ofKey(admin.getQueue(queue).join().id(), ByteString.copyFromUtf8(key));
    int leaderId = awaitLedShard(client, routeKey).leaderId();
    return Objects.requireNonNull(admin.getBrokerAddresses().join().get(leaderId));
  }

  /** Returns the shard of {@code routeKey} once the controller knows a leader for it. */
  public static Shard awaitLedShard(TillerClient client, long routeKey) {
    AdminClient admin = client.getAdminClient();
    List<Shard> matches = new ArrayList<>();
    Waiting.requireWithin(
        "a leader for route key " + routeKey,
        TIMEOUT,
        () -> {
          listShards(admin).stream()
              .filter(shard -> shard.startKey() <= routeKey && routeKey < shard.endKey())
              .filter(shard -> shard.leaderId() != 0)
              .forEach(matches::add);
          return !matches.isEmpty();
        });
    return matches.get(0);
  }

  /** Disables balancing and makes {@code broker} lead every shard of which it has a replica. */
  public static void moveAllLeaders(TillerClient client, LocalBroker broker) {
    AdminClient admin = client.getAdminClient();
    admin.setBalancingEnabled(false).join();
    int brokerId = admin.getBrokerMetrics(broker.getAddress()).join().brokerId();
    Waiting.requireWithin(
        "the transfer of all leaders to " + broker,
        TIMEOUT,
        () -> {
          List<Shard> remaining =
              listShards(admin).stream()
                  .filter(shard -> shard.leaderId() != brokerId)
                  .filter(shard -> shard.replicaIds().contains(brokerId))
                  .toList();
          // A refused transfer is requested again by the next poll.
          remaining.forEach(
              shard ->
                  admin.transferLeader(shard.shardId(), brokerId).exceptionally(e -> null).join());
          return remaining.isEmpty();
        });
  }

  private static List<Shard> listShards(AdminClient admin) {
    return admin.getClusterStatus(true).join().shards();
  }
}
