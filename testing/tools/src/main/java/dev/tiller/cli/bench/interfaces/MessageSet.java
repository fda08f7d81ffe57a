package dev.tiller.cli.bench.interfaces;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tiller.client.Message;
import dev.tiller.client.admin.QueueStats;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.UUID;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;

/**
 * The messages of one trial. Each body is text that starts with its index, which makes deliveries
 * verifiable. Thread-safe.
 */
final class MessageSet {
  private static final int KEY_COUNT = 10_000;
  static final int INDEX_LENGTH = 8;

  private final String queue = "interfaces-" + UUID.randomUUID();
  private final byte[] template;
  private final AtomicIntegerArray deliveryCounts;
  private final CountDownLatch remainingCommits;

  private final boolean sequential;

  MessageSet(int messageCount, int bodyBytes, boolean sequential) {
    this.sequential = sequential;
    template = new byte[bodyBytes];
    for (int offset = 0; offset < bodyBytes; offset++) {
      template[offset] = (byte) ThreadLocalRandom.current().nextInt('a', 'z' + 1);
    }
    deliveryCounts = new AtomicIntegerArray(messageCount);
    remainingCommits = new CountDownLatch(messageCount);
  }

  String getQueue() {
    return queue;
  }

  int getMessageCount() {
    return deliveryCounts.length();
  }

  /** Returns whether each message must be answered before the next one starts. */
  boolean isSequential() {
    return sequential;
  }

  int getBodyBytes() {
    return template.length;
  }

  CountDownLatch getRemainingCommits() {
    return remainingCommits;
  }

  Message createMessage(int index) {
    byte[] body = template.clone();
    System.arraycopy(HexFormat.of().toHexDigits(index).getBytes(UTF_8), 0, body, 0, INDEX_LENGTH);
    return Message.of(queue, "key-" + index % KEY_COUNT, body);
  }

  String formatJson(int index) {
    Message message = createMessage(index);
    return "{\"queue\":\""
        + queue
        + "\",\"key\":\""
        + message.key()
        + "\",\"body\":\""
        + new String(message.body(), UTF_8)
        + "\"}";
  }

  /** Counts a delivery, unless its body differs from what was sent. */
  void recordDelivery(byte[] body) {
    if (Arrays.equals(body, INDEX_LENGTH, body.length, template, INDEX_LENGTH, template.length)) {
      deliveryCounts.incrementAndGet(
          HexFormat.fromHexDigits(new String(body, 0, INDEX_LENGTH, UTF_8)));
    }
  }

  /** Throws unless every message was delivered intact, and stored and committed once. */
  void verifyOutcome(QueueStats stats) {
    int count = getMessageCount();
    long missingCount =
        IntStream.range(0, count).filter(index -> deliveryCounts.get(index) == 0).count();
    if (missingCount > 0 || stats.storedTotal() != count || stats.committedTotal() != count) {
      throw new IllegalStateException(
          "%d of %d messages were not delivered intact; %s".formatted(missingCount, count, stats));
    }
  }
}
