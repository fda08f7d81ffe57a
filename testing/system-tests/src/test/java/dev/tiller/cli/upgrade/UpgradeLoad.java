package dev.tiller.cli.upgrade;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tiller.client.Producer;
import dev.tiller.client.ReceivedMessage;
import dev.tiller.client.TillerClient;
import dev.tiller.client.Transaction;
import dev.tiller.client.Worker;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A two-stage pipeline that runs on the previous release's client library. Each key's messages are
 * numbered, and its state in each queue is the last number. It exits with status 1 at any error, or
 * at a lost, repeated or reordered effect.
 *
 * <p>Arguments: the bootstrap addresses, and a file whose creation ends the sends.
 */
public final class UpgradeLoad {
  static final List<String> QUEUES = List.of("input", "output");

  private static final int KEY_COUNT = 64;
  private static final int ROUND_INTERVAL_MS = 50;

  /** Half of the keys have bodies that are large enough for a prepared commit. */
  private static final int PADDING_BYTES = 3000;

  private static final AtomicLong LAST_EFFECT_NANOS = new AtomicLong();
  private static final AtomicLong MAX_STALL_NANOS = new AtomicLong();

  private UpgradeLoad() {}

  /** Runs the pipeline. */
  public static void main(String[] arguments) throws InterruptedException {
    try (TillerClient client = TillerClient.connect(arguments[0]);
        Producer producer = client.openProducer();
        Worker unused =
            client
                .newWorker(QUEUES)
                .concurrency(16)
                .onError(UpgradeLoad::exitWithError)
                .start(UpgradeLoad::applyMessage)) {
      int roundCount = 0;
      while (Files.notExists(Path.of(arguments[1]))) {
        sendRound(producer, ++roundCount);
        Thread.sleep(ROUND_INTERVAL_MS);
      }
      for (String queue : QUEUES) {
        for (int key = 0; key < KEY_COUNT; key++) {
          while (readState(client, queue, key) != roundCount) {
            Thread.sleep(ROUND_INTERVAL_MS);
          }
        }
      }
      System.out.printf(
          "Verified %d sends; the longest time without an output was %d ms%n",
          roundCount * KEY_COUNT, TimeUnit.NANOSECONDS.toMillis(MAX_STALL_NANOS.get()));
    } catch (RuntimeException error) {
      exitWithError(error);
    }
  }

  private static void sendRound(Producer producer, int number) {
    CompletableFuture.allOf(
            IntStream.range(0, KEY_COUNT)
                .mapToObj(
                    key ->
                        producer.send(
                            QUEUES.get(0),
                            Integer.toString(key),
                            (number + " ".repeat(key % 2 * PADDING_BYTES)).getBytes(UTF_8)))
                .toArray(CompletableFuture<?>[]::new))
        .join();
  }

  private static void applyMessage(ReceivedMessage message, Transaction transaction) {
    int number = parseNumber(message.body());
    int previousNumber = parseNumber(transaction.getState());
    if (number != previousNumber + 1) {
      exitWithError(
          new AssertionError(
              "key %s of %s received %d after %d"
                  .formatted(message.key(), message.queue(), number, previousNumber)));
    }
    transaction.setState(Integer.toString(number).getBytes(UTF_8));
    if (message.queue().equals(QUEUES.get(0))) {
      transaction.send(QUEUES.get(1), message.key(), message.body());
    } else {
      long nowNanos = System.nanoTime();
      long previousNanos = LAST_EFFECT_NANOS.getAndSet(nowNanos);
      MAX_STALL_NANOS.accumulateAndGet(
          previousNanos == 0 ? 0 : nowNanos - previousNanos, Math::max);
    }
  }

  private static int readState(TillerClient client, String queue, int key) {
    return parseNumber(
        client.getLowLevelClient().readState(queue, Integer.toString(key)).join().orElse(null));
  }

  private static int parseNumber(byte @Nullable [] text) {
    return text == null ? 0 : Integer.parseInt(new String(text, UTF_8).strip());
  }

  private static void exitWithError(Throwable error) {
    error.printStackTrace();
    Runtime.getRuntime().halt(1);
  }
}
