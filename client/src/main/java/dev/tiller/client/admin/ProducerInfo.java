package dev.tiller.client.admin;

import java.time.Instant;

/**
 * The stored state of a producer name.
 *
 * @param owner the name of the token that first opened it
 */
public record ProducerInfo(
    String name, String owner, long epoch, long nextSequence, Instant lastUsedAt) {}
