package dev.tiller.client;

/**
 * The result of opening a producer name.
 *
 * @param epoch the new epoch, which fences all earlier ones
 * @param nextSequence the first sequence that is not stored, from 1
 */
public record ProducerSession(long epoch, long nextSequence) {}
