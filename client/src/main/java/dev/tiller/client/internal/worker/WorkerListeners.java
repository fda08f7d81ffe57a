package dev.tiller.client.internal.worker;

import dev.tiller.client.CommitListener;
import dev.tiller.client.TillerException;
import dev.tiller.client.Worker;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Calls the application's listeners, so that nothing they throw reaches the loop. */
final class WorkerListeners {
  private static final Logger LOGGER = LoggerFactory.getLogger(Worker.class);

  private final WorkerSettings settings;

  WorkerListeners(WorkerSettings settings) {
    this.settings = settings;
  }

  void reportOutcome(StagedTransaction transaction, @Nullable TillerException failure) {
    CommitListener transactionListener = transaction.getListener();
    if (transactionListener != null) {
      callListener(transactionListener, transaction, failure);
    }
    callListener(settings.commitListener(), transaction, failure);
  }

  void reportError(Throwable error) {
    try {
      settings.errorListener().accept(error);
    } catch (Throwable listenerError) {
      LOGGER.warn("Error listener failed", listenerError);
    }
  }

  private static void callListener(
      CommitListener listener, StagedTransaction transaction, @Nullable TillerException failure) {
    try {
      listener.onOutcome(transaction.getMessage(), failure);
    } catch (Throwable listenerError) {
      LOGGER.warn("Commit listener failed", listenerError);
    }
  }
}
