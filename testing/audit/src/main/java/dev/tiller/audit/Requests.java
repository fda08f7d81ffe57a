package dev.tiller.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tiller.client.CommitReceipt;
import dev.tiller.client.Delivery;
import dev.tiller.client.LowLevelClient;
import dev.tiller.client.Message;
import dev.tiller.client.ReceiveOptions;
import dev.tiller.client.SendReceipt;
import dev.tiller.client.TillerException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The queues of the load, and conversions between the client API and the history. */
final class Requests {
  static final String SOURCE = "source";
  static final String MIDDLE = "middle";
  static final String SINK = "sink";
  static final String PARKING = "parking";
  static final String FAILING = "failing";
  static final String DEAD = "dead";
  static final String UNKEYED = "unkeyed";
  static final String FAN_OUT = "fan-out";
  static final List<String> QUEUES =
      List.of(SOURCE, MIDDLE, SINK, PARKING, DEAD, FAILING, UNKEYED, FAN_OUT);
  static final int KEY_COUNT = 48;
  static final int MAX_ATTEMPTS = 2;

  /** A completed request. {@code value} is null after a failure. */
  record Reply<T>(@Nullable T value, String outcome) {}

  private Requests() {}

  /** Returns whether dead-lettering and redrive may reorder the messages of {@code key}. */
  static boolean isMovable(String key) {
    return key.startsWith(FAILING) || key.startsWith(DEAD);
  }

  /** Returns the key that a message had before any dead-lettering. */
  static String toSourceKey(String key) {
    return key.startsWith(DEAD) ? FAILING + key.substring(DEAD.length()) : key;
  }

  /** Returns whether {@code key} is in the queue whose messages have no ordering key. */
  static boolean isUnkeyed(String key) {
    return key.startsWith(UNKEYED);
  }

  /** Returns the history's name for a key. All unkeyed messages share one. */
  static String formatKey(String queue, @Nullable Object key) {
    return queue + "/" + (isUnkeyed(queue) ? null : key);
  }

  static Message createMessage(String key, String body) {
    int separator = key.indexOf('/');
    return Message.of(
            key.substring(0, separator),
            isUnkeyed(key) ? null : key.substring(separator + 1),
            Payloads.createBody(body))
        .withHeaders(Payloads.createHeaders(body));
  }

  static String chooseKey(Random random) {
    List<String> queues =
        List.of(SOURCE, SOURCE, SOURCE, MIDDLE, SINK, SINK, PARKING, FAILING, UNKEYED);
    return formatKey(queues.get(random.nextInt(queues.size())), random.nextInt(KEY_COUNT));
  }

  /** Receives a message that is known to be in {@code queue}. The cluster must be healthy. */
  static Delivery receiveMessage(LowLevelClient operations, String queue, Duration leaseDuration) {
    return operations
        .receive(queue, new ReceiveOptions(1, Duration.ofSeconds(10), leaseDuration, 1))
        .join()
        .get(0);
  }

  static String decodeState(byte @Nullable [] state) {
    return state == null ? History.NO_STATE : new String(state, UTF_8);
  }

  static String getOutcome(@Nullable Object value, @Nullable Throwable failure) {
    if (failure instanceof CompletionException) {
      return getOutcome(value, failure.getCause());
    }
    if (failure instanceof TillerException exception) {
      return exception.getCode().name();
    }
    if (failure != null) {
      throw new IllegalStateException("failure is not a TillerException", failure);
    }
    return isDuplicate(value) ? History.DUPLICATE : History.OK;
  }

  private static boolean isDuplicate(@Nullable Object value) {
    return (value instanceof CommitReceipt commit && commit.duplicate())
        || (value instanceof SendReceipt send && send.duplicate())
        || (value instanceof List<?> receipts && receipts.stream().allMatch(Requests::isDuplicate));
  }

  /** Waits for a reply, and throws if the client exceeds all of its documented timeouts. */
  static <T> Reply<T> awaitReply(CompletableFuture<T> request) {
    return request
        .handle((value, failure) -> new Reply<T>(value, getOutcome(value, failure)))
        .orTimeout(90, TimeUnit.SECONDS)
        .join();
  }

  static <T> T retryRequest(Supplier<CompletableFuture<T>> request) {
    AtomicReference<T> result = new AtomicReference<>();
    waitUntil(
        "a retried request succeeds",
        () -> {
          result.set(awaitReply(request.get()).value());
          return result.get() != null;
        });
    return Objects.requireNonNull(result.get());
  }

  /** Repeats a request until its outcome is not a transient error, and returns that outcome. */
  static <T> String awaitFinalOutcome(Supplier<CompletableFuture<T>> request) {
    String outcome;
    do {
      outcome = awaitReply(request.get()).outcome();
    } while (History.isTransient(outcome));
    return outcome;
  }

  /** Sleeps briefly, or rarely long enough for a checkpoint or a fault to occur. */
  static void sleepAcrossFaults(Random random) {
    sleepMs(random.nextInt(random.nextInt(20) == 0 ? 3000 : 20));
  }

  static void waitUntil(String description, BooleanSupplier condition) {
    long deadlineNs = System.nanoTime() + TimeUnit.MINUTES.toNanos(2);
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() > deadlineNs) {
        throw new IllegalStateException("timeout while waiting until " + description);
      }
      sleepMs(100);
    }
  }

  static void sleepMs(long durationMs) {
    try {
      Thread.sleep(durationMs);
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException(exception);
    }
  }
}
