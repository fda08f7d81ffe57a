package dev.tiller.verifier.load;

import dev.tiller.client.ErrorCode;
import dev.tiller.client.TillerException;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Counts client errors by operation and code, and logs the first of each kind. Thread-safe. */
public final class ErrorLog {
  private static final Logger LOGGER = LoggerFactory.getLogger(ErrorLog.class);

  private final Map<String, Long> counts = new ConcurrentHashMap<>();

  /** Returns whether {@code failure} shows that its operation has not taken effect. */
  public static boolean isRefusal(Throwable failure) {
    return failure instanceof TillerException exception
        && exception.getCode() != ErrorCode.OUTCOME_UNKNOWN;
  }

  /** Returns whether a send's {@code failure} shows that its producer must be opened again. */
  public static boolean isSessionExpired(@Nullable Throwable failure) {
    return failure instanceof TillerException exception
        && exception.getCode() == ErrorCode.SESSION_EXPIRED;
  }

  /** Records {@code error}, unless it is null. */
  public void recordError(String operation, @Nullable Throwable error) {
    if (error == null) {
      return;
    }
    if (error instanceof TillerException failure) {
      if (counts.merge(operation + " " + failure.getCode(), 1L, Long::sum) == 1) {
        LOGGER.warn("{} failed: {}", operation, failure.getMessage());
      }
    } else if (counts.merge(operation + " " + error.getClass().getName(), 1L, Long::sum) == 1) {
      LOGGER.error("{} failed", operation, error);
    }
  }

  Map<String, Long> createSnapshot() {
    return new TreeMap<>(counts);
  }
}
