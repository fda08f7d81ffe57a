package dev.tiller.cli.flood;

import dev.tiller.localcluster.LocalBroker;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Loopback connections that repeat a request, read slowly or never, and reconnect when closed. */
final class Flood implements AutoCloseable {
  /**
   * An encoded request.
   *
   * @param type its type, or its method and path in the API description
   * @param hello precedes the first request, and is answered; empty for HTTP
   */
  record Payload(String type, int port, byte[] hello, ByteBuffer request) {
    static Payload create(String type, int port, byte[] hello, byte[] request) {
      // A write would copy all that remains of a heap buffer.
      return new Payload(
          type, port, hello, ByteBuffer.allocateDirect(request.length).put(request).flip());
    }

    Payload withTarget(LocalBroker broker) {
      int targetPort =
          hello.length == 0 ? URI.create(broker.getHttpUrl()).getPort() : broker.getPort();
      return new Payload(type, targetPort, hello, request);
    }
  }

  enum Behavior {
    NEVER_READS,
    READS_SLOWLY,
    STALLS_UPLOAD,
    /** Closes the connection shortly after each request, whether or not it was answered. */
    DISCONNECTS
  }

  private static final int ROUND_MS = 20;
  private static final int ROUNDS_BEFORE_DISCONNECT = 3;
  private static final int READ_BYTES_PER_ROUND = 32 << 10;
  private static final int WRITE_BYTES_PER_ROUND = 1 << 20;

  private final List<Caller> callers = new ArrayList<>();
  private final ByteBuffer readBuffer = ByteBuffer.allocateDirect(READ_BYTES_PER_ROUND);
  private final Thread thread = new Thread(this::runRounds, "flood");
  private volatile boolean closed;

  /** Opens {@code copyCount} connections per payload and behavior. */
  Flood(List<Payload> payloads, Set<Behavior> behaviors, int copyCount) {
    for (int copy = 0; copy < copyCount; copy++) {
      for (Behavior behavior : behaviors) {
        payloads.forEach(payload -> callers.add(new Caller(payload, behavior)));
      }
    }
    thread.start();
  }

  @Override
  public void close() throws InterruptedException {
    closed = true;
    thread.join();
    callers.forEach(Caller::disconnect);
  }

  private void runRounds() {
    while (!closed) {
      for (Caller caller : callers) {
        try {
          caller.runRound();
        } catch (IOException exception) {
          caller.disconnect();
        }
      }
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(ROUND_MS));
    }
  }

  private final class Caller {
    private final Payload payload;
    private final Behavior behavior;
    private final ByteBuffer hello;
    private final ByteBuffer request;
    private @Nullable SocketChannel channel;
    private boolean established;
    private int waitedRoundCount;

    Caller(Payload payload, Behavior behavior) {
      this.payload = payload;
      this.behavior = behavior;
      hello = ByteBuffer.wrap(payload.hello());
      request = payload.request().duplicate();
    }

    void runRound() throws IOException {
      if (channel == null) {
        channel = SocketChannel.open();
        channel.setOption(StandardSocketOptions.SO_RCVBUF, 2 * READ_BYTES_PER_ROUND);
        channel.configureBlocking(false);
        channel.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), payload.port()));
        established = hello.clear().remaining() == 0;
        request.clear();
      }
      if (!channel.finishConnect()) {
        return;
      }
      channel.write(hello);
      // A stalled upload reads, because only that reveals its refusal.
      if (!established || behavior != Behavior.NEVER_READS) {
        int readBytes = channel.read(readBuffer.clear());
        if (readBytes < 0) {
          throw new IOException("closed by the broker");
        }
        established |= readBytes > 0;
      }
      if (established) {
        int end = request.capacity() - (behavior == Behavior.STALLS_UPLOAD ? 1 : 0);
        channel.write(request.limit(Math.min(end, request.position() + WRITE_BYTES_PER_ROUND)));
        if (request.position() == request.capacity()) {
          finishRequest();
        }
      }
    }

    private void finishRequest() {
      if (behavior != Behavior.DISCONNECTS) {
        request.clear();
      } else if (++waitedRoundCount % ROUNDS_BEFORE_DISCONNECT == 0) {
        disconnect();
      }
    }

    void disconnect() {
      try {
        if (channel != null) {
          channel.close();
          channel = null;
        }
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      }
    }
  }
}
