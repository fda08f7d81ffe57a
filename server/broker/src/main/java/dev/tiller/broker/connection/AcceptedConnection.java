package dev.tiller.broker.connection;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.tiller.protocol.Failures;
import dev.tiller.protocol.ProtocolVersion;
import dev.tiller.protocol.wire.ConnectionStatus;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Hello;
import dev.tiller.transport.Connection;
import dev.tiller.transport.ConnectionHandler;
import dev.tiller.transport.ConnectionSlots;
import dev.tiller.transport.EventLoop;
import dev.tiller.transport.buffer.MalformedBufferException;
import dev.tiller.transport.buffer.SharedBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Performs the handshake of an incoming connection, and closes it with a code on a bad frame. Owned
 * by the connection's loop.
 */
public final class AcceptedConnection implements ConnectionHandler {
  private static final int MAX_HELLO_BYTES = 4096;
  private static final int HELLO_TIMEOUT_MS = 30_000;

  private final Connection connection;
  private final ClientResources resources;
  private final BiConsumer<AcceptedConnection, Hello> helloHandler;
  private final EventLoop.Timer helloTimer;
  private final SlowFrameReporter slowFrames;

  /** One slot per socket. A broker's connection has none after its handshake. */
  private final List<ConnectionSlots.Slot> slots = new ArrayList<>(1);

  private @Nullable FrameReceiver receiver;
  private boolean fromClient;
  private int version;
  private IntSupplier requiredVersion = () -> 0;
  private Runnable onClosed = () -> {};
  private boolean closed;

  /** {@code helloHandler} must call {@link #completeHandshake} or {@link #closeWithFailure}. */
  public AcceptedConnection(
      Connection connection,
      ClientResources resources,
      BiConsumer<AcceptedConnection, Hello> helloHandler) {
    this.connection = connection;
    this.resources = resources;
    this.helloHandler = helloHandler;
    slowFrames = new SlowFrameReporter(connection);
    connection.setMaxIncomingFrameBytes(MAX_HELLO_BYTES);
    helloTimer = connection.getLoop().schedule(HELLO_TIMEOUT_MS, connection::close);
    tryAcquireSlot(resources.handshakes(), "unauthenticated");
  }

  public Connection getConnection() {
    return connection;
  }

  /**
   * Subjects an authenticated connection to the limits on clients, or closes it and returns false.
   *
   * @param relayed whether it needs a second socket
   */
  public boolean admitClient(boolean relayed) {
    releaseSlots();
    for (int count = relayed ? 2 : 1; count > 0; count--) {
      if (closed || !tryAcquireSlot(resources.connections(), "client")) {
        return false;
      }
    }
    fromClient = true;
    limitBuffers(connection);
    return true;
  }

  /**
   * Closes a broker's connection, now or at its next frame, once its protocol version is below
   * {@code clusterVersion}. Returns whether the connection remains open.
   */
  public boolean enforceVersion(IntSupplier clusterVersion) {
    requiredVersion = clusterVersion;
    return !closeIfOutdated();
  }

  private boolean closeIfOutdated() {
    boolean isOutdated = version < requiredVersion.getAsInt();
    if (isOutdated) {
      closeWithFailure(
          FailureCode.UNSUPPORTED_VERSION,
          "the cluster was upgraded and requires protocol version %d of its brokers, but the caller has version %d"
              .formatted(requiredVersion.getAsInt(), version));
    }
    return isOutdated;
  }

  /**
   * If the caller's protocol is below {@code minVersion}, registers it until the connection closes.
   */
  public void registerIfOlder(int minVersion, Supplier<Runnable> registration) {
    if (version < minVersion && !closed) {
      onClosed = registration.get();
    }
  }

  boolean isFromClient() {
    return fromClient;
  }

  /** Charges the buffers of {@code servingConnection} to the memory of clients. */
  void limitBuffers(Connection servingConnection) {
    servingConnection.limitBuffers(resources.requests(), resources.output());
  }

