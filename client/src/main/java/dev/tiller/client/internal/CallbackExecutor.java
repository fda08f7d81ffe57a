package dev.tiller.client.internal;

import java.util.concurrent.Executor;

/** Runs the application's callbacks one at a time, in order. Only the loop submits them. */
@FunctionalInterface
public interface CallbackExecutor extends Executor {
  /** Returns whether the caller is a thread other than the loop's that runs the callbacks. */
  default boolean isCallbackThread() {
    return false;
  }
}
