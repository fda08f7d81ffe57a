package dev.tiller.controller;

import dev.tiller.protocol.ProtocolVersion;
import dev.tiller.protocol.wire.ConnectionStatus;
import dev.tiller.shard.Call;
import dev.tiller.testsupport.RecordingCall;
import dev.tiller.testsupport.TestPrincipal;
import dev.tiller.transport.Connection;
import dev.tiller.transport.ConnectionHandler;
import dev.tiller.transport.buffer.SharedBuffer;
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
      sendFrame(
          SharedBuffer.copyOf(
              ConnectionStatus.newBuilder()
                  .setVersion(ProtocolVersion.MAX)
                  .build()
                  .toByteString()));
      return;
    }
    for (Call call : RecordingCall.decodeCalls(frame, TestPrincipal.BROKER, this::sendFrame)) {
      if (!cluster.interceptor.test(call)) {
        callHandler.accept(call);
      }
    }
  }

  @Override
  public void onClosed(String reason) {
    // No control request has a disconnect handler.
  }

  private void sendFrame(SharedBuffer frame) {
    cluster.countFrame(frame.getLength());
    connection.send(frame);
  }
}
