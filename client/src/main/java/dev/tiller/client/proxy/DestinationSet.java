package dev.tiller.client.proxy;

import java.util.Set;

/**
 * The shards or queues that must store the messages of one send or commit.
 *
 * @param ids shard IDs or queue IDs, depending on {@code kind}
 */
public record DestinationSet(Kind kind, Set<Integer> ids) {
  /** What the IDs identify. */
  public enum Kind {
    SHARDS,
    QUEUES
  }
}
