package dev.tiller.client.admin;

import java.util.List;

/**
 * The result of {@link MessageAdmin#rankQueues}.
 *
 * @param queues the highest value first
 * @param complete false if a shard was unavailable, in which case its queues are missing
 */
public record QueueRanking(List<RankedQueue> queues, boolean complete) {}
