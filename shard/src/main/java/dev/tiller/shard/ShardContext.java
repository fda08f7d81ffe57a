package dev.tiller.shard;

import dev.tiller.transport.EventLoop;

/** What a {@link ShardService} is created with. It is constant for the life of the service. */
public record ShardContext(int shardId, KeyRange range, RowStore store, EventLoop loop) {}
