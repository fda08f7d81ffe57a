package dev.tiller.broker.connection;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.tiller.protocol.ProtocolVersion;
import dev.tiller.protocol.wire.ConnectionStatus;
import dev.tiller.protocol.wire.Hello;
import dev.tiller.testsupport.InMemoryNetwork;
import dev.tiller.testsupport.ManualEventLoop;
import dev.tiller.transport.ClientHeap;
import dev.tiller.transport.ClientLimits;
import dev.tiller.transport.Connection;
import dev.tiller.transport.ConnectionHandler;
import dev.tiller.transport.buffer.SharedBuffer;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RelaysTest {
  private static final int TARGET_ID = 2;
  private static final int CONNECT_TIMEOUT_MS = 5000;
  private static final Hello HELLO = ProtocolVersion.createHello("caller-token").build();
  private static final ConnectionStatus ACCEPTANCE =
      ConnectionStatus.newBuilder().setVersion(1).build();

  private final ManualEventLoop loop = new ManualEventLoop();
  private final InMemoryNetwork network = new InMemoryNetwork();
  private final List<Endpoint> targets = new ArrayList<>();

  @BeforeEach
  void startListeners() {
    ClientResources resources =
        ClientResources.create(
            ClientLimits.forResources(0, 65_536),
            ClientHeap.createUnlimited(),
            new SimpleMeterRegistry());
    Relays relays =
        new Relays(
            network,
            Map.of(TARGET_ID, "target")::get,
            CONNECT_TIMEOUT_MS,
            new SimpleMeterRegistry());
    network.listen(
        "relay",
        List.of(loop),
        connection ->
            new AcceptedConnection(
                connection,
                resources,
                (caller, hello) -> {
                  if (hello.getFromBroker() || caller.admitClient(true)) {
                    relays.startRelay(caller, hello, 1000);
                  }
                }));
    network.listen(
        "target",
        List.of(loop),
        connection -> {
          targets.add(new Endpoint(handler -> connection));
          return targets.get(targets.size() - 1);
        });
  }

  @Test
  void forwardsTheCallersTokenFramesAndDisconnection() {
    ByteString request = ByteString.copyFromUtf8("any frame");
    Endpoint caller = connectCaller(TARGET_ID);
    Endpoint target = targets.get(0);
    target.connection.send(ACCEPTANCE);
    loop.advanceMs(2 * CONNECT_TIMEOUT_MS);

    caller.connection.send(SharedBuffer.copyOf(request));
    caller.connection.close();
    loop.runUntilIdle();

    assertThat(caller.frames).containsExactly(ACCEPTANCE.toByteString());
    assertThat(target.frames).containsExactly(HELLO.toByteString(), request);
    assertThat(target.closed).isTrue();
  }

  @Test
  void refusesATargetOutsideTheCluster() throws InvalidProtocolBufferException {
    assertThat(connectCaller(9).parseFailureDetail()).contains("9 is not a known broker");
  }

  @Test
  void closesTheCallerIfTheTargetStaysSilent() throws InvalidProtocolBufferException {
    Endpoint caller = connectCaller(TARGET_ID);

    loop.advanceMs(CONNECT_TIMEOUT_MS);

    assertThat(caller.parseFailureDetail()).contains("relay to target");
    assertThat(caller.closed).isTrue();
  }

  @Test
  void refusesRelaysBeyondTheLimitUntilOneEnds() throws InvalidProtocolBufferException {
    for (int count = 0; count < Relays.MAX_RELAY_COUNT; count++) {
      connectCaller(TARGET_ID);
    }
    assertThat(connectCaller(TARGET_ID).parseFailureDetail()).contains("already relays");

    targets.get(0).connection.close();
    loop.runUntilIdle();

    assertThat(connectCaller(TARGET_ID).closed).isFalse();
  }

  @Test
  void clientsCannotTakeTheRelaysOfBrokers() {
    for (int count = 0; count < Relays.MAX_RELAY_COUNT; count++) {
      connectCaller(TARGET_ID);
    }

    assertThat(connectCaller(TARGET_ID, HELLO.toBuilder().setFromBroker(true)).closed).isFalse();
  }

  private Endpoint connectCaller(int targetId) {
    return connectCaller(targetId, HELLO.toBuilder());
  }

  private Endpoint connectCaller(int targetId, Hello.Builder hello) {
    Endpoint caller = new Endpoint(handler -> network.connect(loop, "relay", handler));
    caller.connection.send(hello.setRelayTargetId(targetId).build());
    loop.runUntilIdle();
    return caller;
  }

  private static final class Endpoint implements ConnectionHandler {
    final List<ByteString> frames = new ArrayList<>();
    final Connection connection;
    boolean closed;

    Endpoint(Function<ConnectionHandler, Connection> connector) {
      connection = connector.apply(this);
    }

    @Override
    public void onFrame(SharedBuffer frame) {
      frames.add(frame.copyToByteString());
    }

    @Override
    public void onClosed(String reason) {
      closed = true;
    }

    String parseFailureDetail() throws InvalidProtocolBufferException {
      return ConnectionStatus.parseFrom(frames.get(0)).getConnectionFailure().getDetail();
    }
  }
}
