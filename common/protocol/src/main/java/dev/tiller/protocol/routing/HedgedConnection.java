package dev.tiller.protocol.routing;

import dev.tiller.protocol.wire.Hello;
import dev.tiller.transport.Connection;
import dev.tiller.transport.ConnectionHandler;
import dev.tiller.transport.EventLoop;
import dev.tiller.transport.Network;
import dev.tiller.transport.buffer.SharedBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An outgoing connection that makes up to two concurrent attempts, and keeps the one whose Hello is
 * answered first. The first attempt stays open, for a path on which every handshake is slow. The
 * second is replaced at each interval, because after a partition a new attempt is faster than TCP's
 * retransmission backoff. Frames sent before the Hello is answered may be lost. Owned by one loop.
 */
public final class HedgedConnection implements Connection {
  private final EventLoop loop;
  private final Network network;
  private final String address;
  private final Hello hello;
  private final int intervalMs;
  private final int maxIntervalCount;
  private final ConnectionHandler handler;
  private Attempt primary;
  private @Nullable Attempt secondary;
  private EventLoop.Timer timer;
  private int intervalCount;
  private @Nullable String timeoutReason;

  /**
   * Connects and sends {@code hello}. Call it on {@code loop}.
   *
   * @param maxIntervalCount the intervals after which the first attempt times out
   */
  public HedgedConnection(
      EventLoop loop,
      Network network,
      String address,
      Hello hello,
      int intervalMs,
      int maxIntervalCount,
      ConnectionHandler handler) {
    this.loop = loop;
    this.network = network;
    this.address = address;
    this.hello = hello;
    this.intervalMs = intervalMs;
    this.maxIntervalCount = maxIntervalCount;
    this.handler = handler;
    primary = new Attempt();
    timer = loop.schedule(intervalMs, this::onIntervalEnded);
  }

  @Override
  public EventLoop getLoop() {
    return loop;
  }

  @Override
  public void send(List<SharedBuffer> parts) {
    primary.connection.send(parts);
  }

  @Override
  public boolean isWritable() {
    return primary.connection.isWritable();
  }

  @Override
  public void setMaxWritableBytes(int maxBytes) {
    primary.connection.setMaxWritableBytes(maxBytes);
  }

  @Override
  public void setMaxIncomingFrameBytes(int maxBytes) {
    primary.connection.setMaxIncomingFrameBytes(maxBytes);
  }

  @Override
  public void close() {
    stopHedging();
    primary.connection.close();
  }

  private void onIntervalEnded() {
    if (++intervalCount == maxIntervalCount) {
      timeoutReason = "not established after " + (long) intervalCount * intervalMs + " ms";
      close();
      return;
    }
    closeSecondary();
    secondary = new Attempt();
    timer = loop.schedule(intervalMs, this::onIntervalEnded);
  }

  private void stopHedging() {
    timer.cancel();
    closeSecondary();
  }

  private void closeSecondary() {
    if (secondary != null) {
      secondary.connection.close();
      secondary = null;
    }
  }

  private final class Attempt implements ConnectionHandler {
    final Connection connection;
    private boolean answered;

    Attempt() {
      connection = network.connect(loop, address, this);
      connection.send(hello);
    }

    @Override
    public void onFrame(SharedBuffer frame) {
      if (answered || tryBecomeOnlyAttempt()) {
        handler.onFrame(frame);
      }
    }

    @Override
    public void onPartialFrame() {
      if (answered) {
        handler.onPartialFrame();
      }
    }

    @Override
    public void onOversizedFrame(long frameBytes, int maxBytes) {
      if (answered || tryBecomeOnlyAttempt()) {
        handler.onOversizedFrame(frameBytes, maxBytes);
      }
    }

    @Override
    public void onClosed(String reason) {
      if (answered || tryBecomeOnlyAttempt()) {
        handler.onClosed(timeoutReason == null ? reason : timeoutReason);
      }
    }

    /** Closes the other attempt. Returns false if this one was already discarded. */
    private boolean tryBecomeOnlyAttempt() {
      if (this == secondary) {
        secondary = primary;
        primary = this;
      }
      answered = this == primary;
      if (answered) {
        stopHedging();
      }
      return answered;
    }
  }
}
