package dev.tiller.broker.connection;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.protocol.ProtocolVersion;
import dev.tiller.protocol.routing.ConnectionPool;
import dev.tiller.protocol.routing.RouterSettings;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Hello;
import dev.tiller.protocol.wire.ReadState;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.StateResult;
import dev.tiller.testsupport.InMemoryNetwork;
import dev.tiller.testsupport.ManualEventLoop;
import dev.tiller.transport.Connection;
import dev.tiller.transport.ConnectionHandler;
import dev.tiller.transport.EventLoop;
import dev.tiller.transport.Network;
import dev.tiller.transport.buffer.SharedBuffer;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** Each large frame takes ten seconds, and all later frames of its connection wait behind it. */
class SlowLinkTest {
  private static final int TRANSFER_MS = 10_000;
  private static final int READ_INTERVAL_MS = 50;
  private static final ByteString LARGE_VALUE = ByteString.copyFrom(new byte[100_000]);
  private static final String TARGET = "target:7400";
  private static final String RELAY = "relay:7400";

  private final ManualEventLoop loop = new ManualEventLoop();
  private final SlowNetwork network = new SlowNetwork();
  private final ConnectionPool pool =
      new ConnectionPool(
          loop, network, () -> ProtocolVersion.createHello("").build(), RouterSettings.DEFAULT);
  private boolean deliversBytes = true;

  @Test
  void largeRequestCompletes() {
    startTarget(TARGET);

    assertThat(readState(LARGE_VALUE).hasState()).isTrue();
  }

  @Test
  void largeResponseCompletes() {
    startTarget(TARGET);

    assertThat(readState(ByteString.EMPTY).hasState()).isTrue();
  }

  @Test
  void largeRequestAndResponseCompleteThroughARelay() {
    startTarget("private:7400");
    Relays relays =
        new Relays(network, brokerId -> "private:7400", 5000, new SimpleMeterRegistry());
    network.listen(
        RELAY,
        List.of(loop),
        connection ->
            new AcceptedConnection(
                connection,
                ScriptedReceiver.createResources(),
                (caller, hello) -> {
                  if (hello.getRelayTargetId() != 0) {
                    relays.startRelay(caller, hello, Connection.MAX_FRAME_BYTES);
                  } else {
                    caller.completeHandshake(
                        "cluster", RELAY, new ScriptedReceiver(connection, call -> {}), 1000);
                  }
                }));
    List.of(TARGET, RELAY).forEach(address -> pool.send(address, Request.newBuilder(), null));
    loop.runUntilIdle();
    pool.requestRelay(1, TARGET, RELAY);
    loop.runUntilIdle();

    assertThat(readState(LARGE_VALUE).hasState()).isTrue();
  }

  @Test
  void connectionWithoutArrivingBytesStillTimesOut() {
    startTarget(TARGET);
    deliversBytes = false;

    assertThat(readState(ByteString.EMPTY).getFailure().getCode())
        .isEqualTo(FailureCode.OUTCOME_UNKNOWN);
  }

  @Test
  void bothEndsOfAReplicationLinkLearnOfASlowFrameAndKeepTheLink() {
    List<String> events = new ArrayList<>();
    FrameReceiver receiver =
        new FrameReceiver() {
          @Override
          public void onFrame(SharedBuffer frame) {}

          @Override
          public void onSlowFrame() {
            events.add("receiver");
          }

          @Override
          public void onClosed() {
            events.add("closed");
          }
        };
    network.listen(
        TARGET,
        List.of(loop),
        connection ->
            new AcceptedConnection(
                connection,
                ScriptedReceiver.createResources(),
                (caller, hello) ->
                    caller.completeHandshake(
                        "cluster", TARGET, receiver, Connection.MAX_FRAME_BYTES)));
    ReplicationLinks links =
        new ReplicationLinks(
            List.of(loop),
            network,
            new SinglePeerDirectory(),
            peerId -> events.add("sender"),
            peerId -> {});

    links.send(0, 2, List.of(SharedBuffer.copyOf(LARGE_VALUE)));
    for (int elapsedMs = 0; elapsedMs < TRANSFER_MS - 1000; elapsedMs += 500) {
      events.clear();
      links.send(0, 2, List.of());
      loop.advanceMs(500);
      assertThat(events).containsOnly("sender", "receiver");
    }
  }

  private void startTarget(String listenAddress) {
    Response.Builder state =
        Response.newBuilder().setState(StateResult.newBuilder().setState(LARGE_VALUE));
    network.listen(
        listenAddress,
        List.of(loop),
        connection ->
            ScriptedReceiver.acceptConnection(
                connection,
                TARGET,
                call ->
                    call.respond(
                        call.getRequest().hasReadState() ? state : Response.newBuilder())));
  }

  private Response readState(ByteString key) {
    CompletableFuture<Response> response = new CompletableFuture<>();
    pool.send(
        TARGET,
        Request.newBuilder().setReadState(ReadState.newBuilder().setKey(key)),
        response::complete);
    loop.advanceMs(5L * TRANSFER_MS);
    return response.getNow(null);
  }

  private static final class SinglePeerDirectory implements ReplicationLinks.Directory {
    @Override
    public int getBrokerId() {
      return 1;
    }

    @Override
    public String findAddress(int brokerId) {
      return TARGET;
    }

    @Override
    public Hello createHello() {
      return ProtocolVersion.createHello("").build();
    }
  }

  private final class SlowNetwork implements Network {
    private final InMemoryNetwork delegate = new InMemoryNetwork();

    @Override
    public Connection connect(EventLoop owner, String address, ConnectionHandler handler) {
      return delegate.connect(owner, address, new DelayingHandler(handler));
    }

    @Override
    public Listener listen(
        String address, List<EventLoop> loops, Function<Connection, ConnectionHandler> acceptor) {
      return delegate.listen(
          address,
          loops,
          connection -> {
            ConnectionHandler handler = acceptor.apply(connection);
            // The frames pass this limit before their delay, and so before the handshake has raised
            // it.
            connection.setMaxIncomingFrameBytes(Connection.MAX_FRAME_BYTES);
            return new DelayingHandler(handler);
          });
    }
  }

  private final class DelayingHandler implements ConnectionHandler {
    private final ConnectionHandler handler;
    private long nextArrivalMs;

    DelayingHandler(ConnectionHandler handler) {
      this.handler = handler;
    }

    @Override
    public void onFrame(SharedBuffer frame) {
      ByteString content = frame.copyToByteString();
      long delayMs = Math.max(0, nextArrivalMs - loop.getMonotonicMs());
      long arrivalDelayMs = delayMs + (content.size() < LARGE_VALUE.size() ? 0 : TRANSFER_MS);
      for (; deliversBytes && delayMs < arrivalDelayMs; delayMs += READ_INTERVAL_MS) {
        loop.schedule(delayMs, handler::onPartialFrame);
      }
      nextArrivalMs = loop.getMonotonicMs() + arrivalDelayMs;
      loop.schedule(arrivalDelayMs, () -> handler.onFrame(SharedBuffer.copyOf(content)));
    }

    @Override
    public void onClosed(String reason) {
      handler.onClosed(reason);
    }
  }
}
