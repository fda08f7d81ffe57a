package dev.tiller.historychecker;

import static dev.tiller.historychecker.Context.chooseItem;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tiller.client.ErrorCode;
import dev.tiller.client.TillerException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;

/**
 * Loads one queue through the SQS API, and repeats requests on random brokers, as an SDK behind a
 * load balancer does. Each group's successful deletions must be its messages, once and in order.
 */
final class SqsLoad {
  static final int SENDER_COUNT = 2;
  private static final int GROUPS_PER_SENDER = 40;

  private final Context context;
  private final String queue;
  private final String queueUrl;
  private final Map<String, Integer> sentCounts = new ConcurrentHashMap<>();

  /** The bodies of each group's deleted messages, in the order of their receives. */
  private final Map<String, Map<Long, String>> deletedBodies = new ConcurrentHashMap<>();

  SqsLoad(Context context, String queue) {
    this.context = context;
    this.queue = queue;
    queueUrl = "http://localhost/000000000000/" + queue;
  }

  void sendBatch(Random random, int senderIndex) {
    context.sleepScaledMs(random.nextInt(400));
    boolean fifo = queue.endsWith(".fifo");
    List<Map<String, Object>> entries = new ArrayList<>();
    for (int remaining = 1 + random.nextInt(10); remaining > 0; remaining--) {
      String group = senderIndex + "-" + random.nextInt(1 + random.nextInt(GROUPS_PER_SENDER));
      String body = createBody(group, sentCounts.merge(group, 1, Integer::sum));
      Map<String, Object> entry =
          new HashMap<>(
              Map.of("Id", "e" + remaining, "MessageGroupId", group, "MessageBody", body));
      if (fifo) {
        entry.put("MessageDeduplicationId", context.allocateUid());
      }
      entries.add(entry);
    }
    // In a FIFO queue, the deduplication IDs alone must suffice.
    String invocationId = fifo ? "" : UUID.randomUUID().toString();
    List<String> firstIds = List.of();
    for (int remaining = random.nextInt(5) == 0 ? 2 : 1; remaining > 0; remaining--) {
      JsonNode reply = repeatAction(random, "SendMessageBatch", invocationId, entries);
      List<String> ids = reply.path("Successful").findValuesAsText("MessageId");
      if (ids.size() != entries.size() || (!firstIds.isEmpty() && !ids.equals(firstIds))) {
        recordAnomaly("send_reply", firstIds + " " + reply);
      }
      firstIds = ids;
    }
  }

  void consumeMessages(Random random) {
    if (sentCounts.isEmpty()) { // The SQS API needs feature level 4.
      Context.sleepMs(200);
      return;
    }
    JsonNode reply;
    try {
      reply =
          chooseEndpoint(random)
              .callSqs(
                  "ReceiveMessage",
                  "",
                  Map.of(
                      "QueueUrl", queueUrl,
                      "MaxNumberOfMessages", 10,
                      "VisibilityTimeout", 1,
                      "WaitTimeSeconds", 1));
    } catch (TillerException unavailable) {
      Context.sleepMs(200);
      return;
    }
    long receiveId = context.allocateId();
    Map<String, String> bodies = new HashMap<>();
    List<Map<String, Object>> entries = new ArrayList<>();
    for (JsonNode message : reply.path("Messages")) {
      String id = "e" + entries.size();
      bodies.put(id, message.get("Body").asText());
      entries.add(Map.of("Id", id, "ReceiptHandle", message.get("ReceiptHandle").asText()));
    }
    if (entries.isEmpty()) {
      return;
    }
    if (context.generating && random.nextInt(50) == 0) {
      Context.sleepMs(900 + random.nextInt(600)); // The deletions race with the expiry.
    }
    JsonNode results = repeatAction(random, "DeleteMessageBatch", "", entries);
    for (String id : results.path("Successful").findValuesAsText("Id")) {
      String body = String.valueOf(bodies.get(id));
      deletedBodies
          .computeIfAbsent(body.split(":", 2)[0], group -> new ConcurrentSkipListMap<>())
          .merge(receiveId, body, String::concat);
    }
  }

  /** Returns the first reply that is not a retryable error, or an empty one after 300 s. */
  private JsonNode repeatAction(
      Random random, String action, String invocationId, List<Map<String, Object>> entries) {
    AtomicReference<JsonNode> reply = new AtomicReference<>(History.JSON.createObjectNode());
    Context.waitUntil(
        300_000,
        () -> {
          JsonNode attempt =
              chooseEndpoint(random)
                  .callSqs(action, invocationId, Map.of("QueueUrl", queueUrl, "Entries", entries));
          if (attempt.findValuesAsText("SenderFault").contains("false")) {
            throw new TillerException(ErrorCode.OUTCOME_UNKNOWN, attempt.toString());
          }
          reply.set(attempt);
          return true;
        });
    return requireNonNull(reply.get());
  }

  /** A short timeout leaves an attempt running beside its repetition. */
  private HttpEndpoint chooseEndpoint(Random random) {
    return context.getHttpEndpoint(
        chooseItem(random, context.cluster.getBrokerIds()), Duration.ofSeconds(2));
  }

  void recordFinalStates() {
    sentCounts.forEach(
        (group, sentCount) -> {
          List<String> actual = List.copyOf(deletedBodies.getOrDefault(group, Map.of()).values());
          if (!actual.equals(
              IntStream.rangeClosed(1, sentCount)
                  .mapToObj(number -> createBody(group, number))
                  .toList())) {
            recordAnomaly(
                "deletions",
                sentCount
                    + " sent; "
                    + actual.stream().map(body -> body.split(";", 2)[0]).toList());
          }
        });
    context
        .history
        .startEvent("client_total")
        .put("client", queue)
        .put("count", sentCounts.values().stream().mapToLong(count -> count).sum())
        .recordOutcome(null);
  }

  private static String createBody(String group, int number) {
    return (group + ":" + number + ";").repeat(150);
  }

  private void recordAnomaly(String kind, String detail) {
    context
        .history
        .startEvent("bulk_anomaly")
        .put("client", queue)
        .put("kind", kind)
        .put("detail", detail)
        .recordOutcome(null);
  }
}
