package dev.tiller.replication;

import dev.tiller.replication.LoopPlanner.LoopLoad;
import dev.tiller.replication.LoopPlanner.Migration;
import dev.tiller.transport.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Samples a broker's loops, and starts the planned migrations. Owned by the first loop. */
final class LoopBalancer {
  private static final int INTERVAL_TICKS = 10;

  /** A loop's running totals. */
  private record Sample(long timeNanos, long busyNanos, Map<Integer, Long> operationCounts) {
    LoopLoad computeLoadSince(Sample start) {
      Map<Integer, Long> increases = new TreeMap<>(operationCounts);
      increases.replaceAll(
          (shardId, count) ->
              Math.max(0, count - start.operationCounts.getOrDefault(shardId, count)));
      return new LoopLoad(
          (double) (busyNanos - start.busyNanos) / (timeNanos - start.timeNanos), increases);
    }
  }

  private final List<ReplicaLoop> loops;
  private final EventLoop eventLoop;
  private final ShardLoops shardLoops;
  private final long intervalMs;
  private final LoopPlanner planner = new LoopPlanner();
  private final Map<Integer, Sample> samplesByLoop = new TreeMap<>();
  private List<Sample> previousSamples = List.of();

  LoopBalancer(List<ReplicaLoop> loops, ShardLoops shardLoops, int tickMs) {
    this.loops = loops;
    this.shardLoops = shardLoops;
    eventLoop = loops.get(0).eventLoop;
    intervalMs = (long) INTERVAL_TICKS * tickMs;
  }

  /** Callable from any thread. */
  void scheduleSampling() {
    if (loops.size() > 1) {
      eventLoop.schedule(intervalMs, () -> shardLoops.executeOnAllLoops(this::sampleLoop));
    }
  }

  /** Runs on {@code loop}. */
  private void sampleLoop(ReplicaLoop loop) {
    Map<Integer, Long> operationCounts = new TreeMap<>();
    for (Replica replica : loop.shards.listReplicas()) {
      if (replica.getSession() != null) {
        operationCounts.put(replica.shard.shardId, replica.getOperationCount());
      }
    }
    Sample sample =
        new Sample(
            loop.eventLoop.getMonotonicNanos(), loop.eventLoop.getBusyNanos(), operationCounts);
    eventLoop.execute(() -> onSample(loops.indexOf(loop), sample));
  }

  private void onSample(int loopIndex, Sample sample) {
    samplesByLoop.put(loopIndex, sample);
    if (samplesByLoop.size() < loops.size()) {
      return;
    }
    List<Sample> samples = List.copyOf(samplesByLoop.values());
    samplesByLoop.clear();
    List<LoopLoad> loads = new ArrayList<>();
    for (int index = 0; index < previousSamples.size(); index++) {
      loads.add(samples.get(index).computeLoadSince(previousSamples.get(index)));
    }
    Migration migration = loads.isEmpty() ? null : planner.planMigration(loads);
    // The interval after a migration includes the restart of the service, so it is discarded.
    previousSamples = migration == null ? samples : List.of();
    if (migration != null) {
      shardLoops.migrateShard(migration.shardId(), migration.targetIndex());
    }
    scheduleSampling();
  }
}
