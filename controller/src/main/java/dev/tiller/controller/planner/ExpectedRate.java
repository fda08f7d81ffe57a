package dev.tiller.controller.planner;

/**
 * The declared rate of a queue that needs several shards.
 *
 * @param recent the rate was declared so recently that idle shards should be placed as if they
 *     already carried it
 */
public record ExpectedRate(int queueId, int sendsPerS, boolean recent) {}
