package dev.tiller.controller.backup;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.tiller.controller.RefusalException;
import dev.tiller.protocol.wire.BackupStorage;
import dev.tiller.protocol.wire.FailureCode;

/**
 * Bounds a broker's unfinished tasks on backup locations. Nothing can end a task in a hung file
 * system, so each abandoned backup or restore keeps its threads and buffers. One location cannot
 * use up the limit of all. Thread-safe.
 */
public final class StorageTaskLimit {
  private static final int MAX_COUNT_PER_LOCATION = 32;
  private static final int MAX_COUNT = 128;

  private final Multiset<String> taskUrls = HashMultiset.create();

  /** Counts new tasks, or throws {@link RefusalException} at a limit. */
  synchronized void admitTasks(BackupStorage storage, int taskCount) {
    checkCount(taskUrls.count(storage.getUrl()), MAX_COUNT_PER_LOCATION, "this backup location");
    checkCount(taskUrls.size(), MAX_COUNT, "all backup locations");
    taskUrls.add(storage.getUrl(), taskCount);
  }

  /** Counts a task that frees the resources of an admitted one, and so must not be refused. */
  synchronized void addTask(BackupStorage storage) {
    taskUrls.add(storage.getUrl());
  }

  synchronized void removeTasks(BackupStorage storage, int taskCount) {
    taskUrls.remove(storage.getUrl(), taskCount);
  }

  private static void checkCount(int taskCount, int maxCount, String scope) {
    if (taskCount >= maxCount) {
      throw new RefusalException(
          FailureCode.CONFLICT,
          ("the broker has reached its limit of %d blocked operations on %s; "
                  + "make the storage of the abandoned backups or restores respond, or restart the broker")
              .formatted(maxCount, scope));
    }
  }
}
