package dev.tiller.storage.checkpoint;

import dev.tiller.storage.StorageException;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.RocksDB;

/** Loads RocksDB's native library. Thread-safe. */
final class RocksDbLibrary {
  private static boolean loaded;

  private RocksDbLibrary() {}

  /**
   * Extracts the library to the temporary directory, which works while the data disk is full. If
   * that directory is read-only or mounted noexec, extracts it beside {@code storeDirectory}.
   */
  static synchronized void loadLibrary(Path storeDirectory) {
    if (loaded) {
      return;
    }
    try {
      loadFromDirectory(Files.createTempDirectory("tiller-rocksdb-"));
    } catch (IOException | UnsatisfiedLinkError temporaryFailure) {
      try {
        loadFromDirectory(Files.createDirectories(storeDirectory.resolveSibling("library.tmp")));
      } catch (IOException | UnsatisfiedLinkError failure) {
        throw new StorageException(
            ("cannot load RocksDB's library from java.io.tmpdir (%s) or from the data directory (%s);"
                    + " add -Djava.io.tmpdir=DIR to TILLER_JAVA_OPTS, where DIR is writable and not mounted noexec")
                .formatted(temporaryFailure, failure));
      }
    }
    loaded = true;
  }

  /**
   * Deletes the extracted file at once. The binding deletes it only at a normal exit, so each
   * killed process would leave a copy.
   */
  private static void loadFromDirectory(Path directory) throws IOException {
    try {
      NativeLibraryLoader.getInstance().loadLibrary(directory.toString());
      RocksDB.loadLibrary();
    } finally {
      try (DirectoryStream<Path> files = Files.newDirectoryStream(directory)) {
        for (Path file : files) {
          Files.delete(file);
        }
      }
      Files.delete(directory);
    }
  }
}
