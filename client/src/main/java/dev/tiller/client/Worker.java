package dev.tiller.client;

import java.util.concurrent.CompletableFuture;

/**
 * A running consumer of one or more queues. Closing it stops deliveries, returns messages whose
 * handlers have not started, and keeps renewing and committing the others until the timeout.
 */
public interface Worker extends GracefulCloseable {
  /** Returns the current status, without contacting a broker. */
  WorkerStatus getStatus();

  /**
   * Stops deliveries, and returns messages whose handlers have not started without counting an
   * attempt. Running handlers finish and commit.
   *
   * @return a future that completes once the worker holds no message, or is resumed or closed
   */
  CompletableFuture<Void> pause();

  /** Starts deliveries again. It has no effect unless the worker is paused. */
  void resume();
}
