package dev.tiller.controller.service;

import dev.tiller.controller.wire.BrokerRecord;
import dev.tiller.controller.wire.ClusterRecord;
import dev.tiller.protocol.FeatureLevel;
import java.util.Map;
import java.util.TreeMap;

/**
 * Stores for how long each broker has been down, so that the controller's next leader continues the
 * repair delay. Durations need no agreement between clocks. Owned by the shard's loop.
 */
final class Downtimes {
  /** A new leader loses at most this fraction of the repair delay. */
  private static final int STEPS_PER_REPAIR_DELAY = 10;

  private Downtimes() {}

  /** Stores the durations that have risen by a step, and removes those of brokers that are up. */
  static void storeDowntimes(MetadataStore store, ClusterObserver observer, int repairDelayMs) {
    if (!store.getMetadata().hasFeatureLevel(FeatureLevel.V4)) {
      return;
    }
    ClusterRecord cluster = store.getMetadata().getCluster();
    long stepMs = Math.max(1, repairDelayMs / STEPS_PER_REPAIR_DELAY);
    Map<Integer, Long> downtimesMs = new TreeMap<>();
    for (BrokerRecord broker : store.getMetadata().getBrokers()) {
      int brokerId = broker.getBrokerId();
      long downtimeMs = Math.min(observer.getDowntimeMs(brokerId), repairDelayMs) / stepMs * stepMs;
      if (downtimeMs > 0 && !observer.isUp(brokerId)) {
        downtimesMs.put(brokerId, downtimeMs);
      }
    }
    if (!downtimesMs.equals(cluster.getDowntimesMsMap())) {
      store.putCluster(cluster.toBuilder().clearDowntimesMs().putAllDowntimesMs(downtimesMs));
    }
  }
}
