package dev.tiller.controller.backup;

import dev.tiller.backup.BackupLocation;
import dev.tiller.backup.LocationOpener;
import dev.tiller.controller.RefusalException;
import dev.tiller.protocol.wire.BackupStorage;
import dev.tiller.shard.RowRewriter;
import dev.tiller.shard.replica.CutSource;
import dev.tiller.shard.replica.ReplicaStaging;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * The parts of a broker that only backups and restores use.
 *
 * @param executor runs blocking tasks, none of which waits for another
 */
public record BackupEnvironment(
    Executor executor,
    StorageTaskLimit taskLimit,
    BackupSelection selection,
    LocationOpener locations,
    CutSource cuts,
    ReplicaStaging staging,
    RowRewriter.Factory rewriters) {
  /**
   * The shards that a broker loads at once, so that some compute while others wait for a download
   * or a sync.
   */
  public static final int CONCURRENT_TASK_COUNT = 8;

  /** Work that must not run on an event loop. */
  public interface BlockingTask<T> {
    T call() throws IOException;
  }

  /** Blocking work on an open location. */
  public interface LocationTask<T> {
    T call(BackupLocation location) throws IOException;
  }

  /** Like {@link #submitLimitedTask}, with a location that is open while {@code task} runs. */
  public <T> CompletableFuture<T> submitTask(BackupStorage storage, LocationTask<T> task) {
    return submitLimitedTask(
        storage,
        () -> {
          try (BackupLocation location = locations.openLocation(storage)) {
            return task.call(location);
          }
        });
  }

  /** Like {@link #submitTask(BlockingTask)}, but fails at once beyond {@link #taskLimit}. */
  public <T> CompletableFuture<T> submitLimitedTask(BackupStorage storage, BlockingTask<T> task) {
    return startLimitedWork(storage, 1, () -> submitTask(task));
  }

  /**
   * Starts {@code work}, which uses up to {@code taskCount} threads until its future completes, or
   * fails at once beyond {@link #taskLimit}.
   */
  <T> CompletableFuture<T> startLimitedWork(
      BackupStorage storage, int taskCount, Supplier<CompletableFuture<T>> work) {
    try {
      taskLimit.admitTasks(storage, taskCount);
    } catch (RefusalException refusal) {
      return CompletableFuture.failedFuture(refusal);
    }
    return work.get().whenComplete((result, failure) -> taskLimit.removeTasks(storage, taskCount));
  }

  /** Runs {@code cleanup}, which counts towards {@link #taskLimit} but is never refused. */
  public void submitCleanup(BackupStorage storage, Runnable cleanup) {
    taskLimit.addTask(storage);
    executor.execute(
        () -> {
          try {
            cleanup.run();
          } finally {
            taskLimit.removeTasks(storage, 1);
          }
        });
  }

  /** Runs {@code task} on the executor. Its exception fails the future, and not the broker. */
  public <T> CompletableFuture<T> submitTask(BlockingTask<T> task) {
    CompletableFuture<T> result = new CompletableFuture<>();
    executor.execute(
        () -> {
          try {
            result.complete(task.call());
          } catch (IOException | RuntimeException e) {
            result.completeExceptionally(e);
          }
        });
    return result;
  }
}
