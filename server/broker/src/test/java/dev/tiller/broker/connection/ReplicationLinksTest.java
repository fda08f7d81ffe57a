package dev.tiller.broker.connection;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.wire.Hello;
import dev.tiller.testsupport.ManualEventLoop;
import dev.tiller.transport.Connection;
import dev.tiller.transport.ConnectionHandler;
import dev.tiller.transport.EventLoop;
import dev.tiller.transport.Network;
import dev.tiller.transport.buffer.SharedBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class ReplicationLinksTest {
  private static final int PEER_ID = 2;

  private final ManualEventLoop loop = new ManualEventLoop();
  private final List<FakeConnection> connections = new ArrayList<>();
  private final ReplicationLinks links =
      new ReplicationLinks(
          List.of(loop), new FakeNetwork(), new FakeDirectory(), peerId -> {}, peerId -> {});

  @Test
  void closesUnwritableLinkWhoseLastConfirmationFollowedItsLastSend() {
    FakeConnection connection = openUnwritableLink();
    connection.handler.onFrame(SharedBuffer.EMPTY);

    pollForTenIntervals(() -> {});

    assertThat(connection.closed).isTrue();
  }

  @Test
  void keepsUnwritableLinkWhileConfirmationsArrive() {
    FakeConnection connection = openUnwritableLink();

    pollForTenIntervals(() -> connection.handler.onFrame(SharedBuffer.EMPTY));

    assertThat(connection.closed).isFalse();
  }

  @Test
  void keepsLinkWhoseFirstFrameAfterAnIdlePeriodFollowsABurst() {
    FakeConnection outgoing = openUnwritableLink();
    FakeConnection incoming = new FakeConnection(outgoing.handler);
    incoming.frameListener = () -> outgoing.handler.onFrame(SharedBuffer.EMPTY);
    ConfirmationSender confirmationSender = new ConfirmationSender(incoming);
    for (int frameIndex = 0; frameIndex < 3; frameIndex++) {
      links.send(0, PEER_ID, List.of());
      confirmationSender.confirmFrame();
    }
    loop.advanceMs(10L * ReplicationLinks.CONFIRMATION_INTERVAL_MS);

    links.send(0, PEER_ID, List.of());

    assertThat(outgoing.closed).isFalse();
  }

  @Test
  void repeatsAHungConnectWithinAnElectionTimeout() {
    FakeConnection hung = openUnwritableLink();
    loop.advanceMs(10_000);
    int attemptCount = connections.size();

    loop.advanceMs(900);

    assertThat(connections).hasSizeGreaterThan(attemptCount);
    assertThat(hung.closed).as("the first attempt may be merely slow").isFalse();
  }

  private FakeConnection openUnwritableLink() {
    links.send(0, PEER_ID, List.of());
    return connections.get(0);
  }

  private void pollForTenIntervals(Runnable afterInterval) {
    for (int index = 0; index < 10; index++) {
      assertThat(links.isWritable(0, PEER_ID)).isFalse();
      loop.advanceMs(ReplicationLinks.CONFIRMATION_INTERVAL_MS);
      afterInterval.run();
    }
  }

  private final class FakeNetwork implements Network {
    @Override
    public Connection connect(EventLoop owner, String address, ConnectionHandler handler) {
      FakeConnection connection = new FakeConnection(handler);
      connections.add(connection);
      return connection;
    }

    @Override
    public Listener listen(
        String address, List<EventLoop> loops, Function<Connection, ConnectionHandler> acceptor) {
      throw new UnsupportedOperationException("ReplicationLinks only connects");
    }
  }

  private final class FakeConnection implements Connection {
    final ConnectionHandler handler;
    Runnable frameListener = () -> {};
    boolean closed;

    FakeConnection(ConnectionHandler handler) {
      this.handler = handler;
    }

    @Override
    public EventLoop getLoop() {
      return loop;
    }

    @Override
    public void send(List<SharedBuffer> parts) {
      frameListener.run();
    }

    @Override
    public boolean isWritable() {
      return false;
    }

    @Override
    public void setMaxIncomingFrameBytes(int maxBytes) {}

    @Override
    public void close() {
      closed = true;
    }
  }

  private static final class FakeDirectory implements ReplicationLinks.Directory {
    @Override
    public int getBrokerId() {
      return 1;
    }

    @Override
    public String findAddress(int brokerId) {
      return "broker" + brokerId + ":1";
    }

    @Override
    public Hello createHello() {
      return Hello.getDefaultInstance();
    }
  }
}
