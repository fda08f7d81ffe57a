package dev.tiller.gateway.http;

import io.vertx.core.Handler;
import io.vertx.ext.web.RoutingContext;
import java.util.concurrent.TimeUnit;

/**
 * Delays a refusal that precedes the operation of a request with a ticket until {@code
 * copyLifetimeMs} after its arrival. Another gateway may have admitted a proxy's copy of it.
 */
record RefusalDelay(long copyLifetimeMs) implements Handler<RoutingContext> {
  private static final String END_NANOS_KEY = RefusalDelay.class.getName();

  @Override
  public void handle(RoutingContext context) {
    String ticket = context.queryParams().get("ticket");
    if (ticket != null && !ticket.isEmpty()) {
      context.put(END_NANOS_KEY, System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(copyLifetimeMs));
    }
    context.next();
  }

  /** Leaves any further delay to the request's operation. */
  static void cancelDelay(RoutingContext context) {
    context.remove(END_NANOS_KEY);
  }

  /** Runs {@code sender} once the request's delay, if it has one, has ended. */
  static void runAfterDelay(RoutingContext context, Runnable sender) {
    Long endNanos = context.remove(END_NANOS_KEY);
    long delayNanos = endNanos == null ? 0 : endNanos - System.nanoTime();
    if (delayNanos <= 0) {
      sender.run();
      return;
    }
    long delayMs = TimeUnit.NANOSECONDS.toMillis(delayNanos) + 1;
    long timerId = context.vertx().setTimer(delayMs, unused -> sender.run());
    context.addEndHandler(unused -> context.vertx().cancelTimer(timerId));
  }
}
