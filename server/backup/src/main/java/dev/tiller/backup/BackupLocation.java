package dev.tiller.backup;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.NoSuchFileException;
import java.util.List;

/**
 * Stores the files of any number of backups. A path has the form {@code DIRECTORY/NAME}. Methods
 * block, and may be called from any thread. {@code toString} returns the location as users write
 * it.
 */
public interface BackupLocation extends AutoCloseable {
  /** Starts a file, which no reader sees before {@link FileUpload#commit}. */
  FileUpload createFile(String path) throws IOException;

  /** Opens a file, or throws {@link NoSuchFileException}. */
  InputStream openFile(String path) throws IOException;

  /** Returns the names of the directories, in any order. */
  List<String> listDirectories() throws IOException;

  /** Makes the running and later calls fail soon, where the storage allows that. */
  default void cancelRequests() {}

  @Override
  default void close() {}
}
