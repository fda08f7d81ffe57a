package dev.tiller.client;

/**
 * Processes messages and may block. It can run more than once for a message, but the effects staged
 * on the transaction apply exactly once.
 */
@FunctionalInterface
public interface Handler {
  /** Processes one message. Returning commits the transaction; throwing nacks the message. */
  void handle(ReceivedMessage message, Transaction transaction) throws Exception;
}
