package dev.tiller.simulator.runtime;

/** Equal servers, such as the cores of a machine, that take work in the order of its arrival. */
public final class Resource {
  private final long[] freeAtNanos;
  private long usedNanos;

  public Resource(int serverCount) {
    freeAtNanos = new long[serverCount];
  }

  /** Returns the time for which the servers have been used, on average. */
  public long getMeanUsedNanos() {
    return usedNanos / freeAtNanos.length;
  }

  /** Occupies the server that is free first, and returns when the work ends. */
  long reserveServer(long earliestStartNanos, long durationNanos) {
    int first = 0;
    for (int index = 1; index < freeAtNanos.length; index++) {
      first = freeAtNanos[index] < freeAtNanos[first] ? index : first;
    }
    usedNanos += durationNanos;
    freeAtNanos[first] = Math.max(freeAtNanos[first], earliestStartNanos) + durationNanos;
    return freeAtNanos[first];
  }
}
