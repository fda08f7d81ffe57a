package dev.tiller.shard.replica;

import java.util.List;
import java.util.Set;

/**
 * What the other brokers have reported about the controller's membership since this one started.
 *
 * @param pendingBrokerIds those without an answer that counts
 * @param emptyBrokerIds those that have answered that they lost their metadata
 * @param membershipIndex the latest committed membership that any broker knows
 */
public record PeerConfirmation(
    List<Integer> pendingBrokerIds, Set<Integer> emptyBrokerIds, long membershipIndex) {
  /** Returns whether no broker can know a later membership than that at {@code index}. */
  public boolean confirmsMembership(long index) {
    return pendingBrokerIds.isEmpty() && membershipIndex <= index;
  }
}
