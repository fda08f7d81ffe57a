package dev.tiller.client.proxy.spi;

import java.util.Set;

/**
 * What one operation waits for.
 *
 * @param ids shard IDs, queue IDs or hashes of queue names, depending on {@code kind}
 */
public record DestinationSet(Kind kind, Set<Integer> ids) {
  /** What the IDs identify. */
  public enum Kind {
    /** The shards that must store the messages of a send or commit. */
    SHARDS,
    /** The queues of those messages. */
    QUEUES,
    /** The shard of a lease or producer, while it is probed. */
    PROBE,
    /** A queue's name, while it is looked up. */
    LOOKUP
  }
}
