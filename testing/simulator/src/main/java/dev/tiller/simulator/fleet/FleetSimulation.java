package dev.tiller.simulator.fleet;

import dev.tiller.simulator.cluster.SimulatedBroker;
import dev.tiller.simulator.runtime.Scheduler;
import dev.tiller.verifier.load.LoadPlan;
import dev.tiller.verifier.load.LoadResult;
import dev.tiller.verifier.workload.Schedule;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs loads on a simulated fleet. The same arguments give the same result on any machine. */
public final class FleetSimulation {
  /** The time that the controller gets to split the shards of queues with declared rates. */
  private static final int SETUP_MS = 10_000;

  /**
   * The outcome of a run.
   *
   * @param loads the verified result of each load
   * @param steps the brokers' activity in each step of the first load's schedule
   * @param seconds the same for each second from the start of the warm-up
   */
  public record Result(
      List<LoadResult> loads, List<FleetActivity> steps, List<FleetActivity> seconds) {}

  /**
   * Pauses the busiest broker for {@code pauseMs} of every {@code periodMs}.
   *
   * @param startMs the first pause, from the start of the warm-up
   */
  public record PeriodicPause(long startMs, int pauseMs, int periodMs) {
    public PeriodicPause {
      FleetSpec.requireRange("the pause", pauseMs, 1, periodMs - 1);
    }
  }

  private final FleetSpec spec;
  private final Scheduler scheduler;
  private long slowdownIntervalMs;
  private @Nullable FleetFault fault;
  private long loadStartMs = Long.MAX_VALUE;

  public FleetSimulation(FleetSpec spec) {
    this.spec = spec;
    scheduler = new Scheduler(spec.seed(), null);
    scheduler.setMaxEventCount(Long.MAX_VALUE);
  }

  /** Returns the simulated time since the start of the warm-up, or 0 before it. */
  public long getElapsedMs() {
    return Math.max(0, scheduler.getNowMs() - loadStartMs);
  }

  /** Slows a random broker every {@code intervalMs} after the warm-up: {@link HostSlowdowns}. */
  public void enableSlowdowns(long intervalMs) {
    FleetSpec.requireRange("the slowdown interval in ms", (double) intervalMs, 1000, 3_600_000);
    slowdownIntervalMs = intervalMs;
  }

  public void setFault(FleetFault fault) {
    this.fault = fault;
  }

  /** Runs {@code plans} side by side, each with its own clients. Call it once. */
  public Result runLoads(List<LoadPlan> plans, @Nullable PeriodicPause pause) {
    JitteryLinks links = new JitteryLinks(scheduler, spec);
    Fleet fleet = new Fleet(scheduler, spec, links);
    List<FleetLoad> loads =
        plans.stream().map(plan -> new FleetLoad(scheduler, fleet, plan, spec)).toList();
    scheduler.runForMs(SETUP_MS);
    loadStartMs = scheduler.getNowMs();
    links.startJitter();
    loads.forEach(FleetLoad::startTraffic);
    if (pause != null) {
      scheduler.scheduleAfterMs(
          pause.startMs(), () -> repeatPause(fleet.findBusiestBroker(), pause));
    }
    if (fault != null) {
      FleetFault.Kind kind = fault.kind();
      scheduler.scheduleAfterMs(fault.startMs(), () -> fleet.injectFault(kind));
    }
    Schedule schedule = plans.get(0).schedule();
    List<FleetActivity> steps = new ArrayList<>();
    for (Schedule.Interval step : schedule.steps()) {
      scheduler.scheduleAfterMs(
          step.startUs() / 1000,
          () -> fleet.measureActivity((step.endUs() - step.startUs()) / 1000, steps::add));
    }
    List<FleetActivity> seconds = new ArrayList<>();
    long endMs = schedule.computeEndUs() / 1000;
    for (long startMs = 0; startMs + 1000 <= endMs; startMs += 1000) {
      scheduler.scheduleAfterMs(startMs, () -> fleet.measureActivity(1000, seconds::add));
    }
    if (slowdownIntervalMs > 0) {
      new HostSlowdowns(scheduler, fleet, links, spec)
          .scheduleSlowdowns(schedule.steps().get(0).startUs() / 1000, endMs, slowdownIntervalMs);
    }
    scheduler.runForMs(endMs);
    return new Result(loads.stream().map(FleetLoad::finishAndVerify).toList(), steps, seconds);
  }

  private void repeatPause(SimulatedBroker broker, PeriodicPause pause) {
    broker.getProcess().pauseForMs(pause.pauseMs());
    scheduler.scheduleAfterMs(pause.periodMs(), () -> repeatPause(broker, pause));
  }
}
