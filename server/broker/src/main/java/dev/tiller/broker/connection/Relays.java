package dev.tiller.broker.connection;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Hello;
import dev.tiller.transport.Connection;
import dev.tiller.transport.ConnectionHandler;
import dev.tiller.transport.EventLoop;
import dev.tiller.transport.MemoryPool;
import dev.tiller.transport.Network;
import dev.tiller.transport.buffer.SharedBuffer;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.concurrent.Semaphore;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Forwards connections to brokers that their callers cannot reach. Each gets its own connection to
 * the target, which authenticates the caller's Hello and sees the caller's disconnection as its
 * own. Shared by all loops.
 */
public final class Relays {
  static final int MAX_RELAY_COUNT = 4096;

  /** The buffers of all relays between brokers, which clients cannot take. */
  private static final long BROKER_BUFFER_BYTES = 2L * Connection.MAX_FRAME_BYTES;

  private final Network network;
  private final IntFunction<@Nullable String> addressFinder;
  private final int connectTimeoutMs;
  private final Counter startedRelays;
  private final Semaphore clientPermits = new Semaphore(MAX_RELAY_COUNT);
  private final Semaphore brokerPermits = new Semaphore(MAX_RELAY_COUNT);
  private final MemoryPool brokerBuffers = new MemoryPool(BROKER_BUFFER_BYTES);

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
    } else if (!getPermits(caller).tryAcquire()) {
      caller.closeWithFailure(
          FailureCode.UNAVAILABLE, "the broker already relays " + MAX_RELAY_COUNT + " connections");
    } else {
      startedRelays.increment();
      caller.attachReceiver(new Relay(caller, address, hello), maxFrameBytes);
    }
  }

  private Semaphore getPermits(AcceptedConnection caller) {
    return caller.isFromClient() ? clientPermits : brokerPermits;
  }

  /** One relayed connection. Owned by the loop of the caller's connection. */
  private final class Relay implements FrameReceiver {
    private final AcceptedConnection caller;
    private final String address;
    private final Connection target;
    private final EventLoop.Timer connectTimer;
    private boolean established;

    Relay(AcceptedConnection caller, String address, Hello hello) {
      this.caller = caller;
      this.address = address;
      EventLoop loop = caller.getConnection().getLoop();
      target = network.connect(loop, address, new TargetHandler());
      if (caller.isFromClient()) {
        caller.limitBuffers(target);
      } else {
        caller.getConnection().limitBuffers(brokerBuffers, brokerBuffers);
        target.limitBuffers(brokerBuffers, brokerBuffers);
      }
      target.send(hello.toBuilder().clearRelayTargetId().build());

      connectTimer = loop.schedule(connectTimeoutMs, target::close);
    }

    @Override
    public void onFrame(SharedBuffer frame) throws InvalidProtocolBufferException {
      if (!established) {
        // The connection to the target would buffer it outside every limit.
        throw new InvalidProtocolBufferException("it arrived before the Hello was accepted");
      }
      target.send(frame);
    }

    @Override
    public void onClosed() {
      connectTimer.cancel();
      target.close();
      getPermits(caller).release();
    }

    private final class TargetHandler implements ConnectionHandler {
      private final SlowFrameReporter slowFrames = new SlowFrameReporter(caller.getConnection());

      @Override
      public void onFrame(SharedBuffer frame) {
        connectTimer.cancel();
        established = true;
        slowFrames.recordCompleteFrame();
        caller.getConnection().send(frame);
      }

      @Override
      public void onPartialFrame() {
        if (established) {
          slowFrames.recordPartialFrame();
        }
      }

      @Override
      public void onClosed(String reason) {
        caller.closeWithFailure(FailureCode.UNAVAILABLE, "relay to " + address + ": " + reason);
      }
    }
  }
}
