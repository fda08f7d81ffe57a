package dev.tiller.queue.runtime;

import dev.tiller.protocol.routing.ShardRouter;
import dev.tiller.queue.flow.FlowScheduler;
import dev.tiller.shard.Catalog;
import java.util.random.RandomGenerator;

/** What the queue services of one loop share. {@code metrics} is shared by the whole broker. */
public record QueueDependencies(
    Catalog catalog,
    ShardRouter router,
    QueueServiceSettings settings,
    RandomGenerator random,
    QueueMetrics metrics,
    QueueMemory memory,
    FlowScheduler flowScheduler) {}
