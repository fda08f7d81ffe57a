package dev.tiller.broker.connection;

import dev.tiller.shard.Call;
import dev.tiller.testsupport.RecordingCall;
import dev.tiller.testsupport.TestPrincipal;
import dev.tiller.transport.ClientHeap;
import dev.tiller.transport.ClientLimits;
import dev.tiller.transport.Connection;
import dev.tiller.transport.buffer.SharedBuffer;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.function.Consumer;

/** Hands over the requests of a connection that has passed the broker's own handshake. */
record ScriptedReceiver(Connection connection, Consumer<Call> callHandler)
    implements FrameReceiver {
  static ClientResources createResources() {
    return ClientResources.create(
        ClientLimits.forResources(0, 65_536),
        ClientHeap.createUnlimited(),
        new SimpleMeterRegistry());
  }

  static AcceptedConnection acceptConnection(
      Connection connection, String advertisedAddress, Consumer<Call> callHandler) {
    return new AcceptedConnection(
        connection,
        createResources(),
        (accepted, hello) ->
            accepted.completeHandshake(
                "cluster",
                advertisedAddress,
                new ScriptedReceiver(connection, callHandler),
                Connection.MAX_FRAME_BYTES));
  }

  @Override
  public void onFrame(SharedBuffer frame) {
    RecordingCall.decodeCalls(frame, TestPrincipal.ADMIN, connection::send).forEach(callHandler);
  }

  @Override
  public void onClosed() {}
}
