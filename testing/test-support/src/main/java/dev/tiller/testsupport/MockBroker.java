package dev.tiller.testsupport;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.tiller.protocol.ProtocolVersion;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.ConnectionStatus;
import dev.tiller.protocol.wire.Hello;
import dev.tiller.protocol.wire.Routing;
import dev.tiller.shard.Call;
import dev.tiller.transport.Connection;
import dev.tiller.transport.ConnectionHandler;
import dev.tiller.transport.EventLoop;
import dev.tiller.transport.Network;
import dev.tiller.transport.buffer.SharedBuffer;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The broker's side of a connection for tests: accepts any Hello and hands over each request. */
public final class MockBroker implements ConnectionHandler {
  private final Connection connection;
  private final Consumer<Call> callHandler;
  private final List<RecordingCall> calls = new ArrayList<>();
  private @Nullable TestPrincipal principal;

  private MockBroker(Connection connection, Consumer<Call> callHandler) {
    this.connection = connection;
    this.callHandler = callHandler;
  }

  /**
   * Passes every request that arrives at {@code address}, pings included, to {@code callHandler}.
   */
  public static Network.Listener listen(
      Network network, EventLoop loop, String address, Consumer<Call> callHandler) {
    return network.listen(
        address, List.of(loop), connection -> new MockBroker(connection, callHandler));
  }

  /** Returns a routing table with the controller and one shard, both at {@code address}. */
  public static Routing createRouting(String address) {
    Routing.Builder routing = Routing.newBuilder();
    routing.addBrokersBuilder().setBrokerId(1).setAddress(address);
    routing.addShardsBuilder().setStartKey(RouteKeys.CONTROLLER_KEY).addReplicaIds(1);
    routing.addShardsBuilder().setShardId(1).setEndKey(RouteKeys.END_KEY).addReplicaIds(1);
    return routing.build();
  }

  @Override
  public void onFrame(SharedBuffer frame) {
    try {
      if (principal == null) {
        principal =
            Hello.parseFrom(frame.copyToByteString()).getFromBroker()
                ? TestPrincipal.BROKER
                : TestPrincipal.ADMIN;
        connection.send(ConnectionStatus.newBuilder().setVersion(ProtocolVersion.MAX).build());
        return;
      }
      for (RecordingCall call : RecordingCall.decodeCalls(frame, principal, connection::send)) {
        calls.add(call);
        callHandler.accept(call);
      }
    } catch (InvalidProtocolBufferException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  @Override
  public void onClosed(String reason) {
    calls.forEach(RecordingCall::disconnect);
  }
}
