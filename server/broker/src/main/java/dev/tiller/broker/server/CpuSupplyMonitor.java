package dev.tiller.broker.server;

import dev.tiller.replication.CpuSupply;
import dev.tiller.transport.EventLoop;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects that a hypervisor or other processes take most of the broker's cores while its loops need
 * them. The broker's own load does not count, since it would only overload the next leader. See
 * {@code journal/starved-hosts.md}. Owned by the control loop.
 */
final class CpuSupplyMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(CpuSupplyMonitor.class);
  private static final int INTERVAL_MS = 100;

  /**
   * On busy hosts most shorter shortages end by themselves, and the elections would add to them.
   */
  private static final int WINDOW_MS = 3000;

  private static final double MIN_REDUCED_FRACTION = 0.4;
  private static final double MIN_STARVED_FRACTION = 0.65;
  private static final double MAX_STARVED_IDLE_FRACTION = 0.15;
  private static final int MIN_MEAN_LOOP_DELAY_MS = 10;

  /** Without its leaderships a broker keeps up, but would not if they returned at once. */
  private static final int MIN_STARVED_MS = 5000;

  /** Reads the current totals. */
  interface TickReader {
    CpuTicks readTicks() throws IOException;
  }

  private record Sample(long timeMs, CpuTicks ticks, long delayNanos, long probeCount) {}

  private final EventLoop controlLoop;
  private final List<EventLoop> loops;
  private final TickReader reader;
  private final Consumer<CpuSupply> listener;
  private final ArrayDeque<Sample> samples = new ArrayDeque<>();
  private final AtomicLong delayNanos = new AtomicLong();
  private long probeCount;
  private long starvedUntilMs = Long.MIN_VALUE;
  private CpuSupply supply = CpuSupply.SUFFICIENT;

  CpuSupplyMonitor(
      EventLoop controlLoop,
      List<EventLoop> loops,
      TickReader reader,
      Consumer<CpuSupply> listener) {
    this.controlLoop = controlLoop;
    this.loops = loops;
    this.reader = reader;
    this.listener = listener;
  }

  void scheduleSample() {
    controlLoop.schedule(INTERVAL_MS, this::takeSample);
  }

  private void takeSample() {
    scheduleSample();
    CpuTicks ticks;
    try {
      ticks = reader.readTicks();
    } catch (IOException ignored) {
      // Other systems lack the files, and a process can be out of file descriptors.
      return;
    }
    Sample sample = new Sample(controlLoop.getMonotonicMs(), ticks, delayNanos.get(), probeCount);
    samples.add(sample);
    Sample start = null;
    while (samples.getFirst().timeMs() <= sample.timeMs() - WINDOW_MS) {
      start = samples.removeFirst();
    }
    if (start != null) {
      updateSupply(start, sample);
    }
    loops.forEach(this::probeLoop);
  }

  private void probeLoop(EventLoop loop) {
    probeCount++;
    long startNanos = loop.getMonotonicNanos();
    loop.execute(
        () ->
            loop.executeAfterPoll(
                () -> delayNanos.addAndGet(loop.getMonotonicNanos() - startNanos)));
  }

  private void updateSupply(Sample start, Sample end) {
    CpuTicks ticks = end.ticks().subtractTicks(start.ticks());
    double withheldFraction = ticks.getWithheldFraction();
    long meanDelayMs =
        TimeUnit.NANOSECONDS.toMillis(end.delayNanos() - start.delayNanos())
            / (end.probeCount() - start.probeCount());
    if (withheldFraction >= MIN_STARVED_FRACTION
        && ticks.getIdleFraction() <= MAX_STARVED_IDLE_FRACTION
        && (meanDelayMs >= MIN_MEAN_LOOP_DELAY_MS || supply == CpuSupply.STARVED)) {
      starvedUntilMs = end.timeMs() + MIN_STARVED_MS;
    }
    CpuSupply previous = supply;
    if (end.timeMs() < starvedUntilMs) {
      supply = CpuSupply.STARVED;
    } else {
      supply = withheldFraction >= MIN_REDUCED_FRACTION ? CpuSupply.REDUCED : CpuSupply.SUFFICIENT;
    }
    if (supply == CpuSupply.STARVED && previous != CpuSupply.STARVED) {
      LOG.info(
          "The host withholds {}% of this broker's cores, and its loops are {} ms late",
          Math.round(100 * withheldFraction), meanDelayMs);
    }
    if (supply != previous) {
      listener.accept(supply);
    }
  }
}
