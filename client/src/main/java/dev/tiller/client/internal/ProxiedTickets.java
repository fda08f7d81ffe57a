package dev.tiller.client.internal;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.tiller.client.ErrorCode;
import dev.tiller.client.TillerException;
import dev.tiller.client.proxy.spi.StaleTicketException;
import dev.tiller.protocol.wire.Ticket;
import java.util.Base64;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Passes tickets between a proxy's caller and a leader. A proxy that fetched them itself would also
 * fetch one for a late copy of its caller's request.
 */
public final class ProxiedTickets {
  private static final ThreadLocal<@Nullable Ticket> CURRENT = new ThreadLocal<>();

  /** The text of a ticket that is valid only for a creation that can undo no deletion. */
  public static final String FIRST_CREATION =
      encodeTicket(Ticket.newBuilder().setFirstCreation(true).build());

  private ProxiedTickets() {}

  /** Gives the ticket {@code text} to the operations that {@code starter} starts on this thread. */
  public static <T> T startWithTicket(String text, Supplier<T> starter) {
    CURRENT.set(parseTicket(text));
    try {
      return starter.get();
    } finally {
      CURRENT.remove();
    }
  }

  static @Nullable Ticket getCurrent() {
    return CURRENT.get();
  }

  /** Returns the text of a ticket that a request for {@code routeKey} has obtained. */
  static String formatTicket(Ticket ticket, long routeKey, long requestId) {
    return encodeTicket(ticket.toBuilder().setRouteKey(routeKey).setRequestId(requestId).build());
  }

  /**
   * Returns {@code ticket}, or the empty one if it was obtained for another route key. A leader
   * would accept it for a later queue of the same name, which has had no write yet.
   */
  static Ticket restrictTicket(Ticket ticket, long routeKey) {
    return !ticket.hasRouteKey() || ticket.getRouteKey() == routeKey
        ? ticket
        : Ticket.getDefaultInstance();
  }

  /** Returns {@link StaleTicketException#getMinAgeMs} for a ticket that a leader has replaced. */
  static long computeMinAgeMs(Ticket refused, long routeKey, Ticket fresh) {
    if (restrictTicket(refused, routeKey).equals(Ticket.getDefaultInstance())) {
      return Long.MAX_VALUE;
    }
    // The clocks of two issuers cannot be compared.
    return refused.getIssuerId() == fresh.getIssuerId()
        ? Math.max(0, fresh.getExpiresAtMs() - refused.getExpiresAtMs())
        : 0;
  }

  private static String encodeTicket(Ticket ticket) {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(ticket.toByteArray());
  }

  private static Ticket parseTicket(String text) {
    try {
      return Ticket.parseFrom(Base64.getUrlDecoder().decode(text));
    } catch (IllegalArgumentException | InvalidProtocolBufferException exception) {
      throw new TillerException(ErrorCode.INVALID_REQUEST, "ticket is malformed");
    }
  }
}
