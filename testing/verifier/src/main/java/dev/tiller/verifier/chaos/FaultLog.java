package dev.tiller.verifier.chaos;

import dev.tiller.verifier.time.RunClock;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs and counts the faults of a run. Thread-safe. */
final class FaultLog {
  private static final Logger LOGGER = LoggerFactory.getLogger(FaultLog.class);

  private final RunClock clock;
  private final Map<String, Integer> counts = new TreeMap<>();

  FaultLog(RunClock clock) {
    this.clock = clock;
  }

  synchronized void recordFault(String name, String description) {
    counts.merge(name, 1, Integer::sum);
    logEvent(name + ": " + description);
  }

  void logEvent(String text) {
    LOGGER.info("{} s: {}", Math.round(clock.getElapsedUs() / 1e5) / 10.0, text);
  }

  synchronized Map<String, Integer> getCounts() {
    return new TreeMap<>(counts);
  }
}
