package dev.tiller.storage.checkpoint;

import dev.tiller.storage.StorageException;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.RocksDB;

/** Loads RocksDB's native library. */
final class RocksDbLibrary {
  private RocksDbLibrary() {}

  /**
   * Loads the library and deletes the extracted file at once. The binding deletes it only at a
   * normal exit, so each killed process would leave a copy in the temporary directory.
   */
  static void load() {
    try {
      Path directory = Files.createTempDirectory("tiller-rocksdb-");
      NativeLibraryLoader.getInstance().loadLibrary(directory.toString());
      RocksDB.loadLibrary();
      try (DirectoryStream<Path> files = Files.newDirectoryStream(directory)) {
        for (Path file : files) {
          Files.delete(file);
        }
      }
      Files.delete(directory);
    } catch (IOException e) {
      throw new StorageException("cannot extract RocksDB's library to java.io.tmpdir", e);
    }
  }
}
