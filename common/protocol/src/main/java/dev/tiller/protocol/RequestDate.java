package dev.tiller.protocol;

import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** Compares the date of an SQS request, which has whole seconds, with a queue's last change. */
public final class RequestDate {
  private RequestDate() {}

  /** Returns the refusal of a request that is dated before {@code changedAtMs}, or null. */
  public static @Nullable Failure checkNotBefore(long dateMs, long changedAtMs, String queue) {
    return dateMs / 1000 >= changedAtMs / 1000
        ? null
        : createConflict(
            "the request is dated %s, but queue \"%s\" was created or last changed at %s"
                .formatted(Instant.ofEpochMilli(dateMs), queue, Instant.ofEpochMilli(changedAtMs)));
  }

  /** Creates the refusal of a request whose date does not allow it. */
  public static Failure createConflict(String detail) {
    return Failures.create(FailureCode.CONFLICT, detail).toBuilder().setDateConflict(true).build();
  }
}
