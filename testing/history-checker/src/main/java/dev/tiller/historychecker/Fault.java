package dev.tiller.historychecker;

/** The fault types, with the number of brokers that each affects. */
enum Fault {
  KILL(1),
  KILL_CONTROLLER(1),
  KILL_TWO(2),
  KILL_ALL(Integer.MAX_VALUE),
  KILL_REPEATEDLY(1),
  /** Lasts longer than the default repair delay. */
  KILL_LONG(1),
  TERMINATE(1),
  PAUSE(1),
  PAUSE_REPEATEDLY(Integer.MAX_VALUE),
  /** A broker runs for about a tenth of the time, in pauses that are shorter than a timeout. */
  STARVE(1),
  /** Busy loops take a broker's core. It needs HISTORY_BROKER_CPUS. */
  CONTENTION(1),
  /** The same, and then another broker loses power. */
  CONTENTION_POWER_LOSS(2),
  POWER_LOSS(1),
  POWER_LOSS_TWO(2),
  POWER_LOSS_ALL(Integer.MAX_VALUE),
  DISK_FULL(1),
  DISK_FULL_ALL(Integer.MAX_VALUE),
  SLOW_DISK(1),
  WIPE(1),
  ROLLBACK(1),
  KILL_ALL_ROLLBACK(Integer.MAX_VALUE),
  /** One broker is down until it is demoted, and then the others lose power. */
  DEMOTE_POWER_LOSS(Integer.MAX_VALUE),
  /**
   * A demoted broker meets a second one whose disk predates the demotion, while a third is down.
   */
  DEMOTE_ROLLBACK(3),
  /** A negative control outside the fault assumption. It runs only if HISTORY_FAULTS names it. */
  ROLLBACK_ALL(Integer.MAX_VALUE),

  // The network faults start here.
  ISOLATE(1),
  ISOLATE_CONTROLLER(1),
  PARTITION_TWO(2),
  PARTITION_ONE_WAY(1),
  PARTITION_LINKS(Integer.MAX_VALUE),
  FLAP_LINKS(Integer.MAX_VALUE),
  RESET_CLIENTS(Integer.MAX_VALUE),
  CUT_LINK(1),
  CUT_CLIENT_LINK(1),
  BLOCK_INBOUND(1),
  BLOCK_OUTBOUND(1),
  CUT_ALL_BUT_ONE(1);

  final int maxTargetCount;

  Fault(int maxTargetCount) {
    this.maxTargetCount = maxTargetCount;
  }

  boolean isNetworkFault() {
    return compareTo(ISOLATE) >= 0;
  }
}
