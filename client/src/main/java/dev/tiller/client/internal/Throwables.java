package dev.tiller.client.internal;

import java.util.Objects;
import org.slf4j.Logger;

/** Handles the exceptions of the application, whose methods may themselves throw. */
public final class Throwables {
  private Throwables() {}

  /** Logs a warning with the stack trace of {@code failure}, or without it if that throws. */
  public static void logSafely(Logger logger, String message, Throwable failure) {
    try {
      logger.warn(message, failure);
    } catch (Throwable formatFailure) {
      logger.warn("{}: {}", message, failure.getClass().getName());
    }
  }

  /** Returns {@code failure.toString()}, or the name of its class if that throws or is null. */
  public static String formatSafely(Throwable failure) {
    try {
      return Objects.requireNonNull(failure.toString());
    } catch (Throwable formatFailure) {
      return failure.getClass().getName();
    }
  }
}
