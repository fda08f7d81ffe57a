package dev.tiller.queue.runtime;

import dev.tiller.shard.KeyRange;
import java.util.List;

/**
 * A part of a queue shard that has tables, requests or background work. It is registered once, in
 * {@code QueueShard}, which calls all components in that order on the shard's loop.
 */
public interface ShardComponent {
  /** Returns the tables that this component has added to those of {@link Tables#CORE_TABLES}. */
  default List<TableDescriptor> getTables() {
    return List.of();
  }

  /** Adds the handlers of this component's requests. */
  default void registerHandlers(RequestHandlers handlers) {}

  /**
   * Starts the reads that must end before a new leader serves requests, each as a dependency of
   * {@code recovery}. They prolong every failover, so other rows must be read on demand.
   */
  default void recoverState(DependentTask recovery) {}

  /** Runs every {@code timing.tickMs} after the recovery, once the tick clock has advanced. */
  default void onTick() {}

  /** Writes deferred rows to the batch that is being sealed, before the key and queue rows. */
  default void beforeSeal() {}

  /** Starts the reads that {@link #writeChildRows} needs, and returns whether they have ended. */
  default boolean isReadyToSplit(List<Long> splitKeys) {
    return true;
  }

  /**
   * Writes the rows of scope {@code QUEUE} and {@code SHARD} that a split's child inherits.
   * Children are passed in descending order.
   */
  default void writeChildRows(KeyRange childRange) {}
}
