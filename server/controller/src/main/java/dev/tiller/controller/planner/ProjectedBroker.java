package dev.tiller.controller.planner;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** A broker as it will be after every action in progress or planned so far. */
final class ProjectedBroker {
  final BrokerView view;
  final List<ProjectedShard> shards = new ArrayList<>();

  /** The sum of the weights of the shards that it leads, plus the controller's if it leads that. */
  double leaderLoad;

  /** The highest {@link #leaderLoad} that it can carry. */
  double capacity;

  /** The sum of the weights of all its shards. */
  double replicaLoad;

  /** The replicas that it is sending or receiving. */
  int moveCount;

  /** The size of the replicas that it is receiving. */
  long incomingBytes;

  /**
   * It is catching up or taking over a shard. Balancing gives it one leadership at a time, because
   * each starts with cold caches and, after a restart, with uncompiled code.
   */
  boolean warmingUp;

  ProjectedBroker(BrokerView view) {
    this.view = view;
    warmingUp = view.warmingUp();
  }

  int getId() {
    return view.brokerId();
  }

  double getLoopUtilization(ProjectedShard shard) {
    return view.capacity().getLoopUtilization(shard.getId());
  }

  List<ProjectedShard> listLedShards() {
    return shards.stream().filter(shard -> shard.leader == this).toList();
  }

  /** Returns this broker and those with which it shares a queue shard. */
  Set<ProjectedBroker> listPeersAndSelf() {
    Set<ProjectedBroker> peers = new LinkedHashSet<>();
    peers.add(this);
    for (ProjectedShard shard : shards) {
      if (!shard.isController()) {
        peers.addAll(shard.voters);
      }
    }
    return peers;
  }

  /** Returns how many of {@code brokers} are in this broker's zone. */
  int countInSameZone(List<ProjectedBroker> brokers) {
    int count = 0;
    for (ProjectedBroker broker : brokers) {
      count += broker.view.zone().equals(view.zone()) ? 1 : 0;
    }
    return count;
  }

  /** Returns whether a peer's outage, which is probably brief, may explain this broker's load. */
  boolean hasDegradedShard() {
    return !shards.stream().allMatch(shard -> shard.isMoving() || shard.isFullyReplicated());
  }

  /**
   * Returns whether it runs, but has had less than the mean capacity since a stall or saturation.
   */
  boolean hasReducedCapacity() {
    return view.isRunning() && view.capacity().relativeLoad() < 1;
  }

  /** Returns whether most of its load is only expected. {@link AdvancePlanner} places that. */
  boolean isAwaitingTraffic() {
    return 2
            * shards.stream()
                .filter(ProjectedShard::isAwaitingTraffic)
                .mapToDouble(shard -> shard.weight)
                .sum()
        > replicaLoad;
  }

  /** Returns whether this broker may receive a replica of {@code shard} and has the disk space. */
  boolean canStore(ProjectedShard shard) {
    return view.isEligible()
        && !shard.view.unreachableIds().contains(getId())
        && BrokerView.canStoreBytes(view.freeDiskBytes(), incomingBytes + shard.view.storedBytes());
  }
}
