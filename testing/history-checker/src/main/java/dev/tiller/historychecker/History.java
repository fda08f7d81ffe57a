package dev.tiller.historychecker;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.tiller.client.TillerException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Writes one JSON line per operation. Times are microseconds on one monotonic clock. */
final class History {
  static final ObjectMapper JSON = new ObjectMapper();
  private final long originNanos = System.nanoTime();
  private final Writer writer;

  History(Path file) throws IOException {
    writer = Files.newBufferedWriter(file);
  }

  long getMicros() {
    return (System.nanoTime() - originNanos) / 1000;
  }

  Event startEvent(String type) {
    return new Event().put("type", type).put("start", getMicros());
  }

  synchronized void flush() throws IOException {
    writer.flush();
  }

  static boolean isSuccess(String result) {
    return result.equals("OK") || result.equals("DUPLICATE");
  }

  static boolean isRetryable(String result) {
    return result.equals("OUTCOME_UNKNOWN")
        || result.equals("UNAVAILABLE")
        || result.equals("OVERLOADED");
  }

  /** An operation that has been invoked. It is written when it finishes. */
  final class Event {
    private final Map<String, @Nullable Object> fields = new LinkedHashMap<>();

    Event put(String name, @Nullable Object value) {
      fields.put(name, value);
      return this;
    }

    Event putAll(Map<String, ? extends @Nullable Object> values) {
      fields.putAll(values);
      return this;
    }

    Event setDuplicate(boolean duplicate) {
      return put("result", duplicate ? "DUPLICATE" : "OK");
    }

    /** Runs {@code operation}, writes the event and returns its result code. */
    String recordCall(Consumer<Event> operation) {
      try {
        operation.accept(this);
      } catch (TillerException | CompletionException failure) {
        return recordOutcome(failure);
      }
      return recordOutcome(null);
    }

    /** Writes the event and returns its result code. A null {@code failure} means success. */
    String recordOutcome(@Nullable Throwable failure) {
      fields.putIfAbsent("end", getMicros());
      Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
      if (cause instanceof TillerException exception) {
        put("result", exception.getCode().name()).put("detail", exception.getDetail());
      } else if (cause != null) {
        put("result", "UNEXPECTED_EXCEPTION").put("detail", cause.toString());
      }
      fields.putIfAbsent("result", "OK");
      try {
        String line = JSON.writeValueAsString(fields) + "\n";
        synchronized (History.this) {
          writer.write(line);
        }
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      }
      return String.valueOf(fields.get("result"));
    }
  }
}
