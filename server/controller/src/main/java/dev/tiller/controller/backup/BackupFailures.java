package dev.tiller.controller.backup;

import dev.tiller.backup.InvalidBackupException;
import dev.tiller.controller.RefusalException;
import dev.tiller.protocol.Failures;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import java.io.IOException;
import java.util.concurrent.CompletionException;

/** Converts the exceptions of blocking tasks to failures that clients do not retry. */
public final class BackupFailures {
  private BackupFailures() {}

  /** Returns the failure for {@code exception}, which a future may have wrapped. */
  public static Failure toFailure(Throwable exception) {
    if (exception instanceof CompletionException && exception.getCause() != null) {
      return toFailure(exception.getCause());
    }
    if (exception instanceof RefusalException refusal) {
      return refusal.getFailure();
    }
    // The message of a subclass, such as NoSuchFileException, may be only a path.
    if (exception.getClass() == IOException.class) {
      return Failures.create(FailureCode.CONFLICT, String.valueOf(exception.getMessage()));
    }
    return exception instanceof InvalidBackupException
            || exception instanceof IllegalArgumentException
        ? Failures.create(FailureCode.INVALID_REQUEST, String.valueOf(exception.getMessage()))
        : Failures.create(FailureCode.CONFLICT, exception.toString());
  }
}
