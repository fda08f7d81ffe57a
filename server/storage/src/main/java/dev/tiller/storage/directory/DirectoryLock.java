package dev.tiller.storage.directory;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Excludes other processes, and other users in this one, from a directory. Thread-safe. */
final class DirectoryLock implements Closeable {
  private static final String FILE_NAME = "lock";

  /**
   * By real path. Closing any descriptor of a file releases the process's lock on it, so a second
   * user must be refused before it opens the file. Guarded by its own monitor.
   */
  private static final Map<Path, FileChannel> LOCKED_CHANNELS = new HashMap<>();

  private final Path realPath;
  private final FileChannel channel;

  private DirectoryLock(Path realPath, FileChannel channel) {
    this.realPath = realPath;
    this.channel = channel;
  }

  static DirectoryLock acquireLock(Path directory) throws IOException {
    return acquireLock(directory, /* isShared= */ false);
  }

  /** Excludes writers without changing a file. Returns null if the directory has no lock file. */
  static @Nullable DirectoryLock acquireSharedLock(Path directory) throws IOException {
    return Files.exists(directory.resolve(FILE_NAME))
        ? acquireLock(directory, /* isShared= */ true)
        : null;
  }

  private static DirectoryLock acquireLock(Path directory, boolean isShared) throws IOException {
    Path realPath = directory.toRealPath();
    synchronized (LOCKED_CHANNELS) {
      if (LOCKED_CHANNELS.containsKey(realPath)) {
        throw new IOException("this process already holds its lock");
      }
      FileChannel channel =
          FileChannel.open(
              realPath.resolve(FILE_NAME), isShared ? Set.of(READ) : Set.of(CREATE, WRITE));
      try {
        if (channel.tryLock(0, Long.MAX_VALUE, isShared) == null) {
          throw new IOException("another process holds its lock");
        }
      } catch (IOException | RuntimeException e) {
        channel.close();
        throw e;
      }
      LOCKED_CHANNELS.put(realPath, channel);
      return new DirectoryLock(realPath, channel);
    }
  }

  @Override
  public void close() throws IOException {
    synchronized (LOCKED_CHANNELS) {
      LOCKED_CHANNELS.remove(realPath, channel);
      channel.close();
    }
  }
}
