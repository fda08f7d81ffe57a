package dev.tiller.controller;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.tiller.protocol.ProtocolVersion;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.RequestFrame;
import dev.tiller.protocol.wire.ResponseFrame;
import dev.tiller.shard.Call;
import dev.tiller.testsupport.RecordingCall;
import dev.tiller.testsupport.TestPrincipal;
import dev.tiller.transport.Connection;
import dev.tiller.transport.ConnectionHandler;
import dev.tiller.transport.buffer.SharedBuffer;
import java.io.UncheckedIOException;
import java.util.function.Consumer;

/** A fake broker's side of a connection from another broker. It counts the bytes of all frames. */
final class MeteredConnection implements ConnectionHandler {
  private final FakeCluster cluster;
  private final Connection connection;
  private final Consumer<Call> callHandler;
  private boolean helloReceived;

  MeteredConnection(FakeCluster cluster, Connection connection, Consumer<Call> callHandler) {
    this.cluster = cluster;
    this.connection = connection;
    this.callHandler = callHandler;
  }

  @Override
  public void onFrame(SharedBuffer frame) {
    cluster.countFrame(frame.getLength());
    if (!helloReceived) {
      helloReceived = true;
      sendFrame(ResponseFrame.newBuilder().setVersion(ProtocolVersion.MAX).build());
      return;
    }
    try {
      for (Request request : RequestFrame.parseFrom(frame.copyToByteString()).getRequestsList()) {
        Call call =
            new RecordingCall(
                request,
                TestPrincipal.BROKER,
                response -> sendFrame(ResponseFrame.newBuilder().addResponses(response).build()));
        if (!cluster.interceptor.test(call)) {
          callHandler.accept(call);
        }
      }
    } catch (InvalidProtocolBufferException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  @Override
  public void onClosed(String reason) {
    // No control request has a disconnect handler.
  }

  private void sendFrame(ResponseFrame frame) {
    cluster.countFrame(frame.getSerializedSize());
    connection.send(frame);
  }
}
