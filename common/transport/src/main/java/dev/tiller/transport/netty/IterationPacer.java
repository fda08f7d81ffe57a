package dev.tiller.transport.netty;

import io.netty.channel.SelectStrategy;
import io.netty.channel.SelectStrategyFactory;
import io.netty.util.IntSupplier;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;

/**
 * Gives the iterations of a busy loop a minimum duration, as interrupt moderation does for a
 * network card. A loop that reacts to every packet spends most of its time on wake-ups and small
 * writes; one that sleeps briefly handles the same input in batches. The duration grows with the
 * loop's CPU utilization. It is zero for a lightly loaded loop, and for one whose siblings are
 * idle: the process then has CPU time to spare, and the delay would only slow its callers. See
 * {@code journal/loop-pacing.md}.
 */
final class IterationPacer implements SelectStrategy {
  private static final long SAMPLE_NANOS = 20_000_000;
  private static final double SAMPLE_WEIGHT = 0.25;
  private static final double MIN_UTILIZATION = 0.375;
  private static final double MAX_UTILIZATION = 0.625;
  private static final long MAX_ITERATION_NANOS = 1_000_000;

  /** A loop counts as at most this much busier than the mean of its group. */
  private static final double MAX_IMBALANCE = 1.5;

  /** An idle loop takes no samples, so its last one expires. */
  private static final long SAMPLE_VALIDITY_NANOS = 10 * SAMPLE_NANOS;

  /** A shorter sleep costs more than it saves. */
  private static final long MIN_SLEEP_NANOS = 50_000;

  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
  private long iterationStartNanos = System.nanoTime();
  private final List<IterationPacer> group;
  private volatile long sampleStartNanos = iterationStartNanos;
  private long sampleStartCpuNanos;
  private volatile double utilization;
  private long minIterationNanos;

  private IterationPacer(List<IterationPacer> group) {
    this.group = group;
  }

  /** Returns the factory for the loops of one group. */
  static SelectStrategyFactory createFactory() {
    List<IterationPacer> group = new CopyOnWriteArrayList<>();
    return () -> {
      IterationPacer pacer = new IterationPacer(group);
      group.add(pacer);
      return pacer;
    };
  }

  /** Returns the minimum duration of an iteration for CPU utilizations from 0 to 1. */
  static long getIterationNanos(double ownUtilization, double meanUtilization) {
    double utilization = Math.min(ownUtilization, MAX_IMBALANCE * meanUtilization);
    double load = (utilization - MIN_UTILIZATION) / (MAX_UTILIZATION - MIN_UTILIZATION);
    return (long) (Math.max(0, Math.min(1, load)) * MAX_ITERATION_NANOS);
  }

  /** Netty calls this on the loop, once before each poll for I/O. */
  @Override
  public int calculateStrategy(IntSupplier selectNow, boolean hasTasks) throws Exception {
    long nowNanos = System.nanoTime();
    if (nowNanos - sampleStartNanos >= SAMPLE_NANOS) {
      sampleUtilization(nowNanos);
    }
    long sleepNanos = iterationStartNanos + minIterationNanos - nowNanos;
    iterationStartNanos = nowNanos;
    if (sleepNanos >= MIN_SLEEP_NANOS) {
      LockSupport.parkNanos(sleepNanos);
      iterationStartNanos = System.nanoTime();
    }
    return hasTasks ? selectNow.get() : SELECT;
  }

  private void sampleUtilization(long nowNanos) {
    long cpuNanos = threads.getCurrentThreadCpuTime();
    double sample = (double) (cpuNanos - sampleStartCpuNanos) / (nowNanos - sampleStartNanos);
    double ownUtilization = utilization + SAMPLE_WEIGHT * (sample - utilization);
    utilization = ownUtilization;
    sampleStartNanos = nowNanos;
    sampleStartCpuNanos = cpuNanos;
    double totalUtilization = 0;
    for (IterationPacer pacer : group) {
      if (nowNanos - pacer.sampleStartNanos < SAMPLE_VALIDITY_NANOS) {
        totalUtilization += pacer.utilization;
      }
    }
    minIterationNanos = getIterationNanos(ownUtilization, totalUtilization / group.size());
  }
}
