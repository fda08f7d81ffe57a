package dev.tiller.broker.connection;

import dev.tiller.transport.EventLoop;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;

/**
 * Suspects a peer from which no replication link has received a byte for 2.5 ticks. It sends
 * nothing, since a leader sends heartbeats at every tick. A suspicion only starts pre-votes, so a
 * false one cannot violate safety. See {@code journal/failover.md}.
 *
 * <p>A check follows a poll of every loop and counts at most two intervals, so a delay of this
 * process is not attributed to a peer. {@link #getMonitor} is thread-safe; the checks run on the
 * first loop.
 */
public final class PeerFailureDetector {
  private static final int CHECKS_PER_TICK = 4;
  private static final int MIN_TIMEOUT_CHECKS = 10;
  private static final int MAX_COUNTED_INTERVALS = 2;

  /** A peer's tolerance rises towards this multiple of each silence that ends. */
  private static final int TOLERANCE_PER_SILENCE = 2;

  /** One silence multiplies the tolerance by at most this, so only repeated ones have an effect. */
  private static final double MAX_TOLERANCE_GROWTH = 1.25;

  /** The tolerance falls by this fraction of the elapsed time. */
  private static final double TOLERANCE_DECAY_RATE = 0.01;

  /** What the links of one peer share. */
  public static final class PeerMonitor {
    private volatile boolean hasReceived;
    private long silenceMs;
    private double toleranceMs;
    private boolean isSuspected;

    /** Callable from any thread. */
    void recordReceipt() {
      if (!hasReceived) {
        hasReceived = true;
      }
    }
  }

  private final List<EventLoop> loops;
  private final EventLoop checkLoop;
  private final IntConsumer suspicionListener;
  private final int intervalMs;
  private final int minTimeoutMs;
  private final long electionTimeoutMs;
  private final Map<Integer, PeerMonitor> monitorsByPeer = new ConcurrentSkipListMap<>();
  private long lastCheckMs;

  /** {@code suspicionListener} gets a peer's ID once per silence. */
  public PeerFailureDetector(
      List<EventLoop> loops, int tickMs, int electionTicks, IntConsumer suspicionListener) {
    this.loops = loops;
    this.suspicionListener = suspicionListener;
    checkLoop = loops.get(0);
    intervalMs = Math.max(1, tickMs / CHECKS_PER_TICK);
    minTimeoutMs = tickMs * MIN_TIMEOUT_CHECKS / CHECKS_PER_TICK;
    electionTimeoutMs = (long) tickMs * electionTicks;
  }

  public void startChecks() {
    lastCheckMs = checkLoop.getMonotonicMs();
    checkLoop.schedule(intervalMs, this::pollLoops);
  }

  public PeerMonitor getMonitor(int peerId) {
    return monitorsByPeer.computeIfAbsent(peerId, unused -> new PeerMonitor());
  }

  private void pollLoops() {
    AtomicInteger remainingCount = new AtomicInteger(loops.size());
    Runnable onPolled =
        () -> {
          if (remainingCount.decrementAndGet() == 0) {
            checkLoop.execute(this::checkPeers);
          }
        };
    loops.forEach(loop -> loop.execute(() -> loop.executeAfterPoll(onPolled)));
  }

  private void checkPeers() {
    long elapsedMs =
        Math.min(
            checkLoop.getMonotonicMs() - lastCheckMs, (long) MAX_COUNTED_INTERVALS * intervalMs);
    startChecks();
    monitorsByPeer.values().forEach(monitor -> updateSilence(monitor, elapsedMs));
    monitorsByPeer.forEach(
        (peerId, monitor) -> {
          if (!monitor.isSuspected
              && monitor.silenceMs >= minTimeoutMs
              && monitor.silenceMs >= computeTimeoutMs(monitor)) {
            monitor.isSuspected = true;
            suspicionListener.accept(peerId);
          }
        });
  }

  private void updateSilence(PeerMonitor monitor, long elapsedMs) {
    monitor.toleranceMs =
        Math.max(minTimeoutMs, monitor.toleranceMs - elapsedMs * TOLERANCE_DECAY_RATE);
    if (!monitor.hasReceived) {
      monitor.silenceMs += elapsedMs;
      return;
    }
    monitor.hasReceived = false;
    if (monitor.silenceMs < electionTimeoutMs) {
      double targetMs = (double) TOLERANCE_PER_SILENCE * monitor.silenceMs;
      double grownMs = Math.min(targetMs, monitor.toleranceMs * MAX_TOLERANCE_GROWTH);
      monitor.toleranceMs = Math.max(monitor.toleranceMs, grownMs);
    }
    monitor.silenceMs = 0;
    monitor.isSuspected = false;
  }

  /**
   * Returns the lowest tolerance among the other peers that send. If all peers are irregular, an
   * election would find no better leader; a single irregular peer gains no time by it.
   */
  private double computeTimeoutMs(PeerMonitor suspect) {
    return monitorsByPeer.values().stream()
        .filter(monitor -> monitor != suspect && monitor.silenceMs < electionTimeoutMs)
        .mapToDouble(monitor -> monitor.toleranceMs)
        .min()
        .orElse(suspect.toleranceMs);
  }
}
