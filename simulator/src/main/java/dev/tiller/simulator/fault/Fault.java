package dev.tiller.simulator.fault;

/** What can happen to a simulated cluster, including what an operator does to it. */
enum Fault {
  CRASH,
  POWER_LOSS,
  POWER_LOSS_EVERYWHERE,
  GRACEFUL_RESTART,
  CONTROLLER_CRASH,
  PAUSE,
  PARTITION,
  ONE_WAY_PARTITION,
  LINK_FAILURE,
  CONNECTION_RESET,
  UNRELIABLE_FRAMES,
  DISK_STALL,
  FAILED_FSYNC,
  FULL_DISK,
  EMPTY_DISK,
  ROLLED_BACK_DISK,
  BIT_FLIP,
  CLOCK_JUMP,
  CLIENT_CRASH,
  SPLIT,
  MOVE,
  LEADER_TRANSFER,
  JOIN,
  DRAIN
}
