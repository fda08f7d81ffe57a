package dev.tiller.client.internal;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.tiller.client.ErrorCode;
import dev.tiller.client.TillerException;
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

  static String formatTicket(Ticket ticket) {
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
