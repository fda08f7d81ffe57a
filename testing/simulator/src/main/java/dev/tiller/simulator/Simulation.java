package dev.tiller.simulator;

import dev.tiller.broker.security.ClusterCredential;
import dev.tiller.protocol.FeatureLevel;
import dev.tiller.simulator.cluster.ReplicaInspector;
import dev.tiller.simulator.cluster.SimulatedCluster;
import dev.tiller.simulator.fault.FaultInjector;
import dev.tiller.simulator.runtime.Scheduler;
import dev.tiller.simulator.workload.History;
import dev.tiller.simulator.workload.Workload;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Runs one seed: traffic under faults, then progress, the history and equal replicas are checked.
 */
public final class Simulation {
  /**
   * The outcome of a seed.
   *
   * @param failure null if every check passed
   * @param counts how often each fault, answer and rare path occurred
   */
  public record Result(long seed, @Nullable Throwable failure, Map<String, Long> counts) {}

  private static final int FAULT_PHASE_MS = 6000;

  /** One seed in this many starts at feature level 3, and is upgraded under faults. */
  private static final int UPGRADE_SEED_INTERVAL = 4;

  /** One seed in this many demotes a voter during a short fault, so that others overlap with it. */
  private static final int SHORT_DEMOTION_SEED_INTERVAL = 3;

  private Simulation() {}

  /** Runs a seed. The same seed gives the same run, with or without a trace. */
  public static Result runSeed(long seed, @Nullable Consumer<String> traceOutput) {
    Scheduler scheduler = new Scheduler(seed, traceOutput);
    MeterRegistry meters = new SimpleMeterRegistry();
    Throwable failure = null;
    try {
      int initialLevel = getInitialLevel(seed);
      boolean upgrades = initialLevel < FeatureLevel.MAX;
      Map<String, String> settings = new TreeMap<>();
      if (upgrades) {
        settings.put("control.initial-feature-level", Integer.toString(initialLevel));
      }
      if (seed % SHORT_DEMOTION_SEED_INTERVAL == 0) {
        settings.put("replication.raft.demotion-ticks", "4");
      }

      settings.put(
          "control.planner.merge-delay-ms", Integer.toString(scheduler.drawValue(100, 400)));
      runAndCheck(
          new SimulatedCluster(scheduler, meters, settings, new ClusterCredential("secret")),
          upgrades);
    } catch (RuntimeException | AssertionError | StackOverflowError error) {
      failure = error;
    }
    scheduler.addCount("simulation.events", scheduler.getEventCount());
    scheduler.addCount("simulation.virtual-ms", scheduler.getNowMs());
    for (Meter meter : meters.getMeters()) {
      if (meter instanceof Counter counter) {
        String labels =
            meter.getId().getTags().stream()
                .map(tag -> "." + tag.getValue())
                .collect(Collectors.joining());
        scheduler.addCount(meter.getId().getName() + labels, (long) counter.count());
      }
    }
    return new Result(seed, failure, scheduler.getCounts());
  }

  /** Half as many seeds start at level 4 as at level 3. */
  private static int getInitialLevel(long seed) {
    if (seed % UPGRADE_SEED_INTERVAL == 0) {
      return FeatureLevel.V3;
    }
    return seed % (2 * UPGRADE_SEED_INTERVAL) == 2 ? FeatureLevel.V4 : FeatureLevel.MAX;
  }

  private static void runAndCheck(SimulatedCluster cluster, boolean upgrades) {
    History history = new History(cluster.getScheduler());
    Workload workload = new Workload(cluster, history);
    ReplicaInspector inspector = new ReplicaInspector(cluster);
    try {
      CompletableFuture<Void> upgrade =
          upgrades ? scheduleUpgrade(cluster) : CompletableFuture.completedFuture(null);
      new FaultInjector(cluster, workload).injectFaults(FAULT_PHASE_MS);
      cluster.awaitResult(upgrade);
      workload.drainQueues();
      List<String> violations = history.findViolations();
      if (!violations.isEmpty()) {
        throw new AssertionError(String.join("; ", violations));
      }
      inspector.awaitEqualReplicas();
      workload.checkRevocation();
      workload.checkIdleExpiry();
      inspector.awaitReleasedBuffers();
      workload.verifyBackups();
    } catch (AssertionError failure) {
      cluster.getScheduler().writeTrace(inspector::describeReplicas);
      throw failure;
    }
  }

  private static CompletableFuture<Void> scheduleUpgrade(SimulatedCluster cluster) {
    Scheduler scheduler = cluster.getScheduler();
    int delayMs = scheduler.getRandom().nextInt(FAULT_PHASE_MS);
    return CompletableFuture.runAsync(() -> {}, task -> scheduler.scheduleAfterMs(delayMs, task))
        .thenCompose(unused -> cluster.repeatUntilSuccess(cluster.getAdmin()::upgradeCluster))
        .thenRun(() -> scheduler.addCount("operator.upgrade", 1));
  }
}
