package dev.tiller.replication.store;

import dev.tiller.storage.OutOfSpaceException;
import dev.tiller.storage.StorageException;
import dev.tiller.storage.file.FileSystem;
import java.io.IOException;

/**
 * A file whose presence says that this broker is the only voter of some shard, so that its data
 * must not be quarantined. It is separate from the WAL's records and the checkpoint store because
 * it is needed when those are unreadable. Methods block; one thread at a time may change it.
 */
public final class SoleCopyMarker {
  private static final String FILE_NAME = "sole-copy";

  private final FileSystem fileSystem;
  private volatile boolean isPresent;

  /** Reads the marker's state from {@code fileSystem}. */
  public SoleCopyMarker(FileSystem fileSystem) {
    this.fileSystem = fileSystem;
    try {
      isPresent = fileSystem.listFiles().contains(FILE_NAME);
    } catch (IOException e) {
      throw new StorageException("cannot list the WAL directory", e);
    }
  }

  /** Returns the error with which a broker stops when {@code damage} affects an only replica. */
  public static StorageException createFailure(RuntimeException damage) {
    return new StorageException(
        "the only replica of a shard is corrupt; its files were left in place", damage);
  }

  public boolean isPresent() {
    return isPresent;
  }

  /** Durably creates or deletes the marker. */
  public void setPresent(boolean shouldBePresent) {
    if (shouldBePresent == isPresent) {
      return;
    }
    try {
      if (shouldBePresent) {
        fileSystem.replaceFile(FILE_NAME, new byte[] {1});
      } else {
        fileSystem.deleteFile(FILE_NAME);
        fileSystem.syncDirectory();
      }
    } catch (IOException e) {
      throw OutOfSpaceException.wrapFailure("cannot update the file " + FILE_NAME, e);
    }
    isPresent = shouldBePresent;
  }
}
