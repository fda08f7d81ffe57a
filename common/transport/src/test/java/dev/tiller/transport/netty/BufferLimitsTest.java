package dev.tiller.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import dev.tiller.transport.Connection;
import dev.tiller.transport.ConnectionHandler;
import dev.tiller.transport.MemoryPool;
import dev.tiller.transport.buffer.SharedBuffer;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The server answers an empty frame with a large one, and records all other events. */
@Timeout(60)
class BufferLimitsTest {
  private static final int POOL_BYTES = 64 << 20;

  /** More than half the pool, even without the part that the sockets buffer. */
  private static final int FRAME_BYTES = 38_000 << 10;

  private final MemoryPool pool = new MemoryPool(POOL_BYTES);
  private final BlockingQueue<Object> events = new LinkedBlockingQueue<>();
  private final NettyTransport transport =
      new NettyTransport("test", 1, TlsContexts.DISABLED, events::add);
  private int port;

  @BeforeEach
  void startServer() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = socket.getLocalPort();
    }
    transport.listen("127.0.0.1:" + port, transport.getLoops(), ServerHandler::new);
  }

  @AfterEach
  void verifyThatClosedConnectionsHoldNoMemory() {
    try (transport) {
      await().atMost(Duration.ofMinutes(1)).until(() -> pool.getChargedBytes() == 0);
    }
  }

  @Test
  void stalledUploadYieldsToAWaitingOne() throws IOException, InterruptedException {
    try (Socket stalledSocket = connectSocket();
        Socket waitingSocket = connectSocket()) {
      writeFrame(stalledSocket, FRAME_BYTES, 100);
      await().atMost(Duration.ofMinutes(1)).until(() -> pool.getChargedBytes() > 0);

      writeFrame(waitingSocket, FRAME_BYTES, FRAME_BYTES);

      assertThat(events.take()).isEqualTo(StallDetector.REASON);
      assertThat(events.take()).isEqualTo("closed");
      assertThat(events.take()).isEqualTo(FRAME_BYTES);
    }
  }

  @Test
  void stalledReaderIsDisconnectedAndAnotherReceives() throws IOException, InterruptedException {
    try (Socket stalledSocket = connectSocket();
        Socket readingSocket = connectSocket()) {
      writeFrame(stalledSocket, 0, 0);
      assertThat(events.take()).isEqualTo("closed");

      writeFrame(readingSocket, 0, 0);

      DataInputStream input = new DataInputStream(readingSocket.getInputStream());
      input.skipNBytes(input.readInt());
      await().atMost(Duration.ofMinutes(1)).until(() -> pool.getChargedBytes() == 0);
    }
  }

  private Socket connectSocket() throws IOException {
    Socket socket = new Socket();
    socket.setReceiveBufferSize(256 << 10);
    socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
    return socket;
  }

  private static void writeFrame(Socket socket, int length, int writtenBytes) throws IOException {
    socket
        .getOutputStream()
        .write(ByteBuffer.allocate(Integer.BYTES + writtenBytes).putInt(length).array());
  }

  private final class ServerHandler implements ConnectionHandler {
    private final Connection connection;

    ServerHandler(Connection connection) {
      this.connection = connection;
      connection.limitBuffers(pool, pool);
    }

    @Override
    public void onFrame(SharedBuffer frame) {
      if (frame.getLength() == 0) {
        connection.send(BytesValue.of(ByteString.copyFrom(new byte[FRAME_BYTES])));
      } else {
        events.add(frame.getLength());
      }
    }

    @Override
    public void onOverload(String reason) {
      events.add(reason);
    }

    @Override
    public void onClosed(String reason) {
      events.add("closed");
    }
  }
}
