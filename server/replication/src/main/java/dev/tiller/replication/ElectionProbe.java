package dev.tiller.replication;

import dev.tiller.protocol.waits.WaitSampler;
import dev.tiller.protocol.wire.Incident;
import dev.tiller.protocol.wire.Wait;
import dev.tiller.raft.RaftNode;
import dev.tiller.raft.Role;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.List;

/** Records the elections of one loop's replicas, and how long they take. Owned by that loop. */
final class ElectionProbe {
  private final WaitSampler waits;
  private final ReplicationSettings settings;
  private final Int2LongMap servedTermsByShard = new Int2LongOpenHashMap();
  private Int2LongMap startTimesByShard = new Int2LongOpenHashMap(0);

  ElectionProbe(WaitSampler waits, ReplicationSettings settings) {
    this.settings = settings;
    this.waits = waits;
  }

  void pollReplicas(List<Replica> replicas, int brokerId, long nowMs) {
    Int2LongMap previousStartTimes = startTimesByShard;
    startTimesByShard = new Int2LongOpenHashMap(0);
    for (Replica replica : replicas) {
      int shardId = replica.shard.shardId;
      LeaderRowStore session = replica.getSession();
      if (session != null) {
        if (servedTermsByShard.put(shardId, session.getTerm()) != session.getTerm()) {
          waits.recordIncident(Incident.Kind.ELECTION, shardId, "term " + session.getTerm());
        }
      } else if (isAwaitingLeader(replica.node, brokerId)) {
        long startMs =
            previousStartTimes.getOrDefault(shardId, nowMs - computeDetectionMs(replica.node));
        startTimesByShard.put(shardId, startMs);
        waits.recordWait(Wait.Stage.ELECTION, shardId, 0, startMs);
      }
    }
  }

  /** Returns how long the last leader has been silent, or 0 if this replica was that leader. */
  private long computeDetectionMs(RaftNode node) {
    long tickCount = node.getLeaderSilenceTicks();
    return tickCount > 2L * settings.raft().electionTicks()
        ? 0
        : Math.max(0, tickCount - 1) * settings.tickMs();
  }

  /** The vote may be shorter than the sampling interval, so the silence before it counts too. */
  private boolean isAwaitingLeader(RaftNode node, int brokerId) {
    boolean isLeaderSilent =
        3 * node.getLeaderSilenceTicks() >= 2L * settings.raft().electionTicks();
    return (node.getLeaderId() == RaftNode.NO_REPLICA
            || node.getRole() == Role.LEADER
            || isLeaderSilent)
        && node.getMembership().getVotersList().contains(brokerId);
  }
}
