package dev.tiller.shard.replica;

import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What the other brokers have reported about the shards' memberships since this one started.
 *
 * @param pendingBrokerIds those without an answer that counts
 * @param emptyBrokerIds those that have answered that they lost their metadata
 * @param membershipIndexes by shard ID, the latest committed membership that any broker knows
 */
public record PeerConfirmation(
    List<Integer> pendingBrokerIds,
    Set<Integer> emptyBrokerIds,
    Map<Integer, Long> membershipIndexes) {
  /** Returns whether no broker can know a later membership than that at {@code index}. */
  public boolean confirmsMembership(int shardId, long index) {
    return pendingBrokerIds.isEmpty() && membershipIndexes.getOrDefault(shardId, 0L) <= index;
  }
}
