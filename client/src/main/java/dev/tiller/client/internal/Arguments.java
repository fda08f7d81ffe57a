package dev.tiller.client.internal;

import dev.tiller.protocol.Validation;
import dev.tiller.protocol.wire.Failure;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Checks the arguments of builders, which throw {@link IllegalArgumentException}. */
public final class Arguments {
  private Arguments() {}

  /** Returns {@code value} if it lies between {@code min} and {@code max}, inclusive. */
  public static int checkRange(String parameter, long value, int min, int max) {
    throwIfRefused(Validation.checkRange(parameter, value, min, max));
    return (int) value;
  }

  /** Returns {@code duration} in milliseconds if it lies between the limits, inclusive. */
  public static int toCheckedMs(String parameter, Duration duration, int minMs, int maxMs) {
    return checkRange(parameter + " in ms", TimeUnit.MILLISECONDS.convert(duration), minMs, maxMs);
  }

  /** Throws the result of a {@link Validation} method, if it is a refusal. */
  public static void throwIfRefused(@Nullable Failure failure) {
    if (failure != null) {
      throw new IllegalArgumentException(failure.getDetail());
    }
  }
}
