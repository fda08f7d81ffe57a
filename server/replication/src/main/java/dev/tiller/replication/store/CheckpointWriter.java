package dev.tiller.replication.store;

import com.google.common.base.Suppliers;
import dev.tiller.storage.OutOfSpaceException;
import dev.tiller.storage.checkpoint.CheckpointBatch;
import dev.tiller.storage.checkpoint.CheckpointStore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Performs all writes to the checkpoint store, in the order of submission. A crash keeps a prefix
 * of them, so a write is never durable without the earlier ones. Flushes that are requested
 * together are performed once. A step that fails for lack of space blocks the later ones until
 * {@link #retryWrites} succeeds. Thread-safe; callbacks run on the writer's executor.
 */
public final class CheckpointWriter {
  private static final Logger LOG = LoggerFactory.getLogger(CheckpointWriter.class);

  private final CheckpointStore store;
  private final Executor executor;
  private final Object lock = new Object();
  private final List<Runnable> queuedTasks = new ArrayList<>();
  private boolean isRunning;
  private final AtomicBoolean isAwaitingRetry = new AtomicBoolean();
  private final AtomicLong batchCount = new AtomicLong();
  private final AtomicLong stepCount = new AtomicLong();
  private final AtomicLong awaitedFlushCount = new AtomicLong();
  private volatile boolean isOutOfSpace;

  // Only the running task uses these three fields.
  private final ArrayDeque<Runnable> currentTasks = new ArrayDeque<>();
  private final List<Runnable> flushCallbacks = new ArrayList<>();
  private boolean hasUnflushedWrites;

  CheckpointWriter(CheckpointStore store, Executor executor) {
    this.store = store;
    this.executor = executor;
  }

  /** Writes a batch, which the caller must not use again. */
  public void writeBatch(CheckpointBatch batch) {
    writeBatch(() -> batch);
  }

  /** Writes a batch that is built on the writer's executor. */
  public void writeBatch(Supplier<CheckpointBatch> builder) {
    Supplier<CheckpointBatch> memoizedBuilder = Suppliers.memoize(builder::get);
    submitTask(() -> writeNow(memoizedBuilder.get()));
  }

  private void writeNow(CheckpointBatch batch) {
    if (!batch.isEmpty()) {
      store.write(batch);
      recordWrite();
    }
  }

  /** Records that the running task has written to the store. */
  void recordWrite() {
    hasUnflushedWrites = true;
    batchCount.incrementAndGet();
  }

  /** Returns the number of batches that have been written. */
  long getBatchCount() {
    return batchCount.get();
  }

  /** Runs {@code onDurable} once every earlier write is durable. */
  public void flushStore(Runnable onDurable) {
    awaitedFlushCount.incrementAndGet();
    flushStoreInBackground(
        () -> {
          awaitedFlushCount.decrementAndGet();
          onDurable.run();
        });
  }

  /** Does {@link #flushStore} for a caller that no request waits for. */
  public void flushStoreInBackground(Runnable onDurable) {
    submitTask(() -> flushCallbacks.add(onDurable));
  }

  /** Returns whether a call of {@link #flushStore} is unfinished. */
  public boolean isFlushAwaited() {
    return awaitedFlushCount.get() > 0;
  }

  /** Runs {@code task} when the store shows every earlier write and no later one. */
  public void submitTask(Runnable task) {
    synchronized (lock) {
      queuedTasks.add(task);
      if (isRunning) {
        return;
      }
      isRunning = true;
    }
    executor.execute(this::runQueuedTasks);
  }

  /** Returns the number of tasks and flushes that have completed. */
  public long getStepCount() {
    return stepCount.get();
  }

  /** Returns whether a task or flush is running or waiting. */
  public boolean isBusy() {
    synchronized (lock) {
      return isRunning;
    }
  }

  /** Returns whether the last attempted step failed for lack of space. */
  boolean isOutOfSpace() {
    return isOutOfSpace;
  }

  /** Repeats the step that failed for lack of space, if there is one. */
  void retryWrites() {
    if (isAwaitingRetry.compareAndSet(true, false)) {
      executor.execute(this::runCurrentTasks);
    }
  }

  private void runQueuedTasks() {
    synchronized (lock) {
      currentTasks.addAll(queuedTasks);
      queuedTasks.clear();
    }
    runCurrentTasks();
  }

  private void runCurrentTasks() {
    while (!currentTasks.isEmpty()) {
      if (!tryStep(currentTasks.getFirst())) {
        return;
      }
      // Dropping each task at once lets its write buffer be collected.
      currentTasks.removeFirst();
    }
    executor.execute(this::flushIfRequested);
  }

  private boolean tryStep(Runnable step) {
    try {
      step.run();
      stepCount.incrementAndGet();
      isOutOfSpace = false;
      return true;
    } catch (OutOfSpaceException e) {
      if (!isOutOfSpace) {
        LOG.warn("Cannot write a checkpoint; retrying until the volume has space", e);
      }
      isOutOfSpace = true;
      isAwaitingRetry.set(true);
      return false;
    }
  }

  private void flushIfRequested() {
    if (!flushCallbacks.isEmpty() && hasUnflushedWrites) {
      if (!tryStep(store::flush)) {
        return;
      }
      hasUnflushedWrites = false;
    }
    flushCallbacks.forEach(Runnable::run);
    flushCallbacks.clear();
    synchronized (lock) {
      if (queuedTasks.isEmpty()) {
        isRunning = false;
        return;
      }
    }
    executor.execute(this::runQueuedTasks);
  }
}
