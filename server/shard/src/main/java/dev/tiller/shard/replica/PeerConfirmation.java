package dev.tiller.shard.replica;

import dev.tiller.shard.KeyRange;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What the other brokers have reported about the shards' memberships since this one started.
 *
 * @param pendingBrokerIds those without an answer that counts
 * @param emptyBrokerIds those that have answered that they lost their metadata
 * @param membershipIndexes by shard ID, the latest committed membership that any broker knows
 * @param otherStartKeys the start keys of the shards that have a voter on another broker
 */
public record PeerConfirmation(
    List<Integer> pendingBrokerIds,
    Set<Integer> emptyBrokerIds,
    Map<Integer, Long> membershipIndexes,
    List<Long> otherStartKeys) {
  /** Returns whether a shard on another broker was split off {@code range}. */
  public boolean hasMovedChild(KeyRange range) {
    return otherStartKeys.stream().anyMatch(key -> key != range.start() && range.contains(key));
  }

  /** Returns whether no broker can know a later membership than that at {@code index}. */
  public boolean confirmsMembership(int shardId, long index) {
    return pendingBrokerIds.isEmpty() && membershipIndexes.getOrDefault(shardId, 0L) <= index;
  }
}
