package dev.tiller.simulator.fleet;

import dev.tiller.simulator.cluster.SimulatedBroker;
import dev.tiller.simulator.runtime.Scheduler;
import java.util.SplittableRandom;

/**
 * Slows one broker after another for 5 to 15 s, as a hypervisor that takes half of its cores does:
 * its process pauses repeatedly and its links gain latency.
 */
record HostSlowdowns(Scheduler scheduler, Fleet fleet, JitteryLinks links, FleetSpec spec) {
  private static final int MIN_DURATION_MS = 5000;
  private static final int MAX_DURATION_MS = 15_000;
  private static final int PAUSE_PERIOD_MS = 300;
  private static final int MAX_PAUSE_MS = 280;
  private static final int MAX_EXTRA_LATENCY_MS = 400;

  /** Draws every slowdown now, so that they do not depend on the brokers' behavior. */
  void scheduleSlowdowns(long firstStartMs, long endMs, long intervalMs) {
    SplittableRandom random = new SplittableRandom(spec.seed());
    for (long startMs = firstStartMs; startMs < endMs; startMs += intervalMs) {
      SimulatedBroker broker = fleet.getBroker(random.nextInt(spec.brokerCount()));
      long recoveryMs = startMs + random.nextInt(MIN_DURATION_MS, MAX_DURATION_MS);
      for (long delayMs = startMs; delayMs < recoveryMs; delayMs += PAUSE_PERIOD_MS) {
        int pauseMs = random.nextInt(1, MAX_PAUSE_MS);
        int latencyMs = random.nextInt(MAX_EXTRA_LATENCY_MS);
        scheduler.scheduleAfterMs(
            delayMs,
            () -> {
              broker.getProcess().pauseForMs(pauseMs);
              links.setExtraLatency(broker.toString(), latencyMs);
            });
      }
      scheduler.scheduleAfterMs(recoveryMs, () -> links.setExtraLatency(broker.toString(), 0));
    }
  }
}
