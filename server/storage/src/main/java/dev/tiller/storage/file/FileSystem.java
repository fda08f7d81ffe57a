package dev.tiller.storage.file;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/** The files of one directory. Methods block and may be called from any thread. */
public interface FileSystem {
  /** Returns the file names in ascending order. */
  List<String> listFiles() throws IOException;

  /** Opens a file, creating it if absent. Creation is durable after {@link #syncDirectory}. */
  BlockFile openFile(String name) throws IOException;

  /** Opens a file like {@link #openFile}, for reads and writes through the page cache. */
  default BlockFile openCachedFile(String name) throws IOException {
    return openFile(name);
  }

  /**
   * Extends an empty file to {@code sizeBytes} of zeros and reserves their space, without writing
   * them. That is durable after a sync. Returns false if the caller must write the zeros instead.
   */
  default boolean allocateSpace(String name, long sizeBytes) throws IOException {
    return false;
  }

  /** Deletes a file if it exists. Deletion is durable after {@link #syncDirectory}. */
  void deleteFile(String name) throws IOException;

  /** Makes all earlier creations and deletions durable. */
  void syncDirectory() throws IOException;

  /** Returns the content of a file written by {@link #replaceFile}. */
  byte[] readFile(String name) throws IOException;

  /** Creates or replaces a small file atomically and durably. */
  void replaceFile(String name, byte[] content) throws IOException;

  /** Allocates a zeroed buffer that meets the memory alignment that {@link BlockFile} requires. */
  ByteBuffer allocateBuffer(int capacityBytes);

  /**
   * Reads the byte at {@code offset} of an existing file {@code readCount} times, and throws if a
   * read fails. An implementation with a page cache bypasses it.
   */
  default void probeDisk(String name, long offset, int readCount) throws IOException {
    try (BlockFile file = openFile(name)) {
      for (int count = 0; count < readCount; count++) {
        file.read(allocateBuffer(1), offset);
      }
    }
  }
}
