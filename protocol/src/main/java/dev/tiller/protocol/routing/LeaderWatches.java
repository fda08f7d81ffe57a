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
  private final Set<Watch> pendingWatches = new HashSet<>();

  /** Creates an instance that watches nothing in a cluster of under {@code minBrokerCount}. */
  public LeaderWatches(ConnectionPool pool, RoutingTable table, int minBrokerCount) {
    this.pool = pool;
    this.table = table;
    this.minBrokerCount = minBrokerCount;
  }

  /**
   * Makes sure that {@code leaderAddress} is pinged as soon as a follower of {@code shard} loses
   * that leader. Returns false if no follower can be asked.
   */
  public boolean tryWatchLeader(ShardLocation shard, String leaderAddress) {
    int leaderId = shard.getTargetId();
    if (table.getAddresses().size() < minBrokerCount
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
          public boolean tryWaitWithoutPings() {
            return true;
          }
        });
  }
}
