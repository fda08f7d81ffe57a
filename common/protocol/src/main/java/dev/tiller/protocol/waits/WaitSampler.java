package dev.tiller.protocol.waits;

import dev.tiller.protocol.wire.Incident;
import dev.tiller.protocol.wire.LoopTimes;
import dev.tiller.protocol.wire.Wait;
import dev.tiller.transport.EventLoop;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;

/**
 * Measures one loop's lag, and polls the age of the oldest work in each stage, so that nothing runs
 * per message and stalled work is visible. It logs the longest wait of each stage and shard once
 * per window. Owned by that loop. See {@code journal/attribution.md}.
 */
public final class WaitSampler {
  /** The start time of a stage in which nothing waits. */
  public static final long NOT_WAITING = Long.MAX_VALUE;

  /** The shard ID of a stage that belongs to a whole loop. */
  public static final int NO_SHARD = -1;

  public static final int WINDOW_MS = 500;

  public static final int SAMPLE_INTERVAL_MS = 20;

  /** Shorter waits are not recorded. */
  static final int MIN_WAIT_MS = 5;

  private static final long NANOS_PER_MS = 1_000_000;

  private record Location(Wait.Stage stage, int shardId) {}

  private final EventLoop loop;
  private final WaitLog log;
  private final List<WaitProbes> openProbes = new ArrayList<>();
  private Map<Location, Wait> longestWaits = new LinkedHashMap<>();
  private Map<Location, Wait> lastWindowWaits = Map.of();
  private Wait.Stage lagStage = Wait.Stage.UNSPECIFIED;
  private int loopIndex;
  private long samplingStartMs;
  private long windowStartMs;
  private long nextSampleNanos;
  private long lagNanos;
  private volatile LoopTimes times = LoopTimes.getDefaultInstance();

  /** Creates a sampler that records no wait before {@link #startSampling}. */
  public WaitSampler(EventLoop loop, WaitLog log) {
    this.loop = loop;
    this.log = log;
  }

  /** Samples until the loop ends, and reports the loop's lag as {@code lagStage}. Call it once. */
  public void startSampling(Wait.Stage lagStage) {
    this.lagStage = lagStage;
    loopIndex = log.addLoop();
    samplingStartMs = loop.getMonotonicMs();
    windowStartMs = samplingStartMs;
    scheduleSample();
  }

  /** Returns the loop's running totals at the end of the last window. Callable from any thread. */
  public LoopTimes getLoopTimes() {
    return times;
  }

  /** Returns the longest wait of {@code stage} and {@code shardId} in the last window, or 0. */
  public long getRecentWaitMs(Wait.Stage stage, int shardId) {
    Wait wait = lastWindowWaits.get(new Location(stage, shardId));
    return wait == null ? 0 : wait.getDurationMs();
  }

  /** Returns an empty set of probes for a shard or {@link #NO_SHARD}, polled until it is closed. */
  public WaitProbes openProbes(int shardId) {
    WaitProbes probes = new WaitProbes(this, shardId);
    openProbes.add(probes);
    return probes;
  }

  /** Returns the start time of a wait that begins now, or {@link #NOT_WAITING} unless sampling. */
  public long startWait() {
    return isSampling() ? loop.getMonotonicMs() : NOT_WAITING;
  }

  /** Records a wait from the monotonic time {@code startMs} until now. */
  public void recordWait(Wait.Stage stage, int shardId, int targetId, long startMs) {
    if (startMs != NOT_WAITING && isSampling()) {
      recordSample(stage, shardId, () -> targetId, startMs, loop.getMonotonicMs());
    }
  }

  /** Returns whether a wait from {@code startMs} until now is long enough to be recorded. */
  public boolean isRecordable(long startMs) {
    return isSampling() && startMs <= loop.getMonotonicMs() - MIN_WAIT_MS;
  }

  /** Logs an incident. {@code detail} is a short text that contains no user data. */
  public void recordIncident(Incident.Kind kind, int shardId, String detail) {
    log.addIncident(
        Incident.newBuilder()
            .setKind(kind)
            .setShardId(shardId)
            .setDetail(detail)
            .setTimeMs(loop.getWallClockMs())
            .build());
  }

  void recordSample(Wait.Stage stage, int shardId, IntSupplier targetId, long startMs, long nowMs) {
    if (startMs > nowMs - MIN_WAIT_MS) {
      return;
    }
    Location location = new Location(stage, shardId);
    Wait longest = longestWaits.get(location);
    if (longest == null || nowMs - startMs > longest.getDurationMs()) {
      longestWaits.put(
          location,
          Wait.newBuilder()
              .setStage(stage)
              .setShardId(shardId)
              .setTargetId(targetId.getAsInt())
              .setDurationMs(nowMs - startMs)
              .setTimeMs(loop.getWallClockMs())
              .build());
    }
  }

  void removeProbes(WaitProbes probes) {
    openProbes.remove(probes);
  }

  private boolean isSampling() {
    return lagStage != Wait.Stage.UNSPECIFIED;
  }

  private long findLongestWaitMs(Wait.Stage firstStage, Wait.Stage secondStage) {
    return longestWaits.values().stream()
        .filter(wait -> wait.getStage() == firstStage || wait.getStage() == secondStage)
        .mapToLong(Wait::getDurationMs)
        .max()
        .orElse(0);
  }

  private void scheduleSample() {
    nextSampleNanos = loop.getMonotonicNanos() + SAMPLE_INTERVAL_MS * NANOS_PER_MS;
    loop.schedule(SAMPLE_INTERVAL_MS, this::takeSample);
  }

  private void takeSample() {
    lagNanos += Math.max(0, loop.getMonotonicNanos() - nextSampleNanos);
    long nowMs = loop.getMonotonicMs();
    recordSample(lagStage, NO_SHARD, () -> 0, nextSampleNanos / NANOS_PER_MS, nowMs);
    scheduleSample();
    openProbes.forEach(probes -> probes.pollProbes(nowMs));
    if (nowMs - windowStartMs >= WINDOW_MS) {
      windowStartMs = nowMs;
      times =
          LoopTimes.newBuilder()
              .setElapsedMs(nowMs - samplingStartMs)
              .setBusyMs(loop.getBusyNanos() / NANOS_PER_MS)
              .setLagMs(lagNanos / NANOS_PER_MS)
              .setHeldMs(findLongestWaitMs(Wait.Stage.ADMISSION, Wait.Stage.DISPATCH))
              .setWriteWaitMs(findLongestWaitMs(Wait.Stage.REPLICATION, Wait.Stage.FLUSH))
              .build();
      log.addWindow(loopIndex, times, longestWaits.values());
      lastWindowWaits = longestWaits;
      longestWaits = new LinkedHashMap<>();
    }
  }
}
