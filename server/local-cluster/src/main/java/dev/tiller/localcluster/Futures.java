package dev.tiller.localcluster;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Callbacks on futures that nobody waits for. */
public final class Futures {
  private static final Logger LOGGER = LoggerFactory.getLogger(Futures.class);

  private Futures() {}

  /**
   * Passes the result or the unwrapped failure of {@code stage} to {@code callback}; the other is
   * null. What the callback throws is logged, where a dependent future would hide it.
   */
  public static <T> void addCallback(CompletionStage<T> stage, BiConsumer<T, Throwable> callback) {
    stage.whenComplete(
        (result, failure) -> {
          try {
            callback.accept(
                result, failure instanceof CompletionException ? failure.getCause() : failure);
          } catch (RuntimeException e) {
            LOGGER.error("A callback failed", e);
          }
        });
  }

  /** Runs a short task on the JDK's shared timer thread, which does not keep the process alive. */
  public static void runAfterDelay(long delayUs, Runnable task) {
    CompletableFuture.delayedExecutor(delayUs, TimeUnit.MICROSECONDS, Runnable::run).execute(task);
  }
}
