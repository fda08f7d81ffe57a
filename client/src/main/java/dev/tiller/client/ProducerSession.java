package dev.tiller.client;

/**
 * The result of opening a producer name.
 *
 * @param id replaces the name in sends, so that they are fenced even if a restore repeats the epoch
 * @param epoch the new epoch, which fences all earlier ones
 * @param nextSequence the first sequence that is not stored, from 1
 */
public record ProducerSession(String id, long epoch, long nextSequence) {}
