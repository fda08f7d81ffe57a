package dev.tiller.storage;

import java.util.Locale;

/** A write failed because the volume or its quota is full. It can be repeated safely. */
public final class OutOfSpaceException extends StorageException {
  private static final long serialVersionUID = 1L;

  public OutOfSpaceException(String message, Throwable cause) {
    super(message, cause);
  }

  /**
   * Returns whether {@code error} is ENOSPC or EDQUOT, which Java exposes only as text. The
   * launcher disables the translation of that text.
   */
  public static boolean isOutOfSpace(Exception error) {
    String text = String.valueOf(error.getMessage()).toLowerCase(Locale.ROOT);
    return text.contains("no space left") || text.contains("quota exceeded");
  }

  /** Wraps {@code cause} in this type if it reports a lack of space, and else in its supertype. */
  public static StorageException wrapFailure(String message, Exception cause) {
    return isOutOfSpace(cause)
        ? new OutOfSpaceException(message, cause)
        : new StorageException(message, cause);
  }
}
