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
  private final Int2LongMap servedTermsByShard = new Int2LongOpenHashMap();
  private Int2LongMap startTimesByShard = new Int2LongOpenHashMap(0);

  ElectionProbe(WaitSampler waits) {
    this.waits = waits;
  }

  void pollReplicas(List<Replica> replicas, int brokerId, long nowMs) {
    Int2LongMap previousStartTimes = startTimesByShard;
    startTimesByShard = new Int2LongOpenHashMap(0);
    for (Replica replica : replicas) {
      int shardId = replica.shard.shardId;
      LeaderSession session = replica.getSession();
      if (session != null) {
        if (servedTermsByShard.put(shardId, session.getTerm()) != session.getTerm()) {
          waits.recordIncident(Incident.Kind.ELECTION, shardId, "term " + session.getTerm());
        }
      } else if (isAwaitingLeader(replica.node, brokerId)) {
        long startMs = previousStartTimes.getOrDefault(shardId, nowMs);
        startTimesByShard.put(shardId, startMs);
        waits.recordWait(Wait.Stage.ELECTION, shardId, 0, startMs);
      }
    }
  }

  private static boolean isAwaitingLeader(RaftNode node, int brokerId) {
    return (node.getLeaderId() == RaftNode.NO_REPLICA || node.getRole() == Role.LEADER)
        && node.getMembership().getVotersList().contains(brokerId);
  }
}
