package dev.tiller.controller.agent;

import java.util.function.LongSupplier;

/**
 * Tracks a broker's clients of protocol 3 or earlier. Their routing tables never drop a shard, so
 * no shard merges while one may be running. Thread-safe.
 */
public final class OutdatedClients {
  /** Longer than a client takes to connect again after a fault. */
  public static final long RETENTION_MS = 10 * 60 * 1000;

  private final LongSupplier clockMs;
  private int connectionCount;
  private long retainedUntilMs = Long.MIN_VALUE;

  OutdatedClients(LongSupplier clockMs) {
    this.clockMs = clockMs;
  }

  /** Counts a connection until the returned action runs. */
  public synchronized Runnable addConnection() {
    connectionCount++;
    return this::removeConnection;
  }

  synchronized boolean isAnyKnown() {
    return connectionCount > 0 || clockMs.getAsLong() < retainedUntilMs;
  }

  private synchronized void removeConnection() {
    connectionCount--;
    retainedUntilMs = clockMs.getAsLong() + RETENTION_MS;
  }
}
