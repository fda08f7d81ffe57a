package dev.tiller.client;

import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a commit does to one named timer of its key. A timer that is due becomes a message of that
 * key, with {@link ReceivedMessage#timerName}. It is never delivered once a commit has cancelled or
 * replaced it.
 */
public final class TimerChange {
  private final String name;
  private final Duration delay;
  private final byte @Nullable [] body;

  private TimerChange(String name, Duration delay, byte @Nullable [] body) {
    this.name = Objects.requireNonNull(name, "name");
    this.delay = Objects.requireNonNull(delay, "delay");
    this.body = body;
  }

  /** Sets or replaces a timer. The array is copied when the commit is called. */
  public static TimerChange set(String name, Duration delay, byte[] body) {
    return new TimerChange(name, delay, Objects.requireNonNull(body, "body"));
  }

  /** Cancels a timer, if the key has one of that name. */
  public static TimerChange cancel(String name) {
    return new TimerChange(name, Duration.ZERO, null);
  }

  /** Returns the name, which has the format of a queue's name. */
  public String name() {
    return name;
  }

  /** Returns the time from the commit until the timer is due. */
  public Duration delay() {
    return delay;
  }

  /** Returns the array that was passed to {@link #set}, or null for a cancellation. */
  public byte @Nullable [] body() {
    return body;
  }
}
