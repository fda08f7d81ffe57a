package dev.tiller.testsupport;

import dev.tiller.transport.Connection;
import dev.tiller.transport.ConnectionHandler;
import dev.tiller.transport.EventLoop;
import dev.tiller.transport.Network;
import dev.tiller.transport.buffer.SharedBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A single-threaded network without delay. */
public final class InMemoryNetwork implements Network {
  private record Binding(EventLoop loop, Function<Connection, ConnectionHandler> acceptor) {}

  private final Map<String, Binding> bindings = new HashMap<>();
  private final Map<String, List<Endpoint>> acceptedEndpoints = new HashMap<>();

  @Override
  public Connection connect(EventLoop loop, String address, ConnectionHandler handler) {
    Endpoint client = new Endpoint(loop, unused -> handler);
    Binding binding = bindings.get(address);
    if (binding == null) {
      client.close();
      return client;
    }
    Endpoint server = new Endpoint(binding.loop(), binding.acceptor());
    client.peer = server;
    server.peer = client;
    acceptedEndpoints.computeIfAbsent(address, unused -> new ArrayList<>()).add(server);
    return client;
  }

  @Override
  public Listener listen(
      String address, List<EventLoop> loops, Function<Connection, ConnectionHandler> acceptor) {
    bindings.put(address, new Binding(loops.get(0), acceptor));
    return () -> bindings.remove(address);
  }

  /** Closes every connection that {@code address} has accepted. */
  public void resetConnections(String address) {
    acceptedEndpoints.getOrDefault(address, List.of()).forEach(Endpoint::close);
    acceptedEndpoints.remove(address);
  }

  private static final class Endpoint implements Connection {
    private final EventLoop loop;
    private final ConnectionHandler handler;
    private @Nullable Endpoint peer;
    private int maxIncomingFrameBytes = MAX_FRAME_BYTES;
    private boolean closed;

    Endpoint(EventLoop loop, Function<Connection, ConnectionHandler> handlerFactory) {
      this.loop = loop;
      handler = handlerFactory.apply(this);
    }

    @Override
    public EventLoop getLoop() {
      return loop;
    }

    @Override
    public void send(List<SharedBuffer> parts) {
      Endpoint receiver = peer;
      if (!closed && receiver != null) {
        SharedBuffer frame = SharedBuffer.concatenate(parts);
        receiver.loop.execute(
            () -> {
              receiver.receiveFrame(frame);
              frame.release();
            });
      }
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
      if (!closed) {
        closed = true;
        loop.execute(() -> handler.onClosed("closed"));
        if (peer != null) {
          peer.loop.execute(peer::close);
        }
      }
    }

    private void receiveFrame(SharedBuffer frame) {
      if (closed) {
        return;
      }
      if (frame.getLength() > maxIncomingFrameBytes) {
        handler.onOversizedFrame(frame.getLength(), maxIncomingFrameBytes);
        close();
      } else {
        handler.onFrame(frame);
      }
    }
  }
}
