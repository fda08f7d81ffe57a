package dev.tiller.backup;

import java.io.Closeable;
import java.io.IOException;

/** A file that is being written to a {@link BackupLocation}. Not thread-safe. */
public interface FileUpload extends Closeable {
  /** Appends the first {@code length} bytes of {@code bytes}. */
  void write(byte[] bytes, int length) throws IOException;

  /** Makes the whole file durable and visible. */
  void commit() throws IOException;

  /** Discards the file, unless it was committed. */
  @Override
  void close() throws IOException;
}
