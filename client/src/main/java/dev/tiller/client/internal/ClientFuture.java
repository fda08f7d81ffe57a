package dev.tiller.client.internal;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * A future that the callback thread completes. Waiting for it there throws instead of deadlocking.
 */
final class ClientFuture<T> extends CompletableFuture<T> {
  private final CallbackExecutor callbacks;

  ClientFuture(CallbackExecutor callbacks) {
    this.callbacks = callbacks;
  }

  @Override
  public <U> CompletableFuture<U> newIncompleteFuture() {
    return new ClientFuture<>(callbacks);
  }

  @Override
  public T join() {
    checkMayWait();
    return super.join();
  }

  @Override
  public T get() throws InterruptedException, ExecutionException {
    checkMayWait();
    return super.get();
  }

  @Override
  public T get(long timeout, TimeUnit unit)
      throws InterruptedException, ExecutionException, TimeoutException {
    checkMayWait();
    return super.get(timeout, unit);
  }

  private void checkMayWait() {
    if (!isDone() && callbacks.isCallbackThread()) {
      throw new IllegalStateException(
          "a callback cannot wait for a future of its own client; use thenCompose or an executor");
    }
  }
}
