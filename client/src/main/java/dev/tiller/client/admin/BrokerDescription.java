package dev.tiller.client.admin;

import java.util.List;

/**
 * A broker's own view of itself.
 *
 * @param clusterId empty until the broker belongs to a cluster
 * @param brokerId 0 until the broker belongs to a cluster
 * @param incarnation a random number that changes with each restart
 */
public record BrokerDescription(
    String clusterId,
    int brokerId,
    String address,
    String zone,
    long incarnation,
    List<Replica> replicas) {

  /**
   * One of the broker's replicas.
   *
   * @param leaderId 0 if unknown
   * @param verified the replica is known to have lost nothing in a restart
   * @param waitReason why it cannot serve or vote, or empty
   * @param blockedByDemotion the shard has no quorum because of a demotion, which no vouch changes
   */
  public record Replica(
      int shardId,
      List<Integer> replicaIds,
      int leaderId,
      boolean verified,
      String waitReason,
      boolean blockedByDemotion) {}
}
