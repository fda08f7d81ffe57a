package dev.tiller.client.proxy.spi;

/** The cause of {@code SESSION_EXPIRED} for an anonymous session. */
public final class IdleSessionException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** See {@link #getMinIdleMs}. */
  private final long minIdleMs;

  /** Creates the cause. */
  public IdleSessionException(long minIdleMs) {
    super("the session was closed, or idle for at least " + minIdleMs + " ms", null, false, false);
    this.minIdleMs = minIdleMs;
  }

  /** Returns for how long the session has stored nothing, unless its owner closed it. */
  public long getMinIdleMs() {
    return minIdleMs;
  }
}
