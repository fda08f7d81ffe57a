package dev.tiller.queue.ordering;

import dev.tiller.queue.runtime.DependentTask;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.queue.runtime.TableScan;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.Row;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Counts the keys that have messages only in a tail, one partition at a time. */
public final class TailKeyCount {
  /** Bounds the time and memory that one partition takes. */
  private static final int MAX_PARTITION_MESSAGES = 1 << 17;

  /** Bounds the wait for one queue: each of its shards takes its share of this time. */
  private static final long TIMEOUT_MS = 2000;

  /** Runs a few counts of a shard at a time, which bounds their memory. */
  public static final class Scheduler {
    private static final int MAX_RUNNING_COUNT = 4;

    private final Set<TailKeyCount> waitingCounts = new LinkedHashSet<>();
    private int runningCount;

    private void startCounts(ShardRuntime runtime) {
      while (runningCount < MAX_RUNNING_COUNT && !waitingCounts.isEmpty()) {
        TailKeyCount count = waitingCounts.iterator().next();
        waitingCounts.remove(count);
        runningCount++;
        runtime.scheduleTask(0, count::scanNextPartition);
      }
    }
  }

  private final ShardRuntime runtime;
  private final Scheduler scheduler;
  private final KeyTable keys;
  private final QueueState queue;
  private final ArrayDeque<TailPartition> partitions = new ArrayDeque<>(0);

  /** The keys of the first of {@link #partitions}. */
  private final LongOpenHashSet fingerprints = new LongOpenHashSet(0);

  private @Nullable DependentTask waiter;
  private long keyCount;
  private boolean truncated;

  /** Creates a count of a loaded queue. */
  public TailKeyCount(ShardRuntime runtime, Scheduler scheduler, KeyTable keys, QueueState queue) {
    this.scheduler = scheduler;
    this.runtime = runtime;
    this.keys = keys;
    this.queue = queue;
  }

  /** Makes {@code operation} wait until the keys have been counted, or for a timeout. */
  public void start(DependentTask operation) {
    if (queue.hasTail()) {
      operation.addDependency();
      waiter = operation;
      partitions.addAll(queue.getTail().listWaitingPartitions());
      runtime.scheduleTask((long) Math.ceil(TIMEOUT_MS * queue.getRangeShare()), this::endWait);
      scheduler.waitingCounts.add(this);
      scheduler.startCounts(runtime);
    }
  }

  /** Returns the count, which is a lower bound unless {@link #isExact}. */
  public long getKeyCount() {
    return keyCount;
  }

  public boolean isExact() {
    return partitions.isEmpty() && !truncated;
  }

  private void scanNextPartition() {
    TailPartition partition = partitions.peek();
    if (partition == null || waiter == null) {
      finishCount();
      return;
    }
    long maxPosition = partition.cursor + MAX_PARTITION_MESSAGES;
    truncated |= maxPosition < partition.lastPosition;
    TailSnapshot snapshot = new TailSnapshot(runtime, partition);
    snapshot.scanKeys(
        (position, fingerprint) -> {
          fingerprints.add(fingerprint);
          return position < maxPosition && waiter != null;
        },
        () -> {
          snapshot.close();
          if (queue.isFullyResident()) {
            finishPartition();
          } else {
            TableScan.scanTable(
                runtime, Tables.KEY, partition.range, this::removeKeyRows, this::finishPartition);
          }
        });
  }

  private void removeKeyRows(List<Row> rows, Runnable continuation) {
    for (Row row : rows) {
      if (keys.findLoadedKey(row.key()) == null) {
        fingerprints.remove(
            TailIndex.computeFingerprint(row.key().routeKey(), row.key().suffix().toByteArray()));
      }
    }
    if (waiter != null) {
      continuation.run();
    } else {
      finishCount();
    }
  }

  private void finishPartition() {
    KeyRange range = partitions.remove().range;
    for (KeyEntry entry = queue.firstResidentKey; entry != null; entry = entry.nextInQueue) {
      if (entry.messageCount > 0 && range.contains(entry.routeKey)) {
        fingerprints.remove(TailIndex.computeFingerprint(entry.routeKey, entry.key));
      }
    }
    keyCount += fingerprints.size();
    truncated |= waiter == null;
    fingerprints.clear();
    scanNextPartition();
  }

  private void finishCount() {
    fingerprints.clear();
    fingerprints.trim();
    scheduler.runningCount--;
    scheduler.startCounts(runtime);
    endWait();
  }

  private void endWait() {
    scheduler.waitingCounts.remove(this);
    DependentTask operation = waiter;
    waiter = null;
    if (operation != null) {
      operation.resolveDependency();
    }
  }
}
