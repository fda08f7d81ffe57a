package dev.tiller.broker.warmup;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import dev.tiller.broker.security.BuiltInPrincipal;
import dev.tiller.protocol.ProtocolVersion;
import dev.tiller.protocol.wire.Hello;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.RequestFrame;
import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.ResponseFrame;
import dev.tiller.shard.Call;
import dev.tiller.shard.Principal;
import dev.tiller.transport.Connection;
import dev.tiller.transport.ConnectionHandler;
import dev.tiller.transport.EventLoop;
import dev.tiller.transport.Frames;
import dev.tiller.transport.Network;
import dev.tiller.transport.buffer.SharedBuffer;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/** Passes the requests of every connection to one handler, through their encoding but no socket. */
record InProcessNetwork(Consumer<Call> callHandler) implements Network {
  @Override
  public Connection connect(EventLoop loop, String address, ConnectionHandler handler) {
    return new InProcessConnection(loop, handler, callHandler);
  }

  @Override
  public Listener listen(
      String address, List<EventLoop> loops, Function<Connection, ConnectionHandler> acceptor) {
    throw new UnsupportedOperationException("an in-process network has no address to bind");
  }

  private record InProcessConnection(
      EventLoop loop, ConnectionHandler requester, Consumer<Call> callHandler)
      implements Connection {
    @Override
    public EventLoop getLoop() {
      return loop;
    }

    @Override
    public void send(MessageLite message) {
      if (message instanceof Hello) {
        sendResponses(ResponseFrame.newBuilder().setVersion(ProtocolVersion.MAX));
      } else {
        Connection.super.send(message);
      }
    }

    @Override
    public void send(List<SharedBuffer> parts) {
      SharedBuffer frame = SharedBuffer.concatenate(parts);
      loop.execute(
          () -> {
            receiveRequests(frame.copyToByteString());
            frame.release();
          });
    }

    @Override
    public boolean isWritable() {
      return true;
    }

    @Override
    public void setMaxIncomingFrameBytes(int maxBytes) {}

    @Override
    public void close() {}

    private void receiveRequests(ByteString frame) {
      try {
        for (Request request :
            Frames.parseAliased(RequestFrame.parser(), frame).getRequestsList()) {
          callHandler.accept(new InProcessCall(this, request));
        }
      } catch (InvalidProtocolBufferException exception) {
        throw new UncheckedIOException(exception);
      }
    }

    private void sendResponses(ResponseFrame.Builder frame) {
      loop.execute(() -> requester.onFrame(SharedBuffer.wrap(frame.build().toByteArray())));
    }
  }

  private record InProcessCall(InProcessConnection connection, Request request) implements Call {
    @Override
    public Request getRequest() {
      return request;
    }

    @Override
    public Principal getPrincipal() {
      return BuiltInPrincipal.BROKER;
    }

    @Override
    public void respond(Response.Builder response) {
      connection.sendResponses(
          ResponseFrame.newBuilder().addResponses(response.setRequestId(request.getRequestId())));
    }

    @Override
    public void setDisconnectHandler(Runnable handler) {}
  }
}
