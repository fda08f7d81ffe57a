package dev.tiller.cli.cluster;

import dev.tiller.client.admin.BrokerDescription;
import dev.tiller.client.admin.BrokerDescription.Replica;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Combines brokers' wait reasons, since a demoted replica lacks the entry that demoted it. */
final class WaitReasons {
  /** Part of the wait reason that a broker reports for a demoted voter. */
  private static final String DEMOTION_TEXT = " was demoted";

  private WaitReasons() {}

  /**
   * Returns the shard IDs of the waiting {@code replicas}, by reason. For a replica without a
   * leader, a demotion that one of {@code peers} reports replaces the replica's own reason.
   */
  static Map<String, List<Integer>> groupShardIds(
      List<Replica> replicas, List<BrokerDescription> peers) {
    Map<Integer, String> demotionReasons = new TreeMap<>();
    peers.stream()
        .flatMap(peer -> peer.replicas().stream())
        .filter(replica -> isDemotion(replica.waitReason()))
        .forEach(replica -> demotionReasons.put(replica.shardId(), replica.waitReason()));
    Map<String, List<Integer>> shardIds = new TreeMap<>();
    for (Replica replica : replicas) {
      String reason = replica.waitReason();
      if (replica.leaderId() == 0 && !isDemotion(reason)) {
        reason = demotionReasons.getOrDefault(replica.shardId(), reason);
      }
      if (!reason.isEmpty()) {
        shardIds.computeIfAbsent(reason, unused -> new ArrayList<>()).add(replica.shardId());
      }
    }
    return shardIds;
  }

  static boolean isDemotion(String reason) {
    return reason.contains(DEMOTION_TEXT);
  }
}
