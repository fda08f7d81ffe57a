package dev.tiller.cli.conformance;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.tiller.client.IdempotentReceipt;
import dev.tiller.client.Message;
import dev.tiller.client.NamedProducer;
import dev.tiller.client.Producer;
import dev.tiller.client.ReceivedMessage;
import dev.tiller.client.TillerClient;
import dev.tiller.client.TillerException;
import dev.tiller.client.TraceContextInterceptor;
import dev.tiller.client.Transaction;
import dev.tiller.client.admin.TopicAdmin;
import dev.tiller.client.internal.ClientContext;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Executes the commands that {@link ClientProcess} describes with the Java client. */
final class JavaDriver {
  private static final Set<String> DEFERRED_IDS = ConcurrentHashMap.newKeySet();

  private final List<CompletableFuture<String>> outcomes = new ArrayList<>();
  private TillerClient client;
  private Producer producer;

  public static void main(String[] arguments) throws IOException {
    PrintStream replies = System.out;
    System.setOut(System.err);
    JavaDriver driver = new JavaDriver();
    ObjectMapper mapper = new ObjectMapper();
    BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    for (String line = input.readLine(); line != null; line = input.readLine()) {
      JsonNode command = mapper.readTree(line);
      List<?> result;
      try {
        result = driver.executeCommand(command.get(0).asText(), command.get(1));
      } catch (TillerException exception) {
        result = List.of(exception.getCode());
      }
      replies.println(mapper.writeValueAsString(result));
    }
  }

  private List<?> executeCommand(String name, JsonNode arguments) throws IOException {
    switch (name) {
      case "connect" -> {
        client =
            TillerClient.builder(arguments.get("bootstrap").asText())
                .sendTimeout(Duration.ofMillis(arguments.get("send_timeout_ms").asLong()))
                .interceptor(new TraceContextInterceptor())
                .build();
        producer = client.openProducer();
        outcomes.clear();
      }
      case "open" -> {
        NamedProducer named =
            client.openProducer(
                arguments.get("name").asText(), arguments.get("previous_epoch").asLong());
        producer = named;
        return List.of(named.getEpoch(), named.getInitialSequence());
      }
      case "send" -> {
        for (JsonNode message : arguments.get("messages")) {
          sendMessage(parseMessage(message));
        }
      }
      case "send_idempotent" -> {
        IdempotentReceipt receipt =
            ClientContext.awaitResult(
                client.sendIdempotent(
                    parseMessage(arguments.get("message")),
                    arguments.get("idempotency_key").asText()));
        return List.of(receipt.messageId(), receipt.duplicate());
      }
      case "subscribe" -> {
        TopicAdmin topics = client.getAdminClient().getTopicAdmin();
        Map<String, String> filter = new HashMap<>();
        arguments
            .get("header_equals")
            .properties()
            .forEach(header -> filter.put(header.getKey(), header.getValue().asText()));
        topics.putTopic(arguments.get("topic").asText()).join();
        topics
            .putSubscription(
                arguments.get("topic").asText(), arguments.get("queue").asText(), filter)
            .join();
      }
      case "unsubscribe" ->
          client
              .getAdminClient()
              .getTopicAdmin()
              .deleteSubscription(arguments.get("topic").asText(), arguments.get("queue").asText())
              .join();
      case "flush" -> {
        producer.flush().join();
        List<String> codes = outcomes.stream().map(CompletableFuture::join).toList();
        outcomes.clear();
        return codes;
      }
      case "work" -> {
        String outputQueue = arguments.get("output_queue").asText();
        client
            .newWorker(arguments.get("queue").asText())
            .concurrency(8)
            .start((message, transaction) -> handleMessage(message, transaction, outputQueue));
      }
      case "close" -> client.close(Duration.ofMillis(arguments.get("timeout_ms").asLong()));
      default -> throw new IllegalArgumentException("unknown command " + name);
    }
    return List.of();
  }

  private static Message parseMessage(JsonNode fields) throws IOException {
    Message message =
        createMessage(
            fields.get("queue").asText(),
            fields.get("key").textValue(),
            fields.get("body").binaryValue());
    for (Map.Entry<String, JsonNode> header : fields.get("headers").properties()) {
      message = message.withHeader(header.getKey(), header.getValue().asText());
    }
    return message;
  }

  private void sendMessage(Message message) {
    outcomes.add(
        producer
            .send(message)
            .handle(
                (receipt, failure) ->
                    failure == null ? "SAVED" : ((TillerException) failure).getCode().name()));
  }

  private static void forwardTimer(
      ReceivedMessage message, Transaction transaction, String outputQueue) {
    if (DEFERRED_IDS.add(message.messageId())) {
      transaction.defer(Duration.ofMillis(10));
    }
    boolean recent = message.storedAt().isAfter(Instant.parse("2025-01-01T00:00:00Z"));
    String summary = message.timerName() + " " + message.attempt() + " " + recent;
    transaction.send(
        createMessage(outputQueue, "timer", message.body()).withHeader("summary", summary));
    transaction.send(
        createMessage(outputQueue, "expiring", new byte[0]).withTtl(Duration.ofNanos(100_000)));
  }

  private void handleMessage(ReceivedMessage message, Transaction transaction, String outputQueue)
      throws InterruptedException {
    if (message.timerName() != null) {
      forwardTimer(message, transaction, outputQueue);
      return;
    }
    Map<String, String> headers = message.headers();
    if (headers.containsKey("timers")) {
      transaction.setTimer("cancelled", Duration.ZERO, new byte[0]);
      transaction.setTimer("kept", Duration.ofMillis(50), message.body());
      transaction.cancelTimer("cancelled");
    }
    byte[] state = transaction.getState();
    String count =
        String.valueOf(state == null ? 1 : Integer.parseInt(new String(state, UTF_8)) + 1);
    if (message.key() != null) {
      transaction.setState(count.getBytes(UTF_8));
    }
    if (headers.containsKey("delete_state")) {
      transaction.deleteState();
    }
    transaction.send(
        createMessage(
                headers.getOrDefault("output_queue", outputQueue), message.key(), message.body())
            .withHeader("count", count)
            .withHeader("attempt", String.valueOf(message.attempt())));
    if (message.attempt() == 1) {
      Thread.sleep(Long.parseLong(headers.getOrDefault("sleep_ms", "0")));
      String auditKey = headers.get("send_idempotent");
      if (auditKey != null) {
        client
            .sendIdempotent(createMessage(outputQueue, auditKey, message.body()), auditKey)
            .join();
      }
      if (headers.containsKey("throw")) {
        throw new IllegalStateException(headers.get("throw"));
      }
      if (headers.containsKey("nack")) {
        transaction.nack(Duration.ZERO);
      }
      if (headers.containsKey("dead_letter")) {
        transaction.deadLetter(headers.get("dead_letter"));
      }
      if (headers.containsKey("park")) {
        transaction.park(headers.get("park"));
      }
    }
  }

  private static Message createMessage(String destination, String key, byte[] body) {
    return destination.startsWith("#")
        ? Message.toTopic(destination.substring(1), key, body)
        : Message.of(destination, key, body);
  }
}
