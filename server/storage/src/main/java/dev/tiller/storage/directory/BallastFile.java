package dev.tiller.storage.directory;

import dev.tiller.storage.StorageException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Occupies the space that RocksDB needs to open, so that a broker starts on a full volume. */
final class BallastFile {
  private static final Logger LOG = LoggerFactory.getLogger(BallastFile.class);
  private static final int SIZE_BYTES = 4 << 20;

  private BallastFile() {}

  /** Deletes the file at {@code path}, runs {@code action}, and writes as much again as fits. */
  static <T> T runWithReleasedSpace(Path path, Supplier<T> action) {
    try {
      Files.deleteIfExists(path);
    } catch (IOException e) {
      throw new StorageException("cannot delete " + path, e);
    }
    try {
      return action.get();
    } finally {
      writeFile(path);
    }
  }

  private static void writeFile(Path path) {
    long freeBytes = path.resolveSibling(".").toFile().getUsableSpace();
    byte[] content = new byte[(int) Math.min(SIZE_BYTES, freeBytes / 4 * 3)];
    // A compressing file system would store no zeros.
    new SplittableRandom(0).nextBytes(content);
    try {
      Files.write(path, content);
    } catch (IOException e) {
      LOG.warn("Cannot write {}; the next start needs free space on the volume", path, e);
    }
  }
}
