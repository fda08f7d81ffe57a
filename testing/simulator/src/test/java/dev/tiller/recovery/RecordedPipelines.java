package dev.tiller.recovery;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import dev.tiller.client.IdempotentReceipt;
import dev.tiller.client.Message;
import dev.tiller.client.ReceivedMessage;
import dev.tiller.client.TillerClient;
import dev.tiller.client.Transaction;
import dev.tiller.simulator.runtime.SimulatedThread;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Producers and workers, and what they were told. Each message has its own key, whose state lists
 * the fencing tokens of its commits.
 */
final class RecordedPipelines {
  static final String TOPIC = "events";
  static final List<String> SUBSCRIBERS = List.of("customs", "tracking");

  /** It has no worker before the recovery, so its messages keep their holds. */
  static final String BACKLOG = "archive";

  /** It exchanges no message with another queue. */
  static final String UNLINKED = "unlinked";

  /** It may be deleted, so that its shards merge. */
  static final String TEMPORARY = "import";

  /** The queues, upstream ones first. */
  static final List<String> QUEUES =
      List.of(
          "orders",
          "invoices",
          "payments",
          "arrivals",
          TEMPORARY,
          BACKLOG,
          "customs",
          "tracking",
          UNLINKED);

  /** A commit with one output is prepared, and one with several has holds. */
  private static final Map<String, List<String>> OUTPUTS =
      Map.of(
          "orders",
          List.of("invoices"),
          "invoices",
          List.of("payments"),
          "arrivals",
          List.of(BACKLOG, TOPIC),
          TEMPORARY,
          List.of(BACKLOG, "customs"));

  private static final List<String> INPUTS =
      List.of("orders", "arrivals", TOPIC, TEMPORARY, UNLINKED);
  private static final byte[] BODY = new byte[400];

  /** By queue or topic: the keys that were sent to it. */
  private final SetMultimap<String, String> sentKeys = LinkedHashMultimap.create();

  /** By {@code QUEUE/KEY}: the fencing tokens of the confirmed commits. */
  private final SetMultimap<String, String> confirmedTokens = LinkedHashMultimap.create();

  /** {@code QUEUE/KEY} of each message that a confirmed send or commit has stored. */
  private final Set<String> confirmedMessages = new HashSet<>();

  /** Returns the queues and topics that get messages from {@code queue}, or from a topic. */
  static List<String> listDestinations(String name) {
    return name.equals(TOPIC)
        ? SUBSCRIBERS
        : OUTPUTS.getOrDefault(name, List.of()).stream()
            .flatMap(output -> output.equals(TOPIC) ? SUBSCRIBERS.stream() : Stream.of(output))
            .toList();
  }

  static List<String> parseTokens(byte[] state) {
    return state == null ? List.of() : List.of(new String(state, UTF_8).split(" "));
  }

  /** Sends one message to each input, and repeats that until the client's process is killed. */
  void startProducer(TillerClient client, SimulatedThread thread, int intervalMs) {
    for (String input : INPUTS) {
      String key = input + sentKeys.get(input).size();
      sentKeys.put(input, key);
      sendMessage(client, input, key);
    }
    thread.schedule(intervalMs, () -> startProducer(client, thread, intervalMs));
  }

  /** Repeats every send, as a producer does that cannot tell which were lost. */
  List<Supplier<CompletableFuture<IdempotentReceipt>>> listRepeatedSends(TillerClient client) {
    return sentKeys.entries().stream()
        .filter(send -> !send.getKey().equals(TEMPORARY))
        .<Supplier<CompletableFuture<IdempotentReceipt>>>map(
            send ->
                () -> client.sendIdempotent(createMessage(send.getKey(), send.getValue()), "id"))
        .toList();
  }

  void startWorker(TillerClient client, String queue) {
    client.newWorker(queue).concurrency(8).onError(error -> {}).start(this::handleMessage);
  }

  /** Returns the keys that can have reached {@code queue}. */
  Set<String> listKeys(String queue) {
    Set<String> keys = new LinkedHashSet<>(sentKeys.get(queue));
    if (SUBSCRIBERS.contains(queue)) {
      keys.addAll(sentKeys.get(TOPIC));
    }
    listSources(queue).forEach(source -> keys.addAll(listKeys(source)));
    return keys;
  }

  static List<String> listSources(String queue) {
    return QUEUES.stream().filter(source -> listDestinations(source).contains(queue)).toList();
  }

  Set<String> getConfirmedTokens(String queue, String key) {
    return confirmedTokens.get(queue + "/" + key);
  }

  boolean isConfirmed(String queue, String key) {
    return confirmedMessages.contains(queue + "/" + key);
  }

  private void sendMessage(TillerClient client, String input, String key) {
    client
        .sendIdempotent(createMessage(input, key), "id")
        .thenRun(() -> confirmMessages(input.equals(TOPIC) ? SUBSCRIBERS : List.of(input), key));
  }

  private void handleMessage(ReceivedMessage message, Transaction transaction) {
    String token = Long.toString(message.fencingToken());
    List<String> tokens = new ArrayList<>(parseTokens(transaction.getState()));
    tokens.add(token);
    transaction.setState(String.join(" ", tokens).getBytes(UTF_8));
    for (String output : OUTPUTS.getOrDefault(message.queue(), List.of())) {
      transaction.send(createMessage(output, message.key()));
    }
    transaction.onCommit(
        (unused, failure) -> {
          if (failure == null) {
            confirmedTokens.put(message.queue() + "/" + message.key(), token);
            confirmMessages(listDestinations(message.queue()), message.key());
          }
        });
  }

  private void confirmMessages(List<String> queues, String key) {
    queues.forEach(queue -> confirmedMessages.add(queue + "/" + key));
  }

  private static Message createMessage(String name, String key) {
    return name.equals(TOPIC) ? Message.toTopic(name, key, BODY) : Message.of(name, key, BODY);
  }
}
