package dev.tiller.client;

/** The failure of a Tiller operation. {@link #getCode} says whether it may have taken effect. */
public final class TillerException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** The stable cause. */
  private final ErrorCode code;

  /** The description without the code. */
  private final String detail;

  /** Creates an exception whose message is the code followed by {@code detail}. */
  public TillerException(ErrorCode code, String detail) {
    super(code + ": " + detail);
    this.code = code;
    this.detail = detail;
  }

  /** Returns the stable cause, for programs to act on. */
  public ErrorCode getCode() {
    return code;
  }

  /** Returns a description that names the values involved. Its wording may change. */
  public String getDetail() {
    return detail;
  }
}