  /** Accepts the Hello and passes all further frames to {@code frameReceiver}. */
  public void completeHandshake(
      String clusterId, String advertisedAddress, FrameReceiver frameReceiver, int maxFrameBytes) {
    attachReceiver(frameReceiver, maxFrameBytes);
    connection.send(
        ConnectionStatus.newBuilder()
            .setVersion(version)
            .setClusterId(clusterId)
            .setAdvertisedAddress(advertisedAddress)
            .build());
  }

  /** Passes all further events to {@code frameReceiver}, without answering the Hello. */
  void attachReceiver(FrameReceiver frameReceiver, int maxFrameBytes) {
    if (closed) {
      frameReceiver.onClosed();
      return;
    }
    if (!fromClient) {
      connection.exemptFromAcceptLimit();
      releaseSlots();
    }
    helloTimer.cancel();
    receiver = frameReceiver;
    connection.setMaxIncomingFrameBytes(maxFrameBytes);
  }

  /** Tells the other side why the connection ends, and closes it. */
  public void closeWithFailure(FailureCode code, String detail) {
    connection.send(
        ConnectionStatus.newBuilder().setConnectionFailure(Failures.create(code, detail)).build());
    connection.close();
  }

  @Override
  public void onFrame(SharedBuffer frame) {
    slowFrames.recordCompleteFrame();
    if (closeIfOutdated()) {
      return;
    }
    try {
      if (receiver != null) {
        for (ConnectionSlots.Slot slot : slots) {
          slot.recordActivity(connection.getLoop().getMonotonicMs());
        }
        receiver.onFrame(frame);
      } else if (version == 0) {
        onHello(Hello.parseFrom(frame.copyToByteString()));
      } else {
        closeWithFailure(
            FailureCode.INVALID_REQUEST, "a frame arrived before the Hello was accepted");
      }
    } catch (FrameSize.ExcessException exception) {
      closeWithFailure(FailureCode.TOO_LARGE, String.valueOf(exception.getMessage()));
    } catch (InvalidProtocolBufferException | MalformedBufferException exception) {
      closeWithFailure(FailureCode.INVALID_REQUEST, "malformed frame: " + exception.getMessage());
    }
  }

  @Override
  public void onPartialFrame() {
    if (receiver != null) {
      receiver.onPartialFrame();
      if (slowFrames.recordPartialFrame()) {
        receiver.onSlowFrame();
      }
    }
  }

  @Override
  public void onOversizedFrame(long frameBytes, int maxBytes) {
    closeWithFailure(
        FailureCode.TOO_LARGE,
        "frame size in bytes is %d but the limit is %d".formatted(frameBytes, maxBytes));
  }

  @Override
  public void onOverload(String reason) {
    closeWithFailure(FailureCode.OVERLOADED, reason);
  }

  @Override
  public void onClosed(String reason) {
    closed = true;
    releaseSlots();
    onClosed.run();
    if (receiver == null) {
      helloTimer.cancel();
    } else {
      receiver.onClosed();
    }
  }

  private boolean tryAcquireSlot(ConnectionSlots source, String kind) {
    Runnable refusal =
        () ->
            onOverload(
                "the broker has reached its limit of %d %s connections"
                    .formatted(source.getMaxCount(), kind));
    EventLoop loop = connection.getLoop();
    ConnectionSlots.Slot slot =
        source.tryAcquire(
            loop.getMonotonicMs(),
            evicted ->
                loop.execute(
                    () -> {
                      if (slots.contains(evicted)) {
                        refusal.run();
                      }
                    }));
    if (slot == null) {
      refusal.run();
      return false;
    }
    return slots.add(slot);
  }

  private void releaseSlots() {
    slots.forEach(ConnectionSlots.Slot::release);
    slots.clear();
  }

  private void onHello(Hello hello) {
    version = ProtocolVersion.negotiateVersion(hello).orElse(0);
    if (version == 0) {
      closeWithFailure(
          FailureCode.UNSUPPORTED_VERSION,
          "the broker supports protocol versions %d to %d, but the connection asked for %d to %d"
              .formatted(
                  ProtocolVersion.MIN,
                  ProtocolVersion.MAX,
                  hello.getMinVersion(),
                  hello.getMaxVersion()));
    } else {
      helloHandler.accept(this, hello);
    }
  }
}
