package dev.tiller.historychecker;

import static dev.tiller.historychecker.Context.sleepMs;

import dev.tiller.client.IdempotentReceipt;
import java.util.Random;

/** Repeats idempotent sends through random endpoints: concurrently, late, and with another body. */
final class IdempotentSends {
  private final Context context;
  private final Producers producers;

  IdempotentSends(Context context, Producers producers) {
    this.context = context;
    this.producers = producers;
  }

  void sendRepeatedly(Random random) {
    context.sleepScaledMs(100);
    TestMessage message = producers.createMessage(random);
    long createdAtMs = System.currentTimeMillis();
    for (int index = 0; index < 3; index++) {
      int delayMs = index < 2 ? 0 : random.nextInt(10_000);
      Endpoint endpoint = context.chooseEndpoint(random);
      context.startTrackedTask(
          () -> {
            sleepMs(delayMs);
            String result = sendOnce(endpoint, message, message.uid(), createdAtMs, "normal");
            if (History.isSuccess(result) && delayMs % 4 == 1) {
              TestMessage other =
                  new TestMessage(context.allocateUid(), message.queue(), message.key());
              sendOnce(endpoint, other, message.uid(), createdAtMs, "conflict");
            }
          });
    }
  }

  private String sendOnce(
      Endpoint endpoint,
      TestMessage message,
      String idempotencyKey,
      long createdAtMs,
      String kind) {
    return context
        .history
        .startEvent("send")
        .putAll(message.toFields())
        .put("kind", kind)
        .put("via", endpoint.getName())
        .put("producer", "idempotent-" + message.uid())
        .put("sequence", 1)
        .put("idempotency_key", idempotencyKey)
        .recordCall(
            event -> {
              IdempotentReceipt receipt =
                  endpoint.sendIdempotent(message, idempotencyKey, createdAtMs);
              event.setDuplicate(receipt.duplicate()).put("message_id", receipt.messageId());
            });
  }
}
