package dev.tiller.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.transport.buffer.SharedBuffer;
import dev.tiller.transport.netty.NettyTransport;
import dev.tiller.transport.netty.TlsContexts;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

class LocalConnectionTest {
  private final RecordingHandler client = new RecordingHandler();
  private final RecordingHandler server = new RecordingHandler();

  @Test
  void framesArriveInOrderBeforeTheClose() throws Exception {
    runUntilClosed(
        (connecting, accepted) -> {
          connecting.send(toFrame("first"));
          connecting.send(List.of(toFrame("sec"), toFrame("ond")));
          connecting.close();
          connecting.send(toFrame("late"));
          accepted.send(toFrame("unread"));
        });

    assertThat(server.events).containsExactly("first", "second", "closed by the peer");
    assertThat(client.events).containsExactly("closed by this side");
  }

  @Test
  void oversizedFrameClosesTheConnection() throws Exception {
    runUntilClosed(
        (connecting, accepted) -> {
          accepted.setMaxIncomingFrameBytes(4);
          connecting.send(toFrame("large"));
          connecting.send(toFrame("next"));
        });

    assertThat(server.events).containsExactly("5 bytes", "closed by this side");
    assertThat(client.events).containsExactly("closed by the peer");
  }

  private void runUntilClosed(BiConsumer<Connection, Connection> script) throws Exception {
    try (NettyTransport transport =
        new NettyTransport("test", 1, TlsContexts.DISABLED, client.closed::completeExceptionally)) {
      EventLoop loop = transport.getLoops().get(0);
      CompletableFuture<Connection> accepted = new CompletableFuture<>();
      loop.execute(
          () -> {
            Connection connecting =
                LocalConnection.connect(
                    loop,
                    client,
                    connection -> {
                      accepted.complete(connection);
                      return server;
                    });
            script.accept(connecting, accepted.join());
          });
      CompletableFuture.allOf(client.closed, server.closed).get(60, TimeUnit.SECONDS);
    }
  }

  private static SharedBuffer toFrame(String text) {
    return SharedBuffer.wrap(text.getBytes(UTF_8));
  }

  private static final class RecordingHandler implements ConnectionHandler {
    final List<String> events = new CopyOnWriteArrayList<>();
    final CompletableFuture<Void> closed = new CompletableFuture<>();

    @Override
    public void onFrame(SharedBuffer frame) {
      events.add(frame.copyToByteString().toStringUtf8());
    }

    @Override
    public void onOversizedFrame(long frameBytes, int maxBytes) {
      events.add(frameBytes + " bytes");
    }

    @Override
    public void onClosed(String reason) {
      events.add(reason);
      closed.complete(null);
    }
  }
}
