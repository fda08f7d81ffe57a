package dev.tiller.transport;

import org.jspecify.annotations.Nullable;

/**
 * Timers that are frequent and usually cancelled. Consecutive ones with the same deadline share one
 * timer of the loop, which owns this object.
 */
public final class BatchedTimers {
  private final EventLoop loop;
  private @Nullable Batch lastBatch;

  public BatchedTimers(EventLoop loop) {
    this.loop = loop;
  }

  /** Runs {@code task} {@code delayMs} after {@code nowMs}, the loop's present time. */
  public EventLoop.Timer schedule(long nowMs, long delayMs, Runnable task) {
    if (lastBatch == null
        || lastBatch.deadlineMs != nowMs + delayMs
        || lastBatch.entries.isEmpty()) {
      lastBatch = new Batch(nowMs + delayMs, delayMs);
    }
    Entry entry = new Entry(lastBatch, task);
    lastBatch.entries.addLast(entry);
    return entry;
  }

  private final class Batch {
    final IntrusiveList<Entry> entries = new IntrusiveList<>();
    final long deadlineMs;
    final EventLoop.Timer timer;

    Batch(long deadlineMs, long delayMs) {
      this.deadlineMs = deadlineMs;
      timer = loop.schedule(delayMs, this::runTasks);
    }

    private void runTasks() {
      for (Entry entry = entries.peekFirst(); entry != null; entry = entries.peekFirst()) {
        entries.remove(entry);
        entry.task.run();
      }
    }
  }

  private static final class Entry extends IntrusiveList.Node<Entry> implements EventLoop.Timer {
    final Batch batch;
    final Runnable task;

    Entry(Batch batch, Runnable task) {
      this.batch = batch;
      this.task = task;
    }

    @Override
    public void cancel() {
      batch.entries.remove(this);
      if (batch.entries.isEmpty()) {
        batch.timer.cancel();
      }
    }
  }
}
