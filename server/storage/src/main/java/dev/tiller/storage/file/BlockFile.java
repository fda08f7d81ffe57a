package dev.tiller.storage.file;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * A file accessed in whole blocks, with buffers from {@link FileSystem#allocateBuffer}. Methods
 * block and may be called from any thread.
 *
 * <p>A power loss keeps an arbitrary subset of the sectors written since the last {@link #sync}.
 * Each sector holds either its old or its new content; anything else is corruption.
 */
public interface BlockFile extends Closeable {
  /** Fills the remainder of {@code destination}; throws {@code EOFException} past the end. */
  void read(ByteBuffer destination, long offset) throws IOException;

  /** Writes the remainder of {@code source}, extending the file if necessary. */
  void write(ByteBuffer source, long offset) throws IOException;

  /** Makes the content and the size durable ({@code fdatasync}). */
  void sync() throws IOException;

  long getSizeBytes() throws IOException;
}
