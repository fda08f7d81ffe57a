package dev.tiller.controller.service;

import static java.util.stream.Collectors.filtering;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import dev.tiller.controller.metadata.ClusterMetadata;
import dev.tiller.controller.planner.BrokerView;
import dev.tiller.controller.wire.BrokerRecord;
import dev.tiller.controller.wire.Heartbeat;
import dev.tiller.controller.wire.ReplicaReport;
import dev.tiller.controller.wire.ShardRecord;
import dev.tiller.protocol.RouteKeys;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Describes the faults of brokers, for one cluster report. */
final class BrokerFaults {
  /** Load alone can delay a write for less than this. */
  private static final int MIN_REPORTED_DELAY_MS = 2000;

  private final ClusterMetadata metadata;
  private final ClusterObserver observer;
  private final Map<Integer, String> replicaRefusals;
  private final List<Integer> zoneMajorityIds;

  BrokerFaults(ClusterMetadata metadata, ClusterObserver observer) {
    this.metadata = metadata;
    this.observer = observer;
    replicaRefusals = observer.getMoveTargets().listRefusals();
    zoneMajorityIds = listZoneMajorityIds(metadata);
  }

  /**
   * Returns those of the controller's five voters that are a majority in one zone. With fewer than
   * three zones, no placement avoids that, and it returns none.
   */
  private static List<Integer> listZoneMajorityIds(ClusterMetadata metadata) {
    List<Integer> voterIds =
        metadata.getShardAt(RouteKeys.CONTROLLER_KEY).getRoute().getReplicaIdsList();
    Map<String, List<Integer>> voterIdsByZone =
        metadata.getBrokers().stream()
            .collect(
                groupingBy(
                    BrokerRecord::getZone,
                    mapping(BrokerRecord::getBrokerId, filtering(voterIds::contains, toList()))));
    if (voterIds.size() != 5 || voterIdsByZone.size() < 3) {
      return List.of();
    }
    return voterIdsByZone.values().stream()
        .filter(ids -> 2 * ids.size() > voterIds.size())
        .findAny()
        .orElse(List.of());
  }

  /** Returns the empty string if the broker has no fault. Its silence alone is none. */
  String describeFaults(int brokerId) {
    List<String> faults = new ArrayList<>();
    describeStalledDrain(brokerId).ifPresent(faults::add);
    Heartbeat heartbeat = observer.getHeartbeat(brokerId);
    if (!observer.isUp(brokerId) && heartbeat.getUnreachedMs() == 0) {
      return String.join("; ", faults);
    }
    if (heartbeat.getAddressUnreachable()) {
      faults.add("it cannot be reached at its advertised address");
    }
    if (heartbeat.getFlushDelayMs() >= MIN_REPORTED_DELAY_MS) {
      faults.add("its disk has been stalled for " + heartbeat.getFlushDelayMs() / 1000 + " s");
    }
    if (heartbeat.getLogDelayMs() >= MIN_REPORTED_DELAY_MS) {
      faults.add("its log output has been blocked for " + heartbeat.getLogDelayMs() / 1000 + " s");
    }
    if (observer.getSlowBrokers().isSlow(brokerId)) {
      faults.add("it receives no leadership or replica because it was slow");
    }
    List<Integer> leaderIds = observer.getMoveTargets().listDisconnectedLeaderIds(brokerId);
    if (replicaRefusals.containsKey(brokerId)) {
      faults.add("it receives no replica because " + replicaRefusals.get(brokerId));
    } else if (!leaderIds.isEmpty()) {
      faults.add("it receives no replica from brokers " + leaderIds + ", which could not reach it");
    }
    if (zoneMajorityIds.contains(brokerId)) {
      faults.add(
          "its zone has %d of the controller's 5 replicas, so losing that zone stops the controller"
              .formatted(zoneMajorityIds.size()));
    }
    return String.join("; ", faults);
  }

  private Optional<String> describeStalledDrain(int brokerId) {
    BrokerRecord broker = metadata.findBroker(brokerId);
    if (broker == null || !broker.getDraining()) {
      return Optional.empty();
    }
    return metadata.getShards().stream()
        .filter(shard -> shard.getRoute().getReplicaIdsList().contains(brokerId))
        .filter(this::lacksMoveTarget)
        .findFirst()
        .map(
            shard ->
                "its drain waits because no other broker can receive shard %d, which needs one that is up and has twice its size free"
                    .formatted(shard.getRoute().getShardId()));
  }

  private boolean lacksMoveTarget(ShardRecord shard) {
    ReplicaReport leaderReport = observer.findLeaderReport(shard);
    List<Integer> voterIds = shard.getRoute().getReplicaIdsList();
    return leaderReport != null
        && shard.getTargetVoterIdsCount() == 0
        && voterIds.size() <= observer.getReplicaCount(shard)
        && metadata.getBrokers().stream()
            .filter(target -> !target.getDraining())
            .map(BrokerRecord::getBrokerId)
            .filter(id -> !voterIds.contains(id))
            .filter(id -> observer.isUp(id) && !replicaRefusals.containsKey(id))
            .map(id -> observer.getHeartbeat(id).getFreeDiskBytes())
            .noneMatch(
                freeBytes -> BrokerView.canStoreBytes(freeBytes, leaderReport.getStoredBytes()));
  }
}
