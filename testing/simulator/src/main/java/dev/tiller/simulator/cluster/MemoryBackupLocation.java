package dev.tiller.simulator.cluster;

import dev.tiller.backup.BackupLocation;
import dev.tiller.backup.FileUpload;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The backup location of a simulation, whichever one a request names. */
public final class MemoryBackupLocation implements BackupLocation {
  private final NavigableMap<String, byte[]> files = new TreeMap<>();
  private String failingPathPart = "";
  private int failureCount;
  private Runnable readListener = () -> {};

  /** Returns the committed files by path, which a test may change. */
  public NavigableMap<String, byte[]> getFiles() {
    return files;
  }

  /** Makes the next {@code count} files fail whose paths contain {@code pathPart}. */
  public void failWrites(String pathPart, int count) {
    failingPathPart = pathPart;
    failureCount = count;
  }

  /** Runs {@code listener} whenever a file is opened. */
  public void setReadListener(Runnable listener) {
    readListener = listener;
  }

  @Override
  public FileUpload createFile(String path) throws IOException {
    if (failureCount > 0 && path.contains(failingPathPart)) {
      failureCount--;
      throw new IOException("simulated failure of " + path);
    }
    ByteArrayOutputStream content = new ByteArrayOutputStream();
    return new FileUpload() {
      @Override
      public void write(byte[] bytes, int length) {
        content.write(bytes, 0, length);
      }

      @Override
      public void commit() {
        files.put(path, content.toByteArray());
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public InputStream openFile(String path) throws IOException {
    readListener.run();
    byte[] content = files.get(path);
    if (content == null) {
      throw new NoSuchFileException(path);
    }
    return new ByteArrayInputStream(content);
  }

  @Override
  public List<String> listDirectories() {
    return files.keySet().stream()
        .map(path -> path.substring(0, path.indexOf('/')))
        .distinct()
        .toList();
  }

  @Override
  public String toString() {
    return "memory";
  }
}
