package dev.tiller.simulator.fleet;

/**
 * One failure of the busiest broker, or of its zone.
 *
 * @param startMs the time of the failure, from the start of the warm-up
 */
public record FleetFault(Kind kind, long startMs) {
  /** The duration of a pause or partition. A killed or stopped broker does not restart. */
  static final int DURATION_MS = 8000;

  /** How the broker fails. */
  public enum Kind {
    /** Resets its connections. */
    KILL,
    /** Stalls all of its threads. */
    PAUSE,
    /** Blocks its traffic in both directions. */
    PARTITION,
    /** Blocks the traffic between the brokers of its zone and all other hosts. */
    ZONE_PARTITION,
    /** Transfers its leaderships and exits, as on SIGTERM. */
    STOP
  }
}
