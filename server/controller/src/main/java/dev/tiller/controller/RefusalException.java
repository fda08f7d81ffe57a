package dev.tiller.controller;

import dev.tiller.protocol.Failures;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import org.jspecify.annotations.Nullable;

/** Ends the handling of a control request, before it has changed anything, with a failure. */
public final class RefusalException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final Failure failure;

  /** Creates a refusal. */
  public RefusalException(FailureCode code, String detail) {
    this(Failures.create(code, detail));
  }

  /** Creates a refusal with {@code failure}. */
  public RefusalException(Failure failure) {
    super(failure.getDetail(), null, false, false);
    this.failure = failure;
  }

  /** Throws {@code failure}, unless it is null. */
  public static void throwIfPresent(@Nullable Failure failure) {
    if (failure != null) {
      throw new RefusalException(failure);
    }
  }

  public Failure getFailure() {
    return failure;
  }
}
