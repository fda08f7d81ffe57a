package dev.tiller.simulator.fleet;

import dev.tiller.simulator.network.LinkModel;
import dev.tiller.simulator.runtime.Scheduler;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * Links whose round trip is uniformly distributed over a range. Each host has a congestion level
 * that changes at intervals, and the more congested end sets a link's delay. All links of a host
 * are therefore slow together, so a quorum cannot hide the jitter.
 */
final class JitteryLinks implements LinkModel {
  private static final int MAX_LEVEL_DURATION_MS = 400;

  /** The high water mark of the real transport. */
  private static final int BUFFER_BYTES = 8 << 20;

  /** Netty reads a connection 16 times per poll, into buffers of at most 64 KiB. */
  private static final int MAX_READ_BYTES = 1 << 20;

  private record Congestion(double level, long endMs) {}

  private final Scheduler scheduler;
  private final FleetSpec spec;
  private final Map<String, Congestion> congestionByHost = new HashMap<>();
  private final Map<String, Integer> extraLatenciesMs = new HashMap<>();
  private boolean jitterStarted;

  JitteryLinks(Scheduler scheduler, FleetSpec spec) {
    this.scheduler = scheduler;
    this.spec = spec;
  }

  /** Ends the idle period, in which every round trip is the minimum. */
  void startJitter() {
    jitterStarted = true;
  }

  /** Adds {@code latencyMs} to each direction of every link of {@code host}. */
  void setExtraLatency(String host, int latencyMs) {
    extraLatenciesMs.put(host, latencyMs);
  }

  @Override
  public long drawLatencyNanos(String sourceHost, String targetHost) {
    if (sourceHost.equals(targetHost)) {
      return 0;
    }
    double level = jitterStarted ? Math.max(drawLevel(sourceHost), drawLevel(targetHost)) : 0;
    // The square of the maximum of two uniform variables is uniform.
    double roundTripMs =
        spec.minRoundTripMs() + level * level * (spec.maxRoundTripMs() - spec.minRoundTripMs());
    int extraLatencyMs =
        extraLatenciesMs.getOrDefault(sourceHost, 0) + extraLatenciesMs.getOrDefault(targetHost, 0);
    return (long) ((roundTripMs / 2 + extraLatencyMs) * Scheduler.NANOS_PER_MS);
  }

  @Override
  public int drawBufferBytes() {
    return (int) spec.divideByScale(BUFFER_BYTES);
  }

  @Override
  public long getMaxReadBytes() {
    return spec.divideByScale(MAX_READ_BYTES);
  }

  private double drawLevel(String host) {
    Congestion congestion = congestionByHost.get(host);
    if (congestion == null || scheduler.getNowMs() >= congestion.endMs()) {
      SplittableRandom random = scheduler.getRandom();
      congestion =
          new Congestion(
              random.nextDouble(), scheduler.getNowMs() + random.nextInt(MAX_LEVEL_DURATION_MS));
      congestionByHost.put(host, congestion);
    }
    return congestion.level();
  }
}
