package dev.tiller.client.admin;

/** A result of {@link MessageAdmin#rankQueues}. */
public record RankedQueue(String name, QueueStats stats) {}
