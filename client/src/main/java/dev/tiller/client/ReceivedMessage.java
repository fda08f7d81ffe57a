package dev.tiller.client;

import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One delivery of a message. It is immutable. It refers to the network frame that carried it, so
 * retain {@link #body} rather than the message.
 */
public interface ReceivedMessage {
  /** Returns the name of the queue. */
  String queue();

  /** Returns the ordering key, or null for an unkeyed message. */
  @Nullable String key();

  /** Returns a new copy of the body. */
  byte[] body();

  /** Returns a new read-only view of the body, from position 0, without copying it. */
  ByteBuffer bodyBuffer();

  /** Returns the headers. */
  Map<String, String> headers();

  /** Returns an ID that is the same in every delivery: an idempotency key for outside systems. */
  String messageId();

  /** Returns a number that increases with each delivery of this key, to fence outside writes. */
  long fencingToken();

  /** Returns the number of this attempt, from 1. */
  int attempt();

  /** Returns when the message was stored, by the broker's wall clock. */
  Instant storedAt();

  /** Returns the name of the timer that this message is, or null for any other message. */
  default @Nullable String timerName() {
    return null;
  }
}
