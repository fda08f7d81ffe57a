package dev.tiller.queue.outbox;

import dev.tiller.shard.RowKey;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The outbox records of one commit or send. It is complete once their destinations have stored them
 * and the previous group of the same owner is complete.
 */
final class OutputGroup {
  /** The position of the first record. */
  final long position;

  /** The number of records if they must become visible together, and otherwise 0. */
  final int atomicCount;

  final @Nullable RowKey owner;
  final List<Runnable> waiters = new ArrayList<>(1);
  int dependencyCount;

  /** A wait for this group has timed out, so later ones end at once. */
  boolean overdue;

  @Nullable OutputGroup successor;

  OutputGroup(long position, int atomicCount, @Nullable RowKey owner) {
    this.position = position;
    this.atomicCount = atomicCount;
    this.owner = owner;
  }

  /** Runs {@code action} once the group is complete, which may be now. */
  void runWhenComplete(Runnable action) {
    if (dependencyCount == 0) {
      action.run();
    } else {
      waiters.add(action);
    }
  }
}
