package dev.tiller.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import dev.tiller.transport.Addresses;
import dev.tiller.transport.Connection;
import dev.tiller.transport.ConnectionHandler;
import dev.tiller.transport.ConnectionSlots;
import dev.tiller.transport.EventLoop;
import dev.tiller.transport.LimitedNetwork;
import dev.tiller.transport.Network;
import dev.tiller.transport.buffer.BufferPool;
import dev.tiller.transport.buffer.SharedBuffer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class NettyTransportTest {
  private static final String CLOSED = "closed";

  private final BlockingQueue<Throwable> errors = new LinkedBlockingQueue<>();
  private final NettyTransport transport =
      new NettyTransport("test", 2, TlsContexts.DISABLED, errors::add);
  private final RecordingHandler server = new RecordingHandler();
  private final RecordingHandler client = new RecordingHandler();
  private String address;

  @BeforeEach
  void chooseAddress() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      address = "127.0.0.1:" + socket.getLocalPort();
    }
  }

  @AfterEach
  void closeTransport() {
    transport.close();
  }

  @Test
  void deliversFramesOfAnySizeInOrder() throws InterruptedException {
    transport.listen(address, transport.getLoops(), connection -> server);
    List<BytesValue> frames =
        Stream.of(1, 0, 70_000, 9 << 20, 3, 0).map(NettyTransportTest::createFrame).toList();

    sendFrames(frames);

    for (BytesValue frame : frames) {
      assertThat(server.events.take()).isEqualTo(frame.toByteString());
    }
    assertThat(transport.getCounters().receivedFrames().sum()).isEqualTo(frames.size());
  }

  @Test
  void reportsTheBytesOfAnIncompleteFrame() throws IOException, InterruptedException {
    transport.listen(address, transport.getLoops(), connection -> server);

    try (SocketChannel channel = SocketChannel.open(Addresses.resolve(address))) {
      channel.write(ByteBuffer.wrap(new byte[] {0, 0, 0, 2, 7}));
      server.partialFrames.acquire();
      assertThat(server.events).isEmpty();
    }
  }

  @Test
  void staysWritableUpToItsOwnLimit() throws IOException {
    CompletableFuture<Connection> accepted = new CompletableFuture<>();
    transport.listen(
        address,
        transport.getLoops(),
        connection -> {
          accepted.complete(connection);
          return server;
        });
    try (SocketChannel channel = SocketChannel.open(Addresses.resolve(address))) {
      channel.write(ByteBuffer.wrap(new byte[] {0, 0, 0, 2, 7}));
      server.partialFrames.acquireUninterruptibly();
      Connection connection = accepted.join();
      BytesValue frame = createFrame(1 << 20);
      CompletableFuture<Integer> frameCount = new CompletableFuture<>();

      connection
          .getLoop()
          .execute(
              () -> {
                connection.setMaxWritableBytes(24 << 20);
                int count = 0;
                for (; connection.isWritable(); count++) {
                  connection.send(frame);
                }
                connection.close();
                frameCount.complete(count);
              });

      assertThat(frameCount.join()).isGreaterThanOrEqualTo(23);
    }
  }

  @Test
  void joinsCopiedAndSharedPartsAndReleasesAllBuffers() throws InterruptedException {
    long initialUsedBytes = BufferPool.DEFAULT.getUsedBytes();
    List<ByteString> contents =
        Stream.of(5, 300_000, 20_000, 0, 7, 500_000)
            .map(size -> createFrame(size).getValue())
            .toList();
    CompletableFuture<Connection> accepted = new CompletableFuture<>();
    transport.listen(
        address,
        transport.getLoops(),
        connection -> {
          accepted.complete(connection);
          return server;
        });
    sendFrames(List.of(createFrame(1)));
    server.events.take();
    Connection connection = accepted.join();

    for (int count = 0; count < 20; count++) {
      connection
          .getLoop()
          .execute(
              () -> {
                List<SharedBuffer> parts =
                    contents.stream()
                        .map(bytes -> SharedBuffer.concatenate(List.of(SharedBuffer.copyOf(bytes))))
                        .toList();
                connection.send(parts);
                parts.forEach(SharedBuffer::release);
              });
    }

    for (int count = 0; count < 20; count++) {
      assertThat(client.events.take()).isEqualTo(ByteString.copyFrom(contents));
    }
    transport.close();
    await().until(() -> BufferPool.DEFAULT.getUsedBytes() <= initialUsedBytes);
  }

  @Test
  void closesTheConnectionOnAnOversizedFrame() throws InterruptedException {
    transport.listen(
        address,
        transport.getLoops(),
        connection -> {
          connection.setMaxIncomingFrameBytes(100);
          return server;
        });
    BytesValue frame = createFrame(101);

    sendFrames(List.of(frame, createFrame(1)));

    assertThat(server.events.take()).isEqualTo((long) frame.getSerializedSize());
    assertThat(server.events.take()).isEqualTo(CLOSED);
    assertThat(client.events.take()).isEqualTo(CLOSED);
  }

  @Test
  void acceptsNoMoreWhileAStalledLoopHoldsTheLimitOfSockets() throws Exception {
    int socketCount = 5 * AcceptLimiter.MAX_EXCESS_COUNT;
    Semaphore admissions = new Semaphore(0);
    transport.setMaxAcceptedCount(0);
    transport.listen(
        address,
        transport.getLoops(),
        connection -> {
          admissions.release();
          connection.getLoop().execute(connection::close);
          return server;
        });
    // The first loop has the listener, and every second socket goes to each loop.
    CompletableFuture<Void> stall = new CompletableFuture<>();
    transport.getLoops().get(1).execute(stall::join);

    try {
      for (int count = 0; count < socketCount; count++) {
        SocketChannel.open(Addresses.resolve(address)).close();
      }
      assertThat(
              admissions.tryAcquire(2 * AcceptLimiter.MAX_EXCESS_COUNT, 300, TimeUnit.MILLISECONDS))
          .isFalse();
    } finally {
      stall.complete(null);
    }

    assertThat(admissions.tryAcquire(socketCount, 30, TimeUnit.SECONDS)).isTrue();
  }

  @Test
  void exemptConnectionsDoNotCountAgainstTheAcceptLimit() throws InterruptedException {
    transport.setMaxAcceptedCount(0);
    transport.listen(
        address,
        transport.getLoops(),
        connection -> {
          connection.getLoop().execute(connection::exemptFromAcceptLimit);
          return server;
        });
    BytesValue frame = createFrame(1);

    for (int count = 0; count < 2 * AcceptLimiter.MAX_EXCESS_COUNT; count++) {
      sendFrames(List.of(frame));
      assertThat(server.events.take()).isEqualTo(frame.toByteString());
    }
  }

  @Test
  void limitedNetworkReplacesAnIdleConnectionButNotAnActiveOne() throws InterruptedException {
    transport.listen(address, transport.getLoops(), connection -> server);
    Network network = new LimitedNetwork(transport, new ConnectionSlots(1));
    EventLoop loop = transport.getLoops().get(0);
    RecordingHandler idle = new RecordingHandler();
    RecordingHandler refused = new RecordingHandler();
    BytesValue frame = createFrame(1);

    loop.execute(
        () -> {
          network.connect(loop, address, idle);
          network.connect(loop, address, client).send(frame);
          network.connect(loop, address, refused).send(createFrame(2));
        });

    assertThat(idle.events.take()).isEqualTo(CLOSED);
    assertThat(refused.events.take()).isEqualTo(CLOSED);
    assertThat(List.of(server.events.take(), server.events.take()))
        .containsExactlyInAnyOrder(CLOSED, frame.toByteString());
    assertThat(client.events).isEmpty();
  }

  @Test
  void reportsARefusedConnection() throws InterruptedException {
    sendFrames(List.of(createFrame(1)));

    assertThat(client.events.take()).isEqualTo(CLOSED);
  }

  @Test
  void namesAnAddressThatIsInUse() {
    transport.listen(address, transport.getLoops(), connection -> server);

    assertThatThrownBy(() -> transport.listen(address, transport.getLoops(), connection -> server))
        .isInstanceOf(UncheckedIOException.class)
        .hasMessageContaining(address);
  }

  @Test
  void passesATaskFailureToTheErrorHandler() throws InterruptedException {
    IllegalStateException failure = new IllegalStateException("broken invariant");

    transport
        .getLoops()
        .get(0)
        .schedule(
            1,
            () -> {
              throw failure;
            });

    assertThat(errors.take()).isSameAs(failure);
  }

  private void sendFrames(List<BytesValue> frames) {
    EventLoop loop = transport.getLoops().get(0);
    loop.execute(
        () -> {
          Connection connection = transport.connect(loop, address, client);
          frames.forEach(connection::send);
        });
  }

  private static BytesValue createFrame(int byteCount) {
    byte[] bytes = new byte[byteCount];
    new Random(byteCount).nextBytes(bytes);
    return BytesValue.of(ByteString.copyFrom(bytes));
  }

  private static final class RecordingHandler implements ConnectionHandler {
    private final BlockingQueue<Object> events = new LinkedBlockingQueue<>();
    private final Semaphore partialFrames = new Semaphore(0);

    @Override
    public void onPartialFrame() {
      partialFrames.release();
    }

    @Override
    public void onFrame(SharedBuffer frame) {
      events.add(frame.copyToByteString());
    }

    @Override
    public void onOversizedFrame(long frameBytes, int maxBytes) {
      events.add(frameBytes);
    }

    @Override
    public void onClosed(String reason) {
      events.add(CLOSED);
    }
  }
}
