package dev.tiller.client.admin;

/** A queue of a {@link QueueRanking}. */
public record RankedQueue(String name, QueueStats stats) {}
