package dev.tiller.recovery;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Turns the stopped data directories of one cluster into a backup, without changing them. It reads
 * one directory at a time, and keeps them all locked until {@link #close}. See {@code
 * docs/internals/forced-recovery.md}. Not thread-safe.
 */
public final class ForcedRecovery implements AutoCloseable {
  private final List<StoppedDirectory> directories;
  private final Survey survey;

  private ForcedRecovery(List<StoppedDirectory> directories, Survey survey) {
    this.directories = directories;
    this.survey = survey;
  }

  /**
   * Locks and reads the data directories that are in {@code paths} or directly inside one.
   *
   * @throws StorageException if a broker runs on one, or one is unreadable
   * @throws IllegalArgumentException if they have no replica, or belong to different clusters
   */
  public static ForcedRecovery open(List<Path> paths, Consumer<String> progressListener)
      throws IOException {
    List<StoppedDirectory> directories = new ArrayList<>();
    try {
      for (Path path : StoppedDirectory.findDataDirectories(paths)) {
        directories.add(new StoppedDirectory(path, MountTable.readTable()));
      }
      return new ForcedRecovery(directories, new Survey(directories, progressListener));
    } catch (IOException | RuntimeException e) {
      directories.forEach(StoppedDirectory::close);
      throw e;
    }
  }

  /**
   * Chooses among the undamaged replicas, and reads every row that the plan's execution reads.
   *
   * @param replicaCount that of the new cluster, or 0 for the restore's default
   * @param isInPlace whether {@link RecoveryPlan#planInPlace} follows
   */
  public RecoveryPlan createPlan(
      int replicaCount, boolean isInPlace, Consumer<String> progressListener) throws IOException {
    return RecoveryPlan.createCheckedPlan(survey, replicaCount, isInPlace, progressListener);
  }

  /** Returns when each directory was last written, unless copying it has reset that time. */
  public Map<String, Instant> readModificationTimes() throws IOException {
    Map<String, Instant> times = new LinkedHashMap<>();
    for (StoppedDirectory directory : directories) {
      times.put(directory.toString(), directory.readModificationTime());
    }
    return times;
  }

  @Override
  public void close() {
    directories.forEach(StoppedDirectory::close);
  }
}
