package dev.tiller.transport.buffer;

/** Encoded bytes do not follow their format. The receiver of a frame must catch it. */
public final class MalformedBufferException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public MalformedBufferException(String message) {
    super(message);
  }

  public MalformedBufferException(Exception cause) {
    super(cause.getMessage(), cause);
  }
}
