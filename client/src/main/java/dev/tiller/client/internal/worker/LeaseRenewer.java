package dev.tiller.client.internal.worker;

import dev.tiller.client.internal.ClientContext;
import dev.tiller.protocol.Failures;
import dev.tiller.protocol.packed.LeaseView;
import dev.tiller.protocol.wire.Renew;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.Response;
import dev.tiller.transport.EventLoop;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Renews one lease until it is stopped or refused. Owned by the loop. */
final class LeaseRenewer {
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
  private final LongConsumer deadlineListener;
  private EventLoop.@Nullable Timer timer;
  private int failureCount;
  private boolean stopped;

  /** Creates a renewer that passes each new deadline to {@code deadlineListener}. */
  LeaseRenewer(
      ClientContext context,
      LeaseView lease,
      int requestedLeaseMs,
      int grantedLeaseMs,
      LongConsumer deadlineListener) {
    this.context = context;
    this.lease = lease;
    this.requestedLeaseMs = requestedLeaseMs;
    this.deadlineListener = deadlineListener;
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
    context
        .getRouter()
        .sendToKey(lease.routeKey(), Request.newBuilder().setRenew(renew), this::onResponse);
  }

  private void onResponse(Response response) {
    if (stopped) {
      return;
    }
    if (!response.hasFailure()) {
      failureCount = 0;
      deadlineListener.accept(context.getMonotonicMs() + response.getRenew().getRemainingMs());
      scheduleRenewal();
    } else if (Failures.isRetriable(response.getFailure().getCode())) {
      long delayMs = context.getRouter().getSettings().getRetryDelayMs(++failureCount);
      timer = context.getLoop().schedule(delayMs, this::sendRenewal);
    } else {
      deadlineListener.accept(Long.MIN_VALUE);
    }
  }
}
