package dev.tiller.simulator.runtime;

import java.util.Map;

/** The cores and the disk that the threads of a process share, and the time that work takes. */
public record Hardware(Resource cores, Resource disk, Map<Work, Cost> costs) {
  /**
   * The time that one unit of work takes.
   *
   * @param waitNanos time in which the thread is blocked but occupies no resource
   */
  public record Cost(double cpuNanos, double diskNanos, double waitNanos) {}
}
