package dev.tiller.client;

import java.util.concurrent.CompletionStage;

/** A {@link Handler} that does not block, and so needs no thread while it waits. */
@FunctionalInterface
public interface AsyncHandler {
  /**
   * Starts to process one message.
   *
   * @return a stage whose normal completion, on any thread, commits the transaction, and whose
   *     failure nacks the message
   */
  CompletionStage<?> handle(ReceivedMessage message, Transaction transaction) throws Exception;
}
