package dev.tiller.broker.connection;

import dev.tiller.protocol.wire.ConnectionStatus;
import dev.tiller.transport.Connection;

/**
 * Tells the other side of a connection that a frame is slow but still arriving, because the pings
 * and heartbeats behind that frame get no answer meanwhile. Owned by the connection's loop.
 */
final class SlowFrameReporter {
  /** Well below the silence timeout of a request connection and the election timeout. */
  static final int REPORT_INTERVAL_MS = 200;

  private static final ConnectionStatus REPORT =
      ConnectionStatus.newBuilder().setFrameInTransit(true).build();
  private static final long NO_PARTIAL_FRAME = Long.MAX_VALUE;

  private final Connection connection;
  private long reportAtMs = NO_PARTIAL_FRAME;

  SlowFrameReporter(Connection connection) {
    this.connection = connection;
  }

  void recordCompleteFrame() {
    reportAtMs = NO_PARTIAL_FRAME;
  }

  /** Sends a report if one is due, and returns whether it was. */
  boolean recordPartialFrame() {
    long nowMs = connection.getLoop().getMonotonicMs();
    boolean due = nowMs >= reportAtMs;
    if (due || reportAtMs == NO_PARTIAL_FRAME) {
      reportAtMs = nowMs + REPORT_INTERVAL_MS;
    }
    // Reports must not accumulate for a peer that does not read.
    if (due && connection.isWritable()) {
      connection.send(REPORT);
    }
    return due;
  }
}
