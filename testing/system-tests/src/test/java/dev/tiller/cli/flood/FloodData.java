package dev.tiller.cli.flood;

import dev.tiller.client.Delivery;
import dev.tiller.client.LowLevelClient;
import dev.tiller.client.Message;
import dev.tiller.client.Producer;
import dev.tiller.client.ReceiveOptions;
import dev.tiller.client.StateChange;
import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.protocol.Limits;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Fills the queues that the flood reads. Zero bytes are the largest in JSON. */
final class FloodData {
  static final String LARGE_BODIES = "large-bodies";
  static final String LARGE_STATES = "large-states";
  static final String LARGE_KEYS = "large-keys";
  static final String MANY_HEADERS = "many-headers";
  static final List<String> FILLED_QUEUES =
      List.of(LARGE_BODIES, LARGE_STATES, LARGE_KEYS, MANY_HEADERS);

  /** Receives sends and outputs, and is purged. */
  static final String SINK = "sink";

  static final Map<String, String> HEADERS =
      IntStream.range(0, Limits.MAX_HEADER_COUNT)
          .boxed()
          .collect(Collectors.toMap(String::valueOf, index -> "v"));

  private static final String LEASED = "leased";
  private static final int STATE_COUNT = 10;
  private static final ReceiveOptions LONG_LEASE =
      ReceiveOptions.DEFAULT
          .withWaitTime(Duration.ofMinutes(1))
          .withLeaseDuration(Duration.ofHours(1));

  private final LowLevelClient operations;
  private final Producer producer;
  private int leaseCount;

  FloodData(TillerClient client) {
    operations = client.getLowLevelClient();
    producer = client.openProducer();
    QueueOptions options = QueueOptions.DEFAULT.withMaxAttempts(0);
    for (String queue :
        List.of(LARGE_BODIES, LARGE_STATES, LARGE_KEYS, MANY_HEADERS, SINK, LEASED)) {
      client.getAdminClient().putQueue(queue, options).join();
    }
    IntFunction<Message> stateMessages =
        index -> Message.of(LARGE_STATES, "k" + index % STATE_COUNT, new byte[1]);
    sendMessages(STATE_COUNT, stateMessages);
    for (int count = 0; count < STATE_COUNT; count++) {
      StateChange state = StateChange.set(new byte[Limits.MAX_STATE_BYTES]);
      operations.commit(receiveMessage(LARGE_STATES).lease(), state, List.of()).join();
    }
    sendMessages(10_000, stateMessages);
    byte[] body = new byte[Limits.MAX_BODY_BYTES];
    sendMessages(64, index -> Message.of(LARGE_BODIES, "k" + index, body));
    sendMessages(5000, index -> Message.of(LARGE_KEYS, formatLargestKey(index), new byte[1]));
    sendMessages(
        5000,
        index -> Message.of(MANY_HEADERS, "k" + index % 500, new byte[1]).withHeaders(HEADERS));
  }

  static String formatLargestKey(int index) {
    return "k".repeat(Limits.MAX_KEY_BYTES - 8) + "%08d".formatted(index);
  }

  /** Returns a lease that outlasts the flood. */
  String createLease() {
    return createLease(LEASED, formatLargestKey(leaseCount++));
  }

  String createLease(String queue, String key) {
    producer.send(queue, key, new byte[1]).join();
    return receiveMessage(queue).lease();
  }

  private Delivery receiveMessage(String queue) {
    return operations.receive(queue, LONG_LEASE).join().get(0);
  }

  private void sendMessages(int count, IntFunction<Message> factory) {
    IntStream.range(0, count)
        .mapToObj(index -> producer.send(factory.apply(index)))
        .toList()
        .forEach(CompletableFuture::join);
  }
}
