package dev.tiller.client;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Sends messages. It batches, pipelines and retries, and the brokers store each message once.
 * Messages with one key are stored in the order of the calls. It is thread-safe and cheap: it has
 * no thread or connection of its own.
 */
public interface Producer extends GracefulCloseable {
  /** Sends a message with no headers and no delay. See {@link #send(Message)}. */
  default CompletableFuture<SendReceipt> send(String queue, @Nullable String key, byte[] body) {
    return send(Message.of(queue, key, body));
  }

  /**
   * Sends a message. While the client's send buffer is full, the call blocks for up to {@link
   * ClientBuilder#maxSendBlockTime} and then fails with {@link ErrorCode#OVERLOADED}.
   *
   * @return a future that completes when the message is saved. After {@link
   *     ErrorCode#OUTCOME_UNKNOWN}, the message is stored at most once, and never after a later
   *     message of its key from this producer. After any other failure it is never stored.
   */
  CompletableFuture<SendReceipt> send(Message message);

  /** Returns a future that completes when every earlier send has succeeded or failed. */
  CompletableFuture<Void> flush();
}
