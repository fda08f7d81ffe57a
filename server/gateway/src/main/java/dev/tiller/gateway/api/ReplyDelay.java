package dev.tiller.gateway.api;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Keeps a caller waiting while a proxy's copy of its request may still have an effect. */
public final class ReplyDelay {
  private ReplyDelay() {}

  /** Returns a future that completes after at least {@code delayMs}, or at once for 0 or less. */
  public static CompletableFuture<?> delayReply(long delayMs) {
    return delayMs <= 0
        ? CompletableFuture.completedFuture(true)
        : new CompletableFuture<>().completeOnTimeout(true, delayMs, TimeUnit.MILLISECONDS);
  }
}
