package dev.tiller.client.internal.lowlevel;

import dev.tiller.client.internal.ClientContext;
import dev.tiller.client.internal.UnreservedWaitTimer;
import dev.tiller.protocol.Failures;
import dev.tiller.protocol.routing.RetryingRequest;
import dev.tiller.protocol.routing.ShardLocation;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.Response;
import dev.tiller.transport.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds out whether shards answer, with one small request at a time for each. Owned by the loop.
 */
final class ShardProber {
  private static final long PROBE_INTERVAL_MS = 500;

  private final ClientContext context;
  private final Map<Long, Probe> probesByStartKey = new HashMap<>();

  ShardProber(ClientContext context) {
    this.context = context;
  }

  /** Returns the current probe of {@code shard}, or starts one. */
  Probe probeShard(ShardLocation shard) {
    Probe probe = probesByStartKey.get(shard.getStartKey());
    if (probe == null) {
      probe = new Probe(shard.getStartKey());
      probesByStartKey.put(probe.startKey, probe);
      probe.sendRequest();
    } else {
      probe.usedSinceRequest = true;
    }
    return probe;
  }

  /** Repeats its request while it is in use. It is pending only until its first result. */
  final class Probe implements RetryingRequest.Callback {
    private final long startKey;
    private final List<Runnable> listeners = new ArrayList<>();
    private EventLoop.Timer timeoutTimer = () -> {};
    private boolean pending = true;
    private boolean answered;
    private boolean usedSinceRequest;

    private Probe(long startKey) {
      this.startKey = startKey;
    }

    boolean isPending() {
      return pending;
    }

    boolean hasFailed() {
      return !pending && !answered;
    }

    /** Runs {@code listener} once the probe is not pending, in the order of these calls. */
    void whenFinished(Runnable listener) {
      if (pending) {
        listeners.add(listener);
      } else {
        listener.run();
      }
    }

    /** Any token may send an empty lease. The shard refuses it once its earlier writes commit. */
    private void sendRequest() {
      usedSinceRequest = false;
      timeoutTimer =
          new UnreservedWaitTimer(
              context.getLoop(),
              () -> context.getRouter().getRoundTripMs(startKey),
              this::markFailed);
      Request.Builder request = Request.newBuilder();
      request.getRenewBuilder().getLeaseBuilder().setRouteKey(startKey);
      context
          .getRouter()
          .callKey(startKey, request, context.getSettings().requestTimeoutMs(), this);
    }

    /** The probe fails where an operation would need retry memory, but itself needs none. */
    @Override
    public boolean tryReserveRetryMemory() {
      markFailed();
      return true;
    }

    @Override
    public void onOutcome(Response response, boolean earlierOutcomeUnknown) {
      answered = !Failures.isRetriable(response.getFailure().getCode());
      timeoutTimer.cancel();
      context.getLoop().schedule(answered ? PROBE_INTERVAL_MS : 0, this::repeatIfUsed);
      notifyListeners();
    }

    private void repeatIfUsed() {
      if (usedSinceRequest && !context.getResources().isClosing()) {
        sendRequest();
      } else {
        probesByStartKey.remove(startKey);
      }
    }

    private void markFailed() {
      answered = false;
      notifyListeners();
    }

    private void notifyListeners() {
      pending = false;
      List<Runnable> waitingListeners = List.copyOf(listeners);
      listeners.clear();
      waitingListeners.forEach(Runnable::run);
    }
  }
}
