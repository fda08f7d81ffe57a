package dev.tiller.storage.directory;

import dev.tiller.storage.FileTrees;
import dev.tiller.storage.StorageException;
import dev.tiller.storage.checkpoint.CheckpointStore;
import dev.tiller.storage.checkpoint.RocksDbCheckpointStore;
import dev.tiller.storage.checkpoint.RocksDbSettings;
import dev.tiller.storage.file.LocalFileSystem;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/**
 * Replaces the directory of a checkpoint store. The replacement is built in {@code NAME.new}, and
 * takes effect when the original is renamed to {@code NAME.old}. Methods block.
 */
public final class StoreReplacement {
  private final Path directory;
  private final Path newDirectory;
  private final Path oldDirectory;

  StoreReplacement(Path directory) {
    this.directory = directory;
    newDirectory = directory.resolveSibling(directory.getFileName() + ".new");
    oldDirectory = directory.resolveSibling(directory.getFileName() + ".old");
  }

  /** Creates and opens an empty replacement. */
  public CheckpointStore createStore(RocksDbSettings settings) {
    deleteDurably(newDirectory);
    RocksDbCheckpointStore.create(newDirectory);
    // The original's meters have the same names.
    return RocksDbCheckpointStore.open(newDirectory, settings, new SimpleMeterRegistry());
  }

  /** Durably makes the flushed replacement the checkpoint store. Both must be closed. */
  public void installStore() {
    try {
      syncParent();
      renameDurably(directory, oldDirectory);
      renameDurably(newDirectory, directory);
    } catch (IOException e) {
      throw new StorageException("cannot replace " + directory + " by " + newDirectory, e);
    }
  }

  /** Deletes the store that {@link #installStore} replaced. */
  public void deleteReplacedStore() {
    deleteDurably(oldDirectory);
  }

  /** Completes an installation that a crash has interrupted. */
  void completeInstallation() throws IOException {
    if (isInstallationInterrupted()) {
      renameDurably(newDirectory, directory);
    }
  }

  /** Returns the directory of the store that is in effect. */
  Path findCurrentDirectory() {
    return isInstallationInterrupted() ? newDirectory : directory;
  }

  private boolean isInstallationInterrupted() {
    return Files.notExists(directory) && Files.exists(oldDirectory) && Files.exists(newDirectory);
  }

  /** Deletes the replacement or the replaced store that an earlier process has left. */
  void deleteUnusedStores() {
    if (Files.exists(directory)) {
      // It syncs the parent, so an installation is durable before the replaced store is deleted.
      deleteDurably(newDirectory);
      deleteReplacedStore();
    }
  }

  private void deleteDurably(Path deleted) {
    try {
      FileTrees.deleteRecursively(deleted);
      syncParent();
    } catch (IOException e) {
      throw new StorageException("cannot delete " + deleted, e);
    }
  }

  private void renameDurably(Path source, Path target) throws IOException {
    Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    syncParent();
  }

  private void syncParent() throws IOException {
    new LocalFileSystem(directory.resolveSibling("."), false).syncDirectory();
  }
}
