package dev.tiller.replication;

import dev.tiller.protocol.RouteKeys;
import dev.tiller.raft.Role;
import dev.tiller.replication.LoopPlanner.LoopLoad;
import dev.tiller.replication.LoopPlanner.Migration;
import dev.tiller.transport.EventLoop;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Samples a broker's loops, and starts the planned migrations. Owned by the first loop. */
final class LoopBalancer {
  private static final int INTERVAL_TICKS = 10;
  private static final double NANOS_PER_S = 1e9;

  /** A lower expected load saturates no loop, however it is placed. */
  private static final double MIN_EXPECTED_OPERATIONS_PER_S = 10_000;

  /** A broker awaits its traffic while it has less than this fraction of its expected load. */
  private static final double MAX_AWAITING_FRACTION = 0.25;

  /** A follower stays on its loop with fewer hand-offs than this in an interval. */
  private static final int MIN_HAND_OFF_COUNT = 20;

  /** A loop's running totals. */
  private record Sample(long timeNanos, long busyNanos, Map<Integer, Long> operationCounts) {
    LoopLoad computeLoadSince(Sample start) {
      double elapsedNanos = (double) (timeNanos - start.timeNanos);
      Map<Integer, Double> rates = new TreeMap<>();
      operationCounts.forEach(
          (shardId, count) -> {
            long increase = Math.max(0, count - start.operationCounts.getOrDefault(shardId, count));
            rates.put(shardId, increase * NANOS_PER_S / elapsedNanos);
          });
      return new LoopLoad((busyNanos - start.busyNanos) / elapsedNanos, rates);
    }
  }

  private final List<ReplicaLoop> loops;
  private final EventLoop eventLoop;
  private final ReplicaLoops replicaLoops;
  private final ShardDirectory directory;
  private final int tickMs;
  private final LoopPlanner planner = new LoopPlanner();
  private final Map<Integer, Sample> samplesByLoop = new TreeMap<>();
  private List<Sample> previousSamples = List.of();

  LoopBalancer(ReplicaLoops replicaLoops, ShardDirectory directory, int tickMs) {
    loops = replicaLoops.getLoops();
    this.replicaLoops = replicaLoops;
    this.directory = directory;
    this.tickMs = tickMs;
    eventLoop = loops.get(0).eventLoop;
  }

  /** Callable from any thread. */
  void start() {
    if (loops.size() > 1) {
      scheduleSampling(INTERVAL_TICKS);
    }
  }

  private void scheduleSampling(long tickCount) {
    eventLoop.schedule(tickCount * tickMs, () -> replicaLoops.executeOnAllLoops(this::sampleLoop));
  }

  /** Runs on {@code loop}. */
  private void sampleLoop(ReplicaLoop loop) {
    Map<Integer, Long> operationCounts = new TreeMap<>();
    for (Replica replica : loop.shards.listReplicas()) {
      // A migration restarts the service, which would repeat the stall of a failover.
      if (replica.node.getRole() == Role.LEADER
          && replica.canMigrate()
          && !replica.isFailoverRecent()) {
        operationCounts.put(replica.shard.shardId, replica.getOperationCount());
      } else if (replica.node.getRole() == Role.FOLLOWER) {
        alignFollower(replica.shard.shardId);
      }
    }
    Sample sample =
        new Sample(
            loop.eventLoop.getMonotonicNanos(), loop.eventLoop.getBusyNanos(), operationCounts);
    eventLoop.execute(() -> onSample(loops.indexOf(loop), sample));
  }

  /**
   * Moves a busy follower to the loop that receives its entries. Its acknowledgements then also
   * arrive on its leader's loop, which saves each batch two hand-offs between threads.
   */
  private void alignFollower(int shardId) {
    directory
        .takeReceivingLoopIndex(shardId, MIN_HAND_OFF_COUNT)
        .ifPresent(loopIndex -> replicaLoops.migrateShard(shardId, loopIndex));
  }

  private void onSample(int loopIndex, Sample sample) {
    samplesByLoop.put(loopIndex, sample);
    if (samplesByLoop.size() == loops.size()) {
      List<Sample> samples = List.copyOf(samplesByLoop.values());
      samplesByLoop.clear();
      balanceLoops(samples);
    }
  }

  private void balanceLoops(List<Sample> samples) {
    List<LoopLoad> loads = new ArrayList<>();
    for (int index = 0; index < previousSamples.size(); index++) {
      loads.add(samples.get(index).computeLoadSince(previousSamples.get(index)));
    }
    previousSamples = samples;
    List<Migration> migrations = loads.isEmpty() ? List.of() : planBeforeTraffic(samples, loads);
    // Migrations before the traffic delay few requests, so they follow each other quickly.
    scheduleSampling(migrations.isEmpty() ? INTERVAL_TICKS : 1);
    if (migrations.isEmpty() && !loads.isEmpty()) {
      migrations = planner.planForMeasuredLoad(loads);
      // The next interval would include the restarts of the services.
      previousSamples = migrations.isEmpty() ? samples : List.of();
    }
    migrations.forEach(
        migration -> replicaLoops.migrateShard(migration.shardId(), migration.targetIndex()));
  }

  /** A shard that has served a second of its load stays, since measurements may have placed it. */
  private List<Migration> planBeforeTraffic(List<Sample> samples, List<LoopLoad> loads) {
    List<Map<Integer, Double>> ratesByLoop = new ArrayList<>();
    Set<Integer> pinnedIds = new HashSet<>();
    double expectedRate = 0;
    for (Sample sample : samples) {
      Map<Integer, Double> rates = new TreeMap<>();
      for (Map.Entry<Integer, Long> shard : sample.operationCounts().entrySet()) {
        double rate = directory.getPlannedOperationsPerS(shard.getKey());
        rates.put(shard.getKey(), rate);
        expectedRate += rate;
        if (shard.getValue() >= rate || shard.getKey() == RouteKeys.CONTROLLER_SHARD_ID) {
          pinnedIds.add(shard.getKey());
        }
      }
      ratesByLoop.add(rates);
    }
    double measuredRate = loads.stream().mapToDouble(LoopLoad::sumOperationsPerS).sum();
    return expectedRate >= MIN_EXPECTED_OPERATIONS_PER_S
            && measuredRate < MAX_AWAITING_FRACTION * expectedRate
        ? LoopPlanner.planForExpectedLoad(ratesByLoop, pinnedIds)
        : List.of();
  }
}
