package dev.tiller.historychecker;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tiller.client.TimerChange;
import dev.tiller.client.Transaction;
import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Sets the timer {@code name} to {@code message}, or cancels it if that is null. */
record TimerOperation(String name, @Nullable TestMessage message) {
  TimerChange toChange() {
    return message == null
        ? TimerChange.cancel(name)
        : TimerChange.set(
            name, Duration.ofMillis(message.delayMs()), message.getBody().getBytes(UTF_8));
  }

  void applyTo(Transaction transaction) {
    if (message == null) {
      transaction.cancelTimer(name);
    } else {
      transaction.setTimer(
          name, Duration.ofMillis(message.delayMs()), message.getBody().getBytes(UTF_8));
    }
  }

  Map<String, Object> toFields() {
    return message == null
        ? Map.of("name", name)
        : Map.of("name", name, "message", message.toFields());
  }
}
