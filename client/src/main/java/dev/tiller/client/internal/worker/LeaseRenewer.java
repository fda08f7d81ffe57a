package dev.tiller.client.internal.worker;

import dev.tiller.client.internal.ClientContext;
import dev.tiller.protocol.Failures;
import dev.tiller.protocol.packed.LeaseView;
import dev.tiller.protocol.wire.Renew;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.Response;
import dev.tiller.transport.EventLoop;
import org.jspecify.annotations.Nullable;

/** Renews one lease until it is stopped or refused. Owned by the loop. */
final class LeaseRenewer {
  interface Listener {
    /** Receives the result of the renewal sent at {@code requestMs}; 0 ms if it was refused. */
    void onRenewalResult(long requestMs, int remainingMs);
  }

  /** Renewing after a third of the lease leaves two thirds for a failover and retries. */
  private static final int RENEWALS_PER_LEASE = 3;

  /**
   * Renewals fall on this many instants per interval, so that those of many leases share frames.
   */
  private static final int TICKS_PER_INTERVAL = 8;

  private final ClientContext context;
  private final LeaseView lease;
  private final int requestedLeaseMs;
  private final long intervalMs;
  private final Listener listener;
  private EventLoop.@Nullable Timer timer;
  private int failureCount;
  private boolean stopped;

  LeaseRenewer(
      ClientContext context,
      LeaseView lease,
      int requestedLeaseMs,
      int grantedLeaseMs,
      Listener listener) {
    this.context = context;
    this.lease = lease;
    this.requestedLeaseMs = requestedLeaseMs;
    this.listener = listener;
    intervalMs = Math.max(TICKS_PER_INTERVAL, grantedLeaseMs / RENEWALS_PER_LEASE);
  }

  void scheduleRenewal() {
    long tickMs = intervalMs / TICKS_PER_INTERVAL;
    long nowMs = context.getMonotonicMs();
    long delayMs = intervalMs - Math.floorMod(nowMs, tickMs);
    timer = context.getRenewalTimers().schedule(nowMs, delayMs, this::sendRenewal);
  }

  void stopRenewing() {
    stopped = true;
    if (timer != null) {
      timer.cancel();
    }
  }

  private void sendRenewal() {
    Renew.Builder renew =
        Renew.newBuilder().setLease(lease.toHandle()).setLeaseMs(requestedLeaseMs);
    long requestMs = context.getMonotonicMs();
    context
        .getRouter()
        .sendToKey(
            lease.routeKey(),
            Request.newBuilder().setRenew(renew),
            response -> onResponse(requestMs, response));
  }

  private void onResponse(long requestMs, Response response) {
    if (stopped) {
      return;
    }
    if (!response.hasFailure()) {
      failureCount = 0;
      listener.onRenewalResult(requestMs, response.getRenew().getRemainingMs());
      scheduleRenewal();
    } else if (Failures.isRetriable(response.getFailure().getCode())) {
      long delayMs = context.getRouter().getSettings().getRetryDelayMs(++failureCount);
      timer = context.getLoop().schedule(delayMs, this::sendRenewal);
    } else {
      listener.onRenewalResult(requestMs, 0);
    }
  }
}
