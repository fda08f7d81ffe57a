package dev.tiller.shard;

import dev.tiller.protocol.waits.WaitLog;
import dev.tiller.protocol.waits.WaitProbes;
import dev.tiller.protocol.waits.WaitSampler;
import dev.tiller.transport.EventLoop;

/**
 * What a {@link ShardService} is created with. It is constant for the life of the service.
 *
 * @param waits polled until the service stops
 */
public record ShardContext(
    int shardId, KeyRange range, RowStore store, EventLoop loop, WaitProbes waits) {
  /** Creates a context whose probes are never polled. */
  public ShardContext(int shardId, KeyRange range, RowStore store, EventLoop loop) {
    this(shardId, range, store, loop, new WaitSampler(loop, new WaitLog()).openProbes(shardId));
  }
}
