package dev.tiller.broker.warmup;

import com.google.protobuf.MessageLite;
import dev.tiller.broker.security.BuiltInPrincipal;
import dev.tiller.protocol.ProtocolVersion;
import dev.tiller.protocol.packed.EncodedGrants;
import dev.tiller.protocol.packed.FrameItems;
import dev.tiller.protocol.packed.RequestBody;
import dev.tiller.protocol.packed.RequestReader;
import dev.tiller.protocol.packed.SubscriptionStatus;
import dev.tiller.protocol.wire.ConnectionStatus;
import dev.tiller.protocol.wire.Hello;
import dev.tiller.protocol.wire.Response;
import dev.tiller.shard.Call;
import dev.tiller.shard.Principal;
import dev.tiller.transport.Connection;
import dev.tiller.transport.ConnectionHandler;
import dev.tiller.transport.EventLoop;
import dev.tiller.transport.Network;
import dev.tiller.transport.buffer.BufferWriter;
import dev.tiller.transport.buffer.SharedBuffer;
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
        ConnectionStatus status =
            ConnectionStatus.newBuilder().setVersion(ProtocolVersion.MAX).build();
        sendReply(writer -> writer.writeMessage(status));
      } else {
        Connection.super.send(message);
      }
    }

    @Override
    public void send(List<SharedBuffer> parts) {
      SharedBuffer frame = SharedBuffer.concatenate(parts);
      loop.execute(
          () -> {
            receiveRequests(frame);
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

    private void receiveRequests(SharedBuffer frame) {
      for (RequestReader reader = new RequestReader(frame); reader.readHeader(); ) {
        callHandler.accept(new InProcessCall(this, reader, frame));
      }
    }

    private void sendReply(Consumer<BufferWriter> encoder) {
      BufferWriter writer = new BufferWriter();
      encoder.accept(writer);
      loop.execute(
          () -> {
            requester.onFrame(writer.getWritten());
            writer.discard();
          });
    }
  }

  private static final class InProcessCall implements Call {
    private final InProcessConnection connection;
    private final long requestId;
    private final int shardId;
    private final RequestBody body;
    private SharedBuffer frame;

    InProcessCall(InProcessConnection connection, RequestReader reader, SharedBuffer frame) {
      this.connection = connection;
      this.frame = frame.retain();
      requestId = reader.getRequestId();
      shardId = reader.getShardId();
      body = reader.decodeBody();
    }

    @Override
    public RequestBody getBody() {
      return body;
    }

    @Override
    public int getShardId() {
      return shardId;
    }

    @Override
    public void releaseRequest() {
      frame.release();
      frame = SharedBuffer.EMPTY;
    }

    @Override
    public Principal getPrincipal() {
      return BuiltInPrincipal.BROKER;
    }

    @Override
    public void respond(Response response) {
      releaseRequest();
      connection.sendReply(writer -> FrameItems.writeResponse(writer, requestId, response));
    }

    @Override
    public void sendDeliveries(SubscriptionStatus status, EncodedGrants grants) {
      connection.sendReply(writer -> FrameItems.writeDeliveries(writer, requestId, status, grants));
    }

    @Override
    public void setDisconnectHandler(Runnable handler) {}
  }
}
