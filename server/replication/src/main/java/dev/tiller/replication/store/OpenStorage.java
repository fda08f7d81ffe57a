package dev.tiller.replication.store;

import dev.tiller.storage.CorruptionException;
import dev.tiller.storage.wal.WriteAheadLog;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * A broker's open WAL and checkpoint store, and the way to use them off the event loops. A failure
 * of a background task halts the broker, unless the task handles it. Thread-safe.
 */
public final class OpenStorage implements AutoCloseable {
  /** The parts of one broker's data. */
  public record Parts(
      HostStorage source, WriteAheadLog wal, RepairableStore store, SoleCopyMarker soleCopy) {}

  private final Parts parts;
  private final Executor readExecutor;
  private final Consumer<Throwable> fatalErrorHandler;
  private final CheckpointWriter writer;
  private final AtomicBoolean isStopped = new AtomicBoolean();
  private final AtomicBoolean isClosed = new AtomicBoolean();
  private final AtomicLong submittedTaskCount = new AtomicLong();
  private final AtomicLong completedTaskCount = new AtomicLong();

  public OpenStorage(
      Parts parts,
      Executor checkpointExecutor,
      Executor readExecutor,
      Consumer<Throwable> fatalErrorHandler) {
    this.parts = parts;
    this.readExecutor = readExecutor;
    this.fatalErrorHandler = fatalErrorHandler;
    this.writer = new CheckpointWriter(parts.store(), task -> submit(checkpointExecutor, task));
  }

  public HostStorage getSource() {
    return parts.source();
  }

  public WriteAheadLog getWal() {
    return parts.wal();
  }

  public RepairableStore getStore() {
    return parts.store();
  }

  public CheckpointWriter getWriter() {
    return writer;
  }

  public SoleCopyMarker getSoleCopyMarker() {
    return parts.soleCopy();
  }

  /** Runs {@code read} on the read executor and then {@code callback} on {@code loop}. */
  public <T> void submitRead(Supplier<T> read, Executor loop, Consumer<T> callback) {
    submitTask(
        () -> {
          T result = read.get();
          loop.execute(() -> callback.accept(result));
        });
  }

  /** Like the other overload, but damaged data goes to {@code onDamage}, on {@code loop}. */
  public <T> void submitRead(
      Supplier<T> read,
      Executor loop,
      Consumer<T> callback,
      Consumer<CorruptionException> onDamage) {
    submitTask(
        () -> {
          try {
            T result = read.get();
            loop.execute(() -> callback.accept(result));
          } catch (CorruptionException damage) {
            loop.execute(() -> onDamage.accept(damage));
          }
        });
  }

  /** Runs a blocking task on the read executor. */
  public void submitTask(Runnable task) {
    submittedTaskCount.incrementAndGet();
    submit(
        readExecutor,
        () -> {
          task.run();
          completedTaskCount.incrementAndGet();
        });
  }

  /** Returns the number of tasks that the read executor has received. */
  public long getSubmittedTaskCount() {
    return submittedTaskCount.get();
  }

  /** Returns the number of tasks that the read executor has finished. */
  public long getCompletedTaskCount() {
    return completedTaskCount.get();
  }

  /** Closes the files without flushing. Queued tasks are skipped. */
  @Override
  public void close() {
    isStopped.set(true);
    if (isClosed.compareAndSet(false, true)) {
      parts.wal().close();
      parts.store().close();
    }
  }

  /** Runs {@code task} on {@code executor}, and halts the broker if it fails. */
  void submit(Executor executor, Runnable task) {
    if (!isStopped.get()) {
      executor.execute(() -> runTask(task));
    }
  }

  private void runTask(Runnable task) {
    try {
      if (!isStopped.get()) {
        task.run();
      }
    } catch (RuntimeException | OutOfMemoryError failure) {
      if (isStopped.compareAndSet(false, true)) {
        fatalErrorHandler.accept(failure);
      }
    }
  }
}
