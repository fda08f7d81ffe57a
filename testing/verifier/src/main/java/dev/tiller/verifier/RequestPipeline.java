package dev.tiller.verifier;

import dev.tiller.localcluster.Futures;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongFunction;

/** Runs many asynchronous requests with a bound on the number in flight. */
public final class RequestPipeline {
  /** {@link #runAll}, or its equivalent in simulated time. */
  @FunctionalInterface
  public interface Runner {
    void runAll(long count, int maxInFlight, LongFunction<CompletableFuture<?>> request);
  }

  private RequestPipeline() {}

  /**
   * Starts {@code request} for each index below {@code count} and waits for all. The first failure
   * stops further requests and is thrown.
   */
  public static void runAll(
      long count, int maxInFlight, LongFunction<CompletableFuture<?>> request) {
    Semaphore permits = new Semaphore(maxInFlight);
    AtomicReference<Throwable> firstFailure = new AtomicReference<>();
    for (long index = 0; index < count && firstFailure.get() == null; index++) {
      permits.acquireUninterruptibly();
      Futures.addCallback(
          request.apply(index),
          (result, failure) -> {
            if (failure != null) {
              firstFailure.compareAndSet(null, failure);
            }
            permits.release();
          });
    }
    permits.acquireUninterruptibly(maxInFlight);
    Throwable failure = firstFailure.get();
    if (failure != null) {
      throw failure instanceof RuntimeException unchecked
          ? unchecked
          : new CompletionException(failure);
    }
  }
}
