package dev.tiller.simulator.runtime;

import dev.tiller.transport.buffer.BufferTracker;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One run of a broker or client: its threads and clocks, which a fault can pause or kill. */
public final class SimulatedProcess {
  private static final long WALL_CLOCK_ORIGIN_MS = 1_800_000_000_000L;

  private final Scheduler scheduler;
  private final String host;
  private final @Nullable Hardware hardware;
  private final List<SimulatedThread> threads = new ArrayList<>();
  private BufferTracker buffers = new BufferTracker();
  private long monotonicOffsetNanos;
  private long wallClockOffsetMs = WALL_CLOCK_ORIGIN_MS;
  private boolean alive = true;

  public SimulatedProcess(Scheduler scheduler, String host) {
    this(scheduler, host, null);
  }

  /** Creates a process whose tasks take time on {@code hardware}, or none if that is null. */
  public SimulatedProcess(Scheduler scheduler, String host, @Nullable Hardware hardware) {
    this.hardware = hardware;
    this.scheduler = scheduler;
    this.host = host;
    monotonicOffsetNanos = scheduler.getRandom().nextLong(1L << 50);
  }

  /** Creates a thread that takes up to {@code maxWakeupNanos} to start on queued tasks. */
  public SimulatedThread createThread(long maxWakeupNanos) {
    SimulatedThread thread = new SimulatedThread(scheduler, this, maxWakeupNanos, hardware);
    threads.add(thread);
    return thread;
  }

  public String getHost() {
    return host;
  }

  /** Returns the source of the buffers that the tasks of this process allocate. */
  BufferTracker getBuffers() {
    return buffers;
  }

  /** Starts a new tracker, and returns that of all earlier allocations. */
  public BufferTracker replaceBufferTracker() {
    BufferTracker previous = buffers;
    buffers = new BufferTracker();
    return previous;
  }

  public boolean isAlive() {
    return alive;
  }

  /** Stops every thread for good. */
  public void kill() {
    alive = false;
  }

  /** Delays every further wakeup of each thread. */
  public void setDelayMs(int delayMs) {
    threads.forEach(thread -> thread.setDelayMs(delayMs));
  }

  public void pauseForMs(long durationMs) {
    threads.forEach(thread -> thread.stallForMs(durationMs));
  }

  /**
   * Moves the wall clock either way for {@code durationMs}, and the monotonic clock only forward.
   */
  public void shiftClocks(long deltaMs, long durationMs) {
    wallClockOffsetMs += deltaMs;
    scheduler.scheduleAfterMs(durationMs, () -> wallClockOffsetMs -= deltaMs);
    monotonicOffsetNanos += Math.max(0, deltaMs) * Scheduler.NANOS_PER_MS;
  }

  long getMonotonicNanos() {
    return scheduler.getNowNanos() + monotonicOffsetNanos;
  }

  long getWallClockMs() {
    return scheduler.getNowMs() + wallClockOffsetMs;
  }
}
