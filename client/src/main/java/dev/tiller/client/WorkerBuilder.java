package dev.tiller.client;

import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Configures and starts a {@link Worker}. It is not thread-safe. A value out of range throws {@link
 * IllegalArgumentException}.
 */
public interface WorkerBuilder {
  /** Sets how many handlers may run at once, each for a different key. The default is 1. */
  WorkerBuilder concurrency(int concurrency);

  /** Sets the lease duration, from 100 ms to 12 hours. The default is each queue's setting. */
  WorkerBuilder leaseDuration(Duration leaseDuration);

  /** Sets whether leases are renewed until their messages are committed. The default is true. */
  WorkerBuilder autoRenew(boolean autoRenew);

  /**
   * Sets how many messages of one key may be leased, and committed, together. The default is 256.
   * Below this limit the length follows the handler's speed: slow handlers get single messages.
   * Within such a run, a handler sees the state that its predecessor staged but has not yet
   * committed. With a limit of 1 it sees only committed state.
   */
  WorkerBuilder maxRunLength(int maxRunLength);

  /**
   * Sets how many commits may await their reply before they occupy handler slots. The default is
   * 4,096. A destination that is down then stalls only the keys that wrote to it.
   */
  WorkerBuilder maxPendingCommits(int maxPendingCommits);

  /**
   * Sets where handlers run. By default a {@link Handler} runs on the client's thread pool, and an
   * {@link AsyncHandler} on the client's callback thread. The client calls {@code execute} on a
   * thread of its pool, so it may block or run the handler. A message that it refuses, or does not
   * start within a lease duration or, if longer, twice the delay of the last task that it started,
   * is returned without counting an attempt.
   */
  WorkerBuilder executor(Executor executor);

  /** Sets a listener for the outcome of every commit. */
  WorkerBuilder onCommit(CommitListener listener);

  /**
   * Sets a listener for what handlers throw and for failed subscriptions and commits, which arrive
   * as {@link TillerException}s. It runs on the callback thread. The default logs a warning. The
   * worker continues after every error.
   */
  WorkerBuilder onError(Consumer<Throwable> listener);

  /** Replaces the listener of {@link #onError} by one that also receives the message concerned. */
  WorkerBuilder onFailure(FailureListener listener);

  /** Starts a worker with a handler that may block, and returns at once. */
  Worker start(Handler handler);

  /** Starts a worker with a handler that never blocks, and returns at once. */
  Worker startAsync(AsyncHandler handler);
}
