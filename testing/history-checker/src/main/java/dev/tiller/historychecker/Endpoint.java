package dev.tiller.historychecker;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tiller.client.IdempotentReceipt;
import dev.tiller.client.ProducerSession;
import dev.tiller.client.ReceivedMessage;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Blocking operations of the low-level Java client or the HTTP API. Failures carry a Tiller error
 * code.
 */
interface Endpoint {
  record LeasedMessage(
      String lease,
      String queue,
      @Nullable String key,
      String body,
      Map<String, String> headers,
      String messageId,
      long token,
      int attempt,
      @Nullable String state,
      @Nullable String timerName) {

    static LeasedMessage of(ReceivedMessage message, String lease, byte @Nullable [] state) {
      return new LeasedMessage(
          lease,
          message.queue(),
          message.key(),
          new String(message.body(), UTF_8),
          message.headers(),
          message.messageId(),
          message.fencingToken(),
          message.attempt(),
          state == null ? null : new String(state, UTF_8),
          message.timerName());
    }

    String getUid() {
      return body.split("\\|", 2)[0];
    }
  }

  String getName();

  ProducerSession openProducer(String name);

  /** Returns the duplicate flag of each message. */
  List<Boolean> sendMessages(
      String name, long epoch, long firstSequence, List<TestMessage> messages);

  IdempotentReceipt sendIdempotent(TestMessage message, String idempotencyKey, long createdAtMs);

  List<LeasedMessage> receiveMessages(
      String queue, int maxCount, int maxCountPerKey, int leaseMs, int waitMs);

  /** A null {@code state} leaves the state unchanged. */
  record Commit(
      String lease,
      int messageCount,
      @Nullable String state,
      boolean chained,
      List<TestMessage> outputs,
      List<TimerOperation> timers) {
    Commit(String lease, @Nullable String state, List<TestMessage> outputs) {
      this(lease, 1, state, false, outputs, List.of());
    }
  }

  /** Returns the duplicate flag. */
  boolean commitLease(Commit commit);

  /** Submits the commits together, and returns the future duplicate flag of each. */
  List<CompletableFuture<Boolean>> commitLeases(List<Commit> commits);

  void nackLease(String lease, int delayMs);

  void releaseLease(String lease);

  void renewLease(String lease, int leaseMs);

  /** Returns the producer ID. */
  String openAnonymousSession(String queue);

  void closeAnonymousSession(String producerId);

  ProducerSession reopenProducer(String name, long previousEpoch);

  ProducerSession resetProducer(String name, long nextSequence);

  @Nullable String readState(String queue, String key);
}
