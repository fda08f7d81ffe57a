package dev.tiller.storage;

import com.google.common.base.Throwables;
import java.util.Locale;

/** Data that was durable is damaged or missing. It must not be treated as never written. */
public final class CorruptionException extends StorageException {
  private static final long serialVersionUID = 1L;

  public CorruptionException(String message) {
    super(message);
  }

  public CorruptionException(String message, Throwable cause) {
    super(message, cause);
  }

  /**
   * Returns whether the error of a read is EIO or ENODATA, as for a bad sector or a checksum that
   * the file system has verified. Java exposes those only as text.
   */
  public static boolean isUnreadable(Throwable readError) {
    String text = String.valueOf(readError.getMessage()).toLowerCase(Locale.ROOT);
    return text.contains("input/output error") || text.contains("no data available");
  }

  /** Returns whether a read failed, in which case the data may be intact. */
  public boolean isCausedByReadError() {
    return Throwables.getCausalChain(this).stream().anyMatch(CorruptionException::isUnreadable);
  }

  /** Wraps {@code readError} in this type if the data is unreadable, and else in its supertype. */
  public static StorageException wrapReadFailure(String message, Exception readError) {
    return isUnreadable(readError)
        ? new CorruptionException(message, readError)
        : new StorageException(message, readError);
  }
}
