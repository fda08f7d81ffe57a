package dev.tiller.verifier.recording;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.function.LongSupplier;

/**
 * Appends one process's events to a memory-mapped file, where they survive SIGKILL. Thread-safe.
 *
 * <p>The file consists of chunks. A chunk holds entries {@code version:int8 time_ns:int64 event}
 * and ends with a zero byte. The version is stored last, so an entry is complete or absent.
 */
final class HistoryWriter implements Closeable {
  static final String FILE_SUFFIX = ".history";
  static final byte FORMAT_VERSION = 1;
  static final int CHUNK_BYTES = 16 << 20;

  /** Exceeds the size of a commit with the maximum of 1,000 outputs. */
  private static final int MAX_ENTRY_BYTES = 64 << 10;

  private final FileChannel channel;
  private final LongSupplier clockNanos;
  private ByteBuffer chunk = ByteBuffer.allocate(0);

  HistoryWriter(Path directory, String name, LongSupplier clockNanos) throws IOException {
    this.channel = FileChannel.open(directory.resolve(name + FILE_SUFFIX), CREATE_NEW, READ, WRITE);
    this.clockNanos = clockNanos;
  }

  synchronized void appendEvent(RecordedEvent event) {
    if (chunk.remaining() < MAX_ENTRY_BYTES) {
      try {
        chunk = channel.map(FileChannel.MapMode.READ_WRITE, channel.size(), CHUNK_BYTES);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    int entryOffset = chunk.position();
    EventCodec.encodeEvent(event, chunk.position(entryOffset + 1).putLong(clockNanos.getAsLong()));
    VarHandle.storeStoreFence();
    chunk.put(entryOffset, FORMAT_VERSION);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
