package dev.tiller.recovery;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.tiller.controller.wire.BrokerRecord;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** Chooses the brokers of the shards that a recovery in place rebuilds. */
final class RebuiltPlacement {
  private final List<BrokerRecord> brokers;
  private final Multiset<Integer> replicaCounts = HashMultiset.create();

  RebuiltPlacement(List<BrokerRecord> brokers) {
    this.brokers = brokers;
  }

  /** Counts replicas that stay where they are. */
  void addReplicas(Collection<Integer> brokerIds) {
    replicaCounts.addAll(brokerIds);
  }

  /** Spreads the voters over the zones, and prefers the brokers that free the shard's space. */
  List<Integer> chooseVoters(int voterCount, Collection<Integer> previousIds) {
    List<BrokerRecord> candidates = new ArrayList<>(brokers);
    Multiset<String> zones = HashMultiset.create();
    List<Integer> voterIds = new ArrayList<>();
    while (voterIds.size() < voterCount) {
      BrokerRecord best =
          Collections.min(
              candidates,
              Comparator.comparing(BrokerRecord::getDraining)
                  .thenComparingInt(broker -> zones.count(broker.getZone()))
                  .thenComparing(broker -> !previousIds.contains(broker.getBrokerId()))
                  .thenComparingInt(broker -> replicaCounts.count(broker.getBrokerId())));
      candidates.remove(best);
      zones.add(best.getZone());
      voterIds.add(best.getBrokerId());
    }
    addReplicas(voterIds.stream().filter(brokerId -> !previousIds.contains(brokerId)).toList());
    return voterIds;
  }
}
