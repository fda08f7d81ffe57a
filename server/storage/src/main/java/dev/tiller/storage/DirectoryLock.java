package dev.tiller.storage;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/** Excludes other processes, and other users in this one, from a directory. Thread-safe. */
final class DirectoryLock implements Closeable {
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
    Path realPath = directory.toRealPath();
    synchronized (LOCKED_CHANNELS) {
      if (LOCKED_CHANNELS.containsKey(realPath)) {
        throw new IOException("this process already holds its lock");
      }
      FileChannel channel = FileChannel.open(realPath.resolve("lock"), CREATE, WRITE);
      try {
        if (channel.tryLock() == null) {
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
