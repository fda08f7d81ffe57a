package dev.tiller.simulator.fault;

import com.google.protobuf.ByteString;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.replica.ReplicaStatus;
import dev.tiller.simulator.cluster.ReplicaInspector;
import dev.tiller.simulator.cluster.SimulatedBroker;
import dev.tiller.simulator.cluster.SimulatedCluster;
import dev.tiller.simulator.runtime.Scheduler;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * Damages a row or a WAL record on as many brokers as possible, each in a different shard.
 * Sometimes it damages a different row of one shard on each broker instead.
 */
record ScatteredDamage(SimulatedCluster cluster) {
  private record Target(SimulatedBroker broker, int shardId, KeyRange range) {}

  void damageShards(int maxDowntimeMs) {
    Scheduler scheduler = cluster.getScheduler();
    List<Target> targets = drawTargets();
    Set<ByteString> damagedKeys = new HashSet<>();
    if (!targets.isEmpty() && scheduler.drawChance(0.2)) {
      scheduler.writeTrace(() -> "damage all replicas of shard " + targets.get(0).shardId());
      cluster
          .listBrokers()
          .forEach(broker -> broker.getDisk().damageRow(targets.get(0).range(), damagedKeys));
      return;
    }
    for (Target target : targets) {
      scheduler.writeTrace(() -> "damage " + target);
      if (scheduler.drawChance(0.5)) {
        target.broker().getDisk().damageRow(target.range(), damagedKeys);
      } else {
        target.broker().damageWalRecord(target.shardId());
        scheduler.scheduleAfterMs(
            scheduler.getRandom().nextInt(maxDowntimeMs), target.broker()::startProcess);
      }
    }
  }

  private List<Target> drawTargets() {
    List<Target> targets = new ArrayList<>();
    for (SimulatedBroker broker : cluster.listBrokers()) {
      List<ReplicaStatus> replicas = new ReplicaInspector(cluster).findReplicas(broker);
      List<Target> candidates = new ArrayList<>();
      for (ReplicaStatus replica : Objects.requireNonNullElse(replicas, List.<ReplicaStatus>of())) {
        KeyRange range = replica.range();
        if (range != null && targets.stream().noneMatch(other -> other.range().overlaps(range))) {
          candidates.add(new Target(broker, replica.shardId(), range));
        }
      }
      if (!candidates.isEmpty()) {
        targets.add(cluster.getScheduler().drawElement(candidates));
      }
    }
    return targets;
  }
}
