package dev.tiller.simulator.runtime;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;

/**
 * Turns the work of one thread into elapsed time. A task runs in an instant, and the thread is then
 * busy for its cost. What the task passed to other threads or to the network is held until then.
 */
final class ThreadCosts {
  /** The longest that a thread keeps a core or the disk while others wait. */
  private static final long TIME_SLICE_NANOS = 2_000_000;

  /** Cheaper tasks are timed together, which saves events. */
  private static final long MIN_TIMED_NANOS = 200_000;

  private final Scheduler scheduler;
  private final Hardware hardware;
  private final LongSupplier stalledUntilNanos;
  private final List<Runnable> heldEffects = new ArrayList<>();
  private long cpuNanos;
  private long diskNanos;
  private long waitNanos;

  ThreadCosts(Scheduler scheduler, Hardware hardware, LongSupplier stalledUntilNanos) {
    this.scheduler = scheduler;
    this.hardware = hardware;
    this.stalledUntilNanos = stalledUntilNanos;
  }

  void chargeWork(Work work, long count) {
    Hardware.Cost cost = Objects.requireNonNull(hardware.costs().get(work));
    cpuNanos += (long) (cost.cpuNanos() * count);
    diskNanos += (long) (cost.diskNanos() * count);
    waitNanos += (long) (cost.waitNanos() * count);
  }

  void holdEffect(Runnable effect) {
    heldEffects.add(effect);
  }

  boolean hasSignificantCost() {
    return cpuNanos + diskNanos + waitNanos >= MIN_TIMED_NANOS;
  }

  /** Lets the charged time pass, releases the held effects and runs {@code continuation}. */
  void spendChargedTime(Runnable continuation) {
    long endNanos = Math.max(scheduler.getNowNanos(), stalledUntilNanos.getAsLong());
    if (cpuNanos > 0) {
      long sliceNanos = Math.min(cpuNanos, TIME_SLICE_NANOS);
      cpuNanos -= sliceNanos;
      endNanos = hardware.cores().reserveServer(endNanos, sliceNanos);
    } else if (diskNanos > 0) {
      long sliceNanos = Math.min(diskNanos, TIME_SLICE_NANOS);
      diskNanos -= sliceNanos;
      endNanos = hardware.disk().reserveServer(endNanos, sliceNanos);
    }
    if (cpuNanos + diskNanos == 0) {
      endNanos += waitNanos;
      waitNanos = 0;
    }
    if (endNanos > scheduler.getNowNanos()) {
      scheduler.scheduleAt(endNanos, () -> spendChargedTime(continuation));
      return;
    }
    heldEffects.forEach(Runnable::run);
    heldEffects.clear();
    continuation.run();
  }
}
