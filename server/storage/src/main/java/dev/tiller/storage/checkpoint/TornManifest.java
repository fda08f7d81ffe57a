package dev.tiller.storage.checkpoint;

import dev.tiller.storage.FileTrees;
import dev.tiller.storage.StorageException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * A MANIFEST whose last record lost sectors in a power loss. RocksDB refuses it until that record
 * is removed.
 *
 * @param intactBytes the offset of that record
 */
record TornManifest(Path file, long intactBytes) {
  /** Removes the torn record. */
  void truncateFile() {
    try {
      truncateFile(file);
    } catch (IOException e) {
      throw new StorageException("cannot remove the torn record of " + file, e);
    }
  }

  /**
   * Returns a temporary directory with links to the store's files and an intact copy of the
   * MANIFEST, for a reader that must change no file. The caller deletes it.
   */
  Path createIntactView() {
    try {
      Path view = Files.createTempDirectory("tiller-store-");
      try (DirectoryStream<Path> storeFiles = Files.newDirectoryStream(file.getParent())) {
        for (Path storeFile : storeFiles) {
          Path target = view.resolve(storeFile.getFileName());
          if (storeFile.equals(file)) {
            Files.write(target, Files.readAllBytes(file));
            truncateFile(target);
          } else {
            Files.createSymbolicLink(target, storeFile.toAbsolutePath());
          }
        }
      } catch (IOException e) {
        FileTrees.deleteRecursively(view);
        throw e;
      }
      return view;
    } catch (IOException e) {
      throw new StorageException("cannot copy the torn " + file + " to java.io.tmpdir", e);
    }
  }

  private void truncateFile(Path manifestFile) throws IOException {
    try (FileChannel channel = FileChannel.open(manifestFile, StandardOpenOption.WRITE)) {
      channel.truncate(intactBytes).force(true);
    }
  }
}
