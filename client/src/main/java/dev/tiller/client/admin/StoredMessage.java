package dev.tiller.client.admin;

import java.time.Instant;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A message that was read without a lease. It is immutable. */
public interface StoredMessage {
  /** Returns the ordering key, or null for an unkeyed message. */
  @Nullable String key();

  /** Returns a new copy of the body. */
  byte[] body();

  /** Returns the headers. */
  Map<String, String> headers();

  /** Returns the ID that its deliveries carry. */
  String messageId();

  /** Returns when the message was stored, by the broker's wall clock. */
  Instant storedAt();
}
