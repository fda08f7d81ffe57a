package dev.tiller.client.proxy.spi;

import dev.tiller.client.Transaction;

/** A worker's transaction, for a framework that may call a handler again after it has failed. */
public interface RevertibleTransaction extends Transaction {
  /**
   * Returns an action that discards the state changes, outputs, timers and commit listener that are
   * staged after this call. A decision such as {@link #nack} stays, since it commits nothing.
   */
  Runnable createSavepoint();

  /**
   * Returns an action that also discards a later decision, for a call that is about to be retried.
   */
  Runnable createRetrySavepoint();
}
