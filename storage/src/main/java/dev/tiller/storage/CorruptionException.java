package dev.tiller.storage;

/** Data that was durable is damaged or missing. It must not be treated as never written. */
public final class CorruptionException extends StorageException {
  private static final long serialVersionUID = 1L;

  public CorruptionException(String message) {
    super(message);
  }

  public CorruptionException(String message, Throwable cause) {
    super(message, cause);
  }
}
