package dev.tiller.client.proxy.spi;

/** Refuses, without any effect, a write that {@code ClientGroup.startWithTicket} started. */
public final class StaleTicketException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** The fresh ticket. */
  private final String ticket;

  /** Creates the refusal. */
  public StaleTicketException(String ticket) {
    super("the ticket is empty, has expired or precedes another write", null, false, false);
    this.ticket = ticket;
  }

  /** Returns the ticket with which the proxy's caller can repeat the write. */
  public String getTicket() {
    return ticket;
  }
}
