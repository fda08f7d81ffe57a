package dev.tiller.protocol.routing;

import dev.tiller.protocol.packed.ProtobufRequest;
import dev.tiller.protocol.wire.Ping;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.WatchLeader;
import java.util.HashSet;
import java.util.Set;

/**
 * Has a shard's followers, which monitor their leader anyway, report its loss, so that an idle
 * subscription needs no pings. Owned by one loop. See {@code journal/idle-connections.md}.
 */
public final class LeaderWatches {
  private record Watch(int shardId, int leaderId, int followerId) {}

  private final ConnectionPool pool;
  private final RoutingTable table;
  private final int minBrokerCount;
  private final int minIdlePings;
  private final Set<Watch> pendingWatches = new HashSet<>();

  /**
   * Creates an instance that watches nothing in a cluster of under {@code minBrokerCount}, or
   * before a connection has sent {@code minIdlePings} pings without a delivery.
   */
  public LeaderWatches(
      ConnectionPool pool, RoutingTable table, int minBrokerCount, int minIdlePings) {
    this.pool = pool;
    this.table = table;
    this.minBrokerCount = minBrokerCount;
    this.minIdlePings = minIdlePings;
  }

  /**
   * Makes sure that {@code leaderAddress} is pinged as soon as a follower of {@code shard} loses
   * that leader. Returns false below the thresholds, or if no follower can be asked.
   */
  public boolean tryWatchLeader(ShardLocation shard, String leaderAddress, int idlePingCount) {
    int leaderId = shard.getTargetId();
    if (idlePingCount < minIdlePings
        || table.getAddresses().size() < minBrokerCount
        || !leaderAddress.equals(table.findAddress(leaderId))) {
      return false;
    }
    boolean watched = false;
    for (int replicaId : shard.getReplicaIds()) {
      String address = table.findAddress(replicaId);
      if (replicaId != leaderId && address != null && !pool.isUnreachable(address)) {
        watched = true;
        Watch watch = new Watch(shard.getShardId(), leaderId, replicaId);
        if (pendingWatches.add(watch)) {
          sendWatch(watch, address, leaderAddress);
        }
      }
    }
    return watched;
  }

  private void sendWatch(Watch watch, String followerAddress, String leaderAddress) {
    WatchLeader.Builder request = WatchLeader.newBuilder().setLeaderId(watch.leaderId());
    pool.send(
        followerAddress,
        watch.shardId(),
        ProtobufRequest.of(Request.newBuilder().setWatchLeader(request)),
        new ResponseHandler() {
          @Override
          public void onResponse(Response response) {
            pendingWatches.remove(watch);
            pool.send(
                leaderAddress,
                Request.newBuilder().setPing(Ping.getDefaultInstance()),
                unused -> {});
          }

          @Override
          public boolean tryWaitWithoutPings(int idlePingCount) {
            return idlePingCount >= minIdlePings;
          }
        });
  }
}
