package dev.tiller.verifier.recording;

import dev.tiller.verifier.load.LoadPlan;

/**
 * The load of a recording.
 *
 * @param processCount the number of producer processes, and of worker processes
 * @param maxLeaseMs shortens the workload's leases, so that a paused worker outlasts them
 */
public record RecordingOptions(LoadPlan load, int processCount, int maxLeaseMs) {
  private static final int MAX_PROCESS_COUNT = 64;
  private static final int MIN_LEASE_MS = 100;

  public RecordingOptions {
    if (processCount < 1 || processCount > MAX_PROCESS_COUNT) {
      throw new IllegalArgumentException(
          "the process count must be from 1 to %d, but is %d"
              .formatted(MAX_PROCESS_COUNT, processCount));
    }
    if (maxLeaseMs < MIN_LEASE_MS) {
      throw new IllegalArgumentException(
          "the maximum lease must be at least %d ms, but is %d"
              .formatted(MIN_LEASE_MS, maxLeaseMs));
    }
  }
}
