package dev.tiller.client.proxy.spi;

/** Refuses, without any effect, a write that {@code ClientGroup.startWithTicket} started. */
public final class StaleTicketException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** The fresh ticket. */
  private final String ticket;

  /** A lower bound of the refused ticket's age. */
  private final long minAgeMs;

  /** Creates the refusal. */
  public StaleTicketException(String ticket, long minAgeMs) {
    super("the ticket is empty, has expired or precedes another write", null, false, false);
    this.ticket = ticket;
    this.minAgeMs = minAgeMs;
  }

  /**
   * Returns a lower bound of the refused ticket's age, or {@link Long#MAX_VALUE} if that ticket has
   * never been valid for the write.
   */
  public long getMinAgeMs() {
    return minAgeMs;
  }

  /** Returns the ticket with which the proxy's caller can repeat the write. */
  public String getTicket() {
    return ticket;
  }
}
