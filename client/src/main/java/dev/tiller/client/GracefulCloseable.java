package dev.tiller.client;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** A resource that finishes its pending work when it closes, within a timeout. */
public interface GracefulCloseable extends AutoCloseable {
  /** The timeout of {@link #close()}. */
  Duration DEFAULT_CLOSE_TIMEOUT = Duration.ofSeconds(30);

  /**
   * Stops accepting work and finishes what is pending. At the timeout, every pending operation
   * fails, with {@link ErrorCode#OUTCOME_UNKNOWN} if it may have taken effect. If it is called more
   * than once, the earliest deadline applies.
   *
   * @return a future that completes normally, at the timeout at the latest
   */
  CompletableFuture<Void> closeAsync(Duration timeout);

  /**
   * Calls {@link #closeAsync} and waits for it.
   *
   * @throws IllegalStateException if called on the client's I/O thread
   */
  void close(Duration timeout);

  /** Calls {@link #close(Duration)} with {@link #DEFAULT_CLOSE_TIMEOUT}. */
  @Override
  default void close() {
    close(DEFAULT_CLOSE_TIMEOUT);
  }
}
