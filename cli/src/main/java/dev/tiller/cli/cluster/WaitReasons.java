package dev.tiller.cli.cluster;

import dev.tiller.client.admin.BrokerDescription;
import dev.tiller.client.admin.BrokerDescription.Replica;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Combines brokers' wait reasons, since a demoted replica lacks the entry that demoted it. */
final class WaitReasons {
  /** Why a replica waits. */
  record Reason(String text, boolean isDemotion) {
    static Reason forReplica(Replica replica) {
      return new Reason(replica.waitReason(), replica.blockedByDemotion());
    }
  }

  private WaitReasons() {}

  /**
   * Returns the shard IDs of the waiting {@code replicas}, by reason. For a replica without a
   * leader, a demotion that one of {@code peers} reports replaces the replica's own reason.
   */
  static Map<Reason, List<Integer>> groupShardIds(
      List<Replica> replicas, List<BrokerDescription> peers) {
    Map<Integer, Reason> demotionReasons = new TreeMap<>();
    peers.stream()
        .flatMap(peer -> peer.replicas().stream())
        .filter(Replica::blockedByDemotion)
        .forEach(replica -> demotionReasons.put(replica.shardId(), Reason.forReplica(replica)));
    Map<Reason, List<Integer>> shardIds = new TreeMap<>(Comparator.comparing(Reason::text));
    for (Replica replica : replicas) {
      Reason reason = Reason.forReplica(replica);
      if (replica.leaderId() == 0 && !reason.isDemotion()) {
        reason = demotionReasons.getOrDefault(replica.shardId(), reason);
      }
      if (!reason.text().isEmpty()) {
        shardIds.computeIfAbsent(reason, unused -> new ArrayList<>()).add(replica.shardId());
      }
    }
    return shardIds;
  }
}
