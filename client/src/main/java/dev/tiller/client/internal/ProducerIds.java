package dev.tiller.client.internal;

import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.Validation;
import dev.tiller.protocol.wire.SessionId;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Converts between session IDs and the text that the API uses for them. */
public final class ProducerIds {
  /** No valid name contains a tilde, so the forms cannot collide. */
  private static final Pattern ANONYMOUS_ID = Pattern.compile("~([0-9a-f]{1,16})~([0-9a-f]{1,16})");

  private static final Pattern NUMBERED_NAME = Pattern.compile("([^~]+)~([0-9a-f]{1,16})");

  private ProducerIds() {}

  /** Returns the session of a producer name, or throws if the name is invalid. */
  public static SessionId parseName(String name) {
    Errors.throwIfRefused(Validation.checkName("producer", name));
    return SessionId.newBuilder().setName(name).setRouteKey(RouteKeys.ofProducerName(name)).build();
  }

  /**
   * Inverts {@link #formatId} and {@link #formatNumberedName}, or throws if {@code producerId} is
   * invalid.
   */
  public static SessionId parseId(String producerId) {
    Matcher numberedName = NUMBERED_NAME.matcher(producerId);
    if (numberedName.matches()) {
      return parseName(numberedName.group(1)).toBuilder()
          .setNumber(Long.parseUnsignedLong(numberedName.group(2), 16))
          .build();
    }
    Matcher matcher = ANONYMOUS_ID.matcher(producerId);
    if (!matcher.matches()) {
      return parseName(producerId);
    }
    return SessionId.newBuilder()
        .setRouteKey(Long.parseUnsignedLong(matcher.group(1), 16))
        .setNumber(Long.parseUnsignedLong(matcher.group(2), 16))
        .build();
  }

  /** Returns the text form of one open of a name. */
  public static String formatNumberedName(SessionId session) {
    return session.getName() + "~" + Long.toHexString(session.getNumber());
  }

  /** Returns the name, or the text form of an anonymous session. */
  public static String formatId(SessionId session) {
    return session.getName().isEmpty()
        ? "~"
            + Long.toHexString(session.getRouteKey())
            + "~"
            + Long.toHexString(session.getNumber())
        : session.getName();
  }
}
