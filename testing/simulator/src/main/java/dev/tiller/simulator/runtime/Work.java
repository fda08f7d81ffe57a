package dev.tiller.simulator.runtime;

/** The units of work that take time on {@link Hardware}. */
public enum Work {
  TASK,
  /** A frame that is sent or received. */
  FRAME,
  /** A message in a send, grant, commit or transfer. */
  MESSAGE,
  NETWORK_BYTE,
  /** A row that is read from or written to the checkpoint store. */
  STORE_ROW,
  STORE_READ,
  DISK_BYTE,
  DISK_SYNC
}
