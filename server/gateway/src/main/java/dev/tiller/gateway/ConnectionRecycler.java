package dev.tiller.gateway;

import dev.tiller.gateway.http.LimitedConnection;
import io.vertx.core.Handler;
import io.vertx.core.http.HttpHeaders;
import io.vertx.ext.web.RoutingContext;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Ends the connections that another broker may serve better. A TCP load balancer chooses a broker
 * only for a new connection, so a client that keeps one never leaves a broker that is cut off, and
 * never returns to one that has restarted. Thread-safe.
 */
final class ConnectionRecycler implements Handler<RoutingContext> {
  private static final Duration MAX_AGE = Duration.ofMinutes(5);

  /** Also limits the reconnections of a client that has no other broker. */
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

  private final BrokerProbes.Probe canServe;
  private final long maxAgeMs;
  private final long checkIntervalMs;
  private final AtomicBoolean checking = new AtomicBoolean();
  private volatile long nextCheckNanos = System.nanoTime();
  private volatile boolean ready = true;

  ConnectionRecycler(BrokerProbes.Probe canServe) {
    this(canServe, MAX_AGE, CHECK_INTERVAL);
  }

  ConnectionRecycler(BrokerProbes.Probe canServe, Duration maxAge, Duration checkInterval) {
    this.canServe = canServe;
    maxAgeMs = maxAge.toMillis();
    checkIntervalMs = checkInterval.toMillis();
  }

  @Override
  public void handle(RoutingContext context) {
    startCheckIfDue();
    context.addHeadersEndHandler(unused -> closeIfDue(context));
    context.next();
  }

  /** A batch reports its failures with status 200, so the status alone is not enough. */
  private void closeIfDue(RoutingContext context) {
    long ageMs = LimitedConnection.of(context.request().connection()).getAgeMs();
    if (context.response().getStatusCode() == 503
        || ageMs >= (ready ? maxAgeMs : checkIntervalMs)) {
      context.response().putHeader(HttpHeaders.CONNECTION, HttpHeaders.CLOSE);
      // A close with unread input sends a reset, which can discard the response. The client closes.
      if (context.request().isEnded()) {
        context.addBodyEndHandler(unused -> context.request().connection().close());
      }
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The callback handles every outcome.
  private void startCheckIfDue() {
    if (System.nanoTime() - nextCheckNanos >= 0 && checking.compareAndSet(false, true)) {
      canServe
          .checkCondition()
          .whenComplete(
              (fault, failure) -> {
                ready = failure == null && fault.isEmpty();
                nextCheckNanos = System.nanoTime() + checkIntervalMs * 1_000_000;
                checking.set(false);
              });
    }
  }
}
