package dev.tiller.controller.service;

import dev.tiller.controller.wire.Heartbeat;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Describes the faults of running brokers, for one cluster report. */
final class BrokerFaults {
  /** Load alone can delay a write for less than this. */
  private static final int MIN_REPORTED_DELAY_MS = 2000;

  private final ClusterObserver observer;
  private final Map<Integer, String> replicaRefusals;

  BrokerFaults(ClusterObserver observer) {
    this.observer = observer;
    replicaRefusals = observer.getMoveTargets().listRefusals();
  }

  /** Returns the empty string if the broker has no fault or is down for its silence alone. */
  String describeFaults(int brokerId) {
    Heartbeat heartbeat = observer.getHeartbeat(brokerId);
    if (!observer.isUp(brokerId) && heartbeat.getUnreachedMs() == 0) {
      return "";
    }
    List<String> faults = new ArrayList<>();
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
    return String.join("; ", faults);
  }
}
