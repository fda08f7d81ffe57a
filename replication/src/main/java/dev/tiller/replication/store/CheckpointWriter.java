package dev.tiller.replication.store;

import dev.tiller.storage.checkpoint.CheckpointBatch;
import dev.tiller.storage.checkpoint.CheckpointStore;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * Performs all writes to the checkpoint store, in the order of submission. A crash keeps a prefix
 * of them, so a write is never durable without the earlier ones. Flushes that are requested
 * together are performed once. Thread-safe; callbacks run on the writer's executor.
 */
public final class CheckpointWriter {
  private final CheckpointStore store;
  private final Executor executor;
  private final Object lock = new Object();
  private List<Runnable> queuedTasks = new ArrayList<>();
  private boolean isRunning;

  // Only the running task uses these two fields.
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
    submitTask(
        () -> {
          CheckpointBatch batch = builder.get();
          if (!batch.isEmpty()) {
            store.write(batch);
            hasUnflushedWrites = true;
          }
        });
  }

  /** Runs {@code onDurable} once every earlier write is durable. */
  public void flushStore(Runnable onDurable) {
    submitTask(() -> flushCallbacks.add(onDurable));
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

  private void runQueuedTasks() {
    List<Runnable> tasks;
    synchronized (lock) {
      tasks = queuedTasks;
      queuedTasks = new ArrayList<>();
    }
    for (int index = 0; index < tasks.size(); index++) {
      // Dropping each task at once lets its write buffer be collected.
      tasks.set(index, () -> {}).run();
    }
    executor.execute(this::flushIfRequested);
  }

  private void flushIfRequested() {
    if (!flushCallbacks.isEmpty() && hasUnflushedWrites) {
      store.flush();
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
