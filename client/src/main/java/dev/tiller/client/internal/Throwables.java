package dev.tiller.client.internal;

import java.util.Objects;

/** Handles the exceptions of the application, whose methods may themselves throw. */
public final class Throwables {
  private Throwables() {}

  /** Returns {@code failure.toString()}, or the name of its class if that throws or is null. */
  public static String formatSafely(Throwable failure) {
    try {
      return Objects.requireNonNull(failure.toString());
    } catch (Throwable formatFailure) {
      return failure.getClass().getName();
    }
  }
}
