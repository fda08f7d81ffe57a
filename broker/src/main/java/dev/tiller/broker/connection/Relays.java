package dev.tiller.broker.connection;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Hello;
import dev.tiller.protocol.wire.RequestFrame;
import dev.tiller.protocol.wire.ResponseFrame;
import dev.tiller.transport.Connection;
import dev.tiller.transport.ConnectionHandler;
import dev.tiller.transport.EventLoop;
import dev.tiller.transport.Frames;
import dev.tiller.transport.Network;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Forwards connections to brokers that their callers cannot reach. Each gets its own connection to
 * the target, which authenticates the caller's Hello and sees the caller's disconnection as its
 * own. Shared by all loops.
 */
public final class Relays {
  static final int MAX_RELAY_COUNT = 4096;

  /** The bytes that all relays together may write to connections that are not writable. */
  private static final long MAX_EXCESS_BYTES = 64 << 20;

  private final Network network;
  private final IntFunction<@Nullable String> addressFinder;
  private final int connectTimeoutMs;
  private final Counter startedRelays;
  private final Semaphore permits = new Semaphore(MAX_RELAY_COUNT);
  private final AtomicLong totalExcessBytes = new AtomicLong();

  /** {@code addressFinder} maps the ID of a broker of this cluster to its address. */
  public Relays(
      Network network,
      IntFunction<@Nullable String> addressFinder,
      int connectTimeoutMs,
      MeterRegistry meters) {
    this.network = network;
    this.addressFinder = addressFinder;
    this.connectTimeoutMs = connectTimeoutMs;
    startedRelays = meters.counter("tiller.connections.relayed");
  }

  /** Relays an authenticated connection to the broker that its Hello names. Call it on its loop. */
  public void startRelay(AcceptedConnection caller, Hello hello, int maxFrameBytes) {
    String address = addressFinder.apply(hello.getRelayTargetId());
    if (address == null) {
      caller.closeWithFailure(
          FailureCode.UNAVAILABLE,
          "relay_target_id " + hello.getRelayTargetId() + " is not a known broker");
    } else if (!permits.tryAcquire()) {
      caller.closeWithFailure(
          FailureCode.UNAVAILABLE, "the broker already relays " + MAX_RELAY_COUNT + " connections");
    } else {
      startedRelays.increment();
      caller.attachReceiver(new Relay(caller, address, hello), maxFrameBytes);
    }
  }

  /** One relayed connection. Owned by the loop of the caller's connection. */
  private final class Relay implements FrameReceiver {
    private final AcceptedConnection caller;
    private final String address;
    private final Output callerOutput;
    private final Output targetOutput;
    private final EventLoop.Timer connectTimer;

    Relay(AcceptedConnection caller, String address, Hello hello) {
      this.caller = caller;
      this.address = address;
      EventLoop loop = caller.getConnection().getLoop();
      Connection target = network.connect(loop, address, new TargetHandler());
      target.send(hello.toBuilder().clearRelayTargetId().build());
      callerOutput = new Output(caller.getConnection());
      targetOutput = new Output(target);
      connectTimer = loop.schedule(connectTimeoutMs, target::close);
    }

    @Override
    public void onFrame(ByteString frame) throws InvalidProtocolBufferException {
      targetOutput.forwardFrame(Frames.parseAliased(RequestFrame.parser(), frame));
    }

    @Override
    public void onClosed() {
      connectTimer.cancel();
      targetOutput.connection.close();
      callerOutput.releaseExcess();
      targetOutput.releaseExcess();
      permits.release();
    }

    private final class TargetHandler implements ConnectionHandler {
      @Override
      public void onFrame(ByteString frame) {
        connectTimer.cancel();
        try {
          callerOutput.forwardFrame(Frames.parseAliased(ResponseFrame.parser(), frame));
        } catch (InvalidProtocolBufferException exception) {
          onClosed("malformed frame: " + exception.getMessage());
        }
      }

      @Override
      public void onClosed(String reason) {
        caller.closeWithFailure(FailureCode.UNAVAILABLE, "relay to " + address + ": " + reason);
      }
    }
  }

  /** One direction of a relay. A sender cannot be paused, so a slow receiver is disconnected. */
  private final class Output {
    final Connection connection;
    private long excessBytes;

    Output(Connection connection) {
      this.connection = connection;
    }

    void forwardFrame(MessageLite frame) {
      if (connection.isWritable()) {
        releaseExcess();
      } else {
        excessBytes += frame.getSerializedSize();
        if (totalExcessBytes.addAndGet(frame.getSerializedSize()) > MAX_EXCESS_BYTES) {
          connection.close();
        }
      }
      connection.send(frame);
    }

    void releaseExcess() {
      totalExcessBytes.addAndGet(-excessBytes);
      excessBytes = 0;
    }
  }
}
