package dev.tiller.protocol;

import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** Compares the date of an SQS request, which has whole seconds, with a queue's last change. */
public final class RequestDate {
  private RequestDate() {}

  /** Returns the refusal of a request that is dated before {@code changedAtMs}, or null. */
  public static @Nullable Failure checkNotBefore(
      long dateMs, long changedAtMs, long nowMs, String queue) {
    return dateMs / 1000 >= changedAtMs / 1000 || isFromFastClock(changedAtMs, dateMs, nowMs)
        ? null
        : createConflict(
            "the request is dated %s, but queue \"%s\" was created or last changed at %s"
                .formatted(Instant.ofEpochMilli(dateMs), queue, Instant.ofEpochMilli(changedAtMs)));
  }

  /** Returns whether a stored time is far ahead of both a caller's clock and this broker's. */
  public static boolean isFromFastClock(long storedTimeMs, long dateMs, long nowMs) {
    return storedTimeMs - Math.max(dateMs, nowMs) > Limits.MAX_REQUEST_AGE_MS;
  }

  /** Creates the refusal of a request whose date does not allow it. */
  public static Failure createConflict(String detail) {
    return Failures.create(FailureCode.CONFLICT, detail).toBuilder().setDateConflict(true).build();
  }
}
