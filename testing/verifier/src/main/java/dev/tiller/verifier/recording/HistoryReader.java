package dev.tiller.verifier.recording;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.ObjLongConsumer;

/** Reads the files of {@link HistoryWriter}s. An instance is a cursor in one file. */
final class HistoryReader {
  private final Path file;
  private ByteBuffer chunk = ByteBuffer.allocate(1);
  private long nextChunkOffset;
  private long timeNanos;

  private HistoryReader(Path file) {
    this.file = file;
  }

  /** Passes the events of all files in {@code directory}, with their times, in time order. */
  static void readEvents(Path directory, ObjLongConsumer<RecordedEvent> consumer)
      throws IOException {
    Queue<HistoryReader> readers =
        new PriorityQueue<>(Comparator.comparingLong(reader -> reader.timeNanos));
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(directory, "*" + HistoryWriter.FILE_SUFFIX)) {
      for (Path file : files) {
        HistoryReader reader = new HistoryReader(file);
        if (reader.readEntryHeader()) {
          readers.add(reader);
        }
      }
    }
    while (!readers.isEmpty()) {
      HistoryReader reader = readers.remove();
      consumer.accept(EventCodec.decodeEvent(reader.chunk), reader.timeNanos);
      if (reader.readEntryHeader()) {
        readers.add(reader);
      }
    }
  }

  /** Returns false at the end of the file. */
  private boolean readEntryHeader() throws IOException {
    byte version = chunk.get();
    while (version == 0 && mapNextChunk()) {
      version = chunk.get();
    }
    if (version == 0) {
      return false;
    }
    if (version != HistoryWriter.FORMAT_VERSION) {
      throw new IOException(file + " has an entry with the unknown format version " + version);
    }
    timeNanos = chunk.getLong();
    return true;
  }

  private boolean mapNextChunk() throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      if (channel.size() % HistoryWriter.CHUNK_BYTES != 0) {
        throw new IOException(file + " is truncated at " + channel.size() + " bytes");
      }
      if (nextChunkOffset == channel.size()) {
        return false;
      }
      chunk =
          channel.map(FileChannel.MapMode.READ_ONLY, nextChunkOffset, HistoryWriter.CHUNK_BYTES);
      nextChunkOffset += HistoryWriter.CHUNK_BYTES;
      return true;
    }
  }
}
