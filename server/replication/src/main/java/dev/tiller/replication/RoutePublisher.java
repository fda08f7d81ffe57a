package dev.tiller.replication;

import dev.tiller.protocol.wire.ShardRoute;
import dev.tiller.raft.Membership;
import dev.tiller.raft.RaftNode;
import org.jspecify.annotations.Nullable;

/** Keeps one replica's route in the directory current. Owned by the shard's loop. */
final class RoutePublisher {
  private final int shardId;
  private final RaftNode node;
  private final ReplicaRows rows;
  private final ShardDirectory directory;
  private @Nullable Membership publishedMembership;
  private int publishedLeaderId;

  RoutePublisher(int shardId, RaftNode node, ReplicaRows rows, ShardDirectory directory) {
    this.shardId = shardId;
    this.node = node;
    this.rows = rows;
    this.directory = directory;
  }

  /** Makes the next call publish the route even if its members and leader are unchanged. */
  void onRangeChanged() {
    publishedMembership = null;
  }

  @SuppressWarnings("ReferenceEquality") // The node keeps one instance per membership.
  void publishRoute(int leaderId) {
    Membership membership = node.getMembership();
    if (membership == publishedMembership && leaderId == publishedLeaderId) {
      return;
    }
    publishedMembership = membership;
    publishedLeaderId = leaderId;
    ShardRoute route =
        ShardRoute.newBuilder()
            .setShardId(shardId)
            .setStartKey(rows.getRange().start())
            .setEndKey(rows.getRange().end())
            .setRangeVersion(rows.getRangeVersion())
            .addAllReplicaIds(membership.getVotersList())
            .setLeaderId(leaderId)
            .build();
    directory.publishRoute(shardId, leaderId, rows.isPresent() ? route : null);
  }
}
