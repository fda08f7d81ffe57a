package dev.tiller.transport;

import dev.tiller.transport.buffer.SharedBuffer;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One end of a connection within a loop, which needs no socket and usually no copy. It is always
 * writable, so its users must bound their frames in flight.
 */
public final class LocalConnection implements Connection {
  private final EventLoop loop;
  private LocalConnection peer = this;
  private @Nullable ConnectionHandler handler;
  private int maxIncomingFrameBytes = MAX_FRAME_BYTES;
  private boolean closed;

  private LocalConnection(EventLoop loop) {
    this.loop = loop;
  }

  /** Connects {@code handler} with the one that {@code acceptor} creates. Call it on the loop. */
  public static Connection connect(
      EventLoop loop, ConnectionHandler handler, Function<Connection, ConnectionHandler> acceptor) {
    LocalConnection connecting = new LocalConnection(loop);
    LocalConnection accepted = new LocalConnection(loop);
    connecting.peer = accepted;
    accepted.peer = connecting;
    connecting.handler = handler;
    accepted.handler = acceptor.apply(accepted);
    return connecting;
  }

  @Override
  public EventLoop getLoop() {
    return loop;
  }

  @Override
  public void send(List<SharedBuffer> parts) {
    if (closed) {
      return;
    }
    SharedBuffer frame =
        parts.size() == 1 && parts.get(0).getPinnedBytes() / 2 < parts.get(0).getLength()
            ? parts.get(0).retain()
            : SharedBuffer.concatenate(parts);
    loop.execute(
        () -> {
          peer.receiveFrame(frame);
          frame.release();
        });
  }

  @Override
  public boolean isWritable() {
    return !closed;
  }

  @Override
  public void setMaxIncomingFrameBytes(int maxBytes) {
    maxIncomingFrameBytes = maxBytes;
  }

  @Override
  public void close() {
    closeWithReason("closed by this side");
  }

  private void receiveFrame(SharedBuffer frame) {
    if (closed) {
      return;
    }
    if (frame.getLength() <= maxIncomingFrameBytes) {
      getHandler().onFrame(frame);
    } else {
      getHandler().onOversizedFrame(frame.getLength(), maxIncomingFrameBytes);
      close();
    }
  }

  private void closeWithReason(String reason) {
    if (!closed) {
      closed = true;
      loop.execute(
          () -> {
            getHandler().onClosed(reason);
            peer.closeWithReason("closed by the peer");
          });
    }
  }

  private ConnectionHandler getHandler() {
    return Objects.requireNonNull(handler);
  }
}
