package dev.tiller.transport;

import dev.tiller.transport.buffer.SharedBuffer;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the outgoing connections of a network. At the limit, a new connection replaces one that
 * has sent nothing recently, or else fails. Thread-safe.
 */
public final class LimitedNetwork implements Network {
  private final Network network;
  private final ConnectionSlots slots;

  public LimitedNetwork(Network network, ConnectionSlots slots) {
    this.network = network;
    this.slots = slots;
  }

  @Override
  public Connection connect(EventLoop loop, String address, ConnectionHandler handler) {
    CountedConnection connection = new CountedConnection(loop, handler);
    connection.connectTo(address);
    return connection;
  }

  @Override
  public Listener listen(
      String address, List<EventLoop> loops, Function<Connection, ConnectionHandler> acceptor) {
    return network.listen(address, loops, acceptor);
  }

  private final class CountedConnection implements Connection, ConnectionHandler {
    private final EventLoop loop;
    private final ConnectionHandler handler;
    private ConnectionSlots.@Nullable Slot slot;
    private @Nullable Connection delegate;

    CountedConnection(EventLoop loop, ConnectionHandler handler) {
      this.loop = loop;
      this.handler = handler;
    }

    void connectTo(String address) {
      slot = slots.tryAcquire(loop.getMonotonicMs(), evicted -> loop.execute(this::close));
      if (slot == null) {
        loop.execute(
            () -> onClosed("all " + slots.getMaxCount() + " outgoing connections are in use"));
      } else {
        delegate = network.connect(loop, address, this);
      }
    }

    @Override
    public EventLoop getLoop() {
      return loop;
    }

    @Override
    public void send(List<SharedBuffer> parts) {
      if (slot != null && delegate != null) {
        slot.recordActivity(loop.getMonotonicMs());
        delegate.send(parts);
      }
    }

    @Override
    public boolean isWritable() {
      return delegate != null && delegate.isWritable();
    }

    @Override
    public void setMaxIncomingFrameBytes(int maxBytes) {
      if (delegate != null) {
        delegate.setMaxIncomingFrameBytes(maxBytes);
      }
    }

    @Override
    public void close() {
      if (delegate != null) {
        delegate.close();
      }
    }

    @Override
    public void onFrame(SharedBuffer frame) {
      handler.onFrame(frame);
    }

    @Override
    public void onPartialFrame() {
      handler.onPartialFrame();
    }

    @Override
    public void onOversizedFrame(long frameBytes, int maxBytes) {
      handler.onOversizedFrame(frameBytes, maxBytes);
    }

    @Override
    public void onClosed(String reason) {
      if (slot != null) {
        slot.release();
      }
      handler.onClosed(reason);
    }
  }
}
