package dev.tiller.client.internal;

import dev.tiller.client.GracefulCloseable;
import dev.tiller.transport.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Implements closing with a timeout for the client, its producers and its workers. */
public abstract class ClosingResource implements Resource, GracefulCloseable {
  /** Longer timeouts are shortened to this, so that deadlines in nanoseconds cannot overflow. */
  private static final long MAX_CLOSE_TIMEOUT_MS = TimeUnit.DAYS.toMillis(365);

  protected final ClientContext context;
  private final CompletableFuture<Void> closeResult;
  private final List<EventLoop.Timer> abortTimers = new ArrayList<>(1);
  private boolean closed;

  protected ClosingResource(ClientContext context) {
    this.context = context;
    closeResult = context.createFuture();
  }

  @Override
  public final CompletableFuture<Void> closeAsync(Duration timeout) {
    long timeoutMs = Math.min(TimeUnit.MILLISECONDS.convert(timeout), MAX_CLOSE_TIMEOUT_MS);
    if (!context.tryExecute(() -> closeOnLoop(Math.max(0, timeoutMs)))) {
      closeResult.complete(null);
    }
    return closeResult.copy();
  }

  @Override
  public final void close(Duration timeout) {
    context.checkMayBlock("close");
    closeAsync(timeout).join();
  }

  protected final boolean isClosed() {
    return closed;
  }

  /** Completes the close. Call it on the loop when no work is pending. */
  protected final void markClosed() {
    abortTimers.forEach(EventLoop.Timer::cancel);
    closed = true;
    context.executeCallback(() -> closeResult.complete(null));
    context.getResources().unregister(this);
  }

  private void closeOnLoop(long timeoutMs) {
    if (!isClosed()) {
      abortTimers.add(context.getLoop().schedule(timeoutMs, this::abortWork));
      startClosing();
    }
  }
}
