package dev.tiller.simulator.network;

/** The latency and buffering of a network without faults. */
public interface LinkModel {
  /** Returns the one-way delay of a frame that is sent now. */
  long drawLatencyNanos(String sourceHost, String targetHost);

  /** Returns the unread bytes above which a new connection is not writable. */
  int drawBufferBytes();

  /** Returns the bytes of one connection after which a thread turns to its other work. */
  long getMaxReadBytes();
}
