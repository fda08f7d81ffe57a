package dev.tiller.client;

/**
 * A producer session without a name. The brokers delete it after an hour without a send.
 *
 * @param id the opaque, URL-safe producer ID for {@link LowLevelClient#send}
 * @param epoch the session's only epoch
 * @param nextSequence the sequence of its first message
 */
public record AnonymousSession(String id, long epoch, long nextSequence) {}
