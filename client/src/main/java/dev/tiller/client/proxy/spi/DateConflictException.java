package dev.tiller.client.proxy.spi;

/** The cause of a {@code CONFLICT} that a request has got because of its date. */
public final class DateConflictException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** Creates the cause. */
  public DateConflictException() {
    super("the request's date does not allow it", null, false, false);
  }
}
