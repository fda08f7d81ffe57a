package dev.tiller.verifier.fault;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Reverts unsynced writes from the undo logs whose format {@code disk.c} defines. */
final class UndoLogs {
  private static final int SECTOR_BYTES = 512;

  private record Overwrite(long offset, ByteBuffer oldContent) {}

  private final RandomGenerator random;
  private final double lossFraction;

  /** Loses {@code lossFraction} of the appended bytes, and of the overwritten sectors at random. */
  UndoLogs(RandomGenerator random, double lossFraction) {
    this.random = random;
    this.lossFraction = lossFraction;
  }

  /** Applies the undo log of every file in {@code dataDirectory}; returns the bytes reverted. */
  long revertFiles(Path dataDirectory, Path undoDirectory) throws IOException {
    long revertedBytes = 0;
    try (Stream<Path> paths = Files.walk(Files.createDirectories(dataDirectory))) {
      for (Path path : paths.filter(Files::isRegularFile).toList()) {
        Path undoLog = undoDirectory.resolve(Files.getAttribute(path, "unix:ino").toString());
        if (Files.exists(undoLog)) {
          revertedBytes += revertFile(path, ByteBuffer.wrap(Files.readAllBytes(undoLog)));
        }
      }
    }
    return revertedBytes;
  }

  private long revertFile(Path path, ByteBuffer undoLog) throws IOException {
    if (undoLog.remaining() < Long.BYTES) {
      return 0;
    }
    long syncedSize = undoLog.order(ByteOrder.nativeOrder()).getLong();
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      long revertedBytes = 0;
      for (Overwrite overwrite : readOverwritesNewestFirst(undoLog)) {
        revertedBytes += revertSectors(file, overwrite);
      }
      long truncatedBytes = Math.round(Math.max(0, file.length() - syncedSize) * lossFraction);
      file.setLength(file.length() - truncatedBytes);
      return revertedBytes + truncatedBytes;
    }
  }

  /** Ignores an incomplete last entry, whose write the killed process never started. */
  private static Deque<Overwrite> readOverwritesNewestFirst(ByteBuffer undoLog) {
    Deque<Overwrite> overwrites = new ArrayDeque<>();
    while (undoLog.remaining() >= 2 * Long.BYTES) {
      long offset = undoLog.getLong();
      int length = Math.toIntExact(undoLog.getLong());
      if (undoLog.remaining() < length) {
        break;
      }
      overwrites.addFirst(new Overwrite(offset, undoLog.slice(undoLog.position(), length)));
      undoLog.position(undoLog.position() + length);
    }
    return overwrites;
  }

  private long revertSectors(RandomAccessFile file, Overwrite overwrite) throws IOException {
    ByteBuffer content = overwrite.oldContent();
    long revertedBytes = 0;
    for (int index = 0; index < content.limit(); ) {
      long offset = overwrite.offset() + index;
      int length = (int) Math.min(content.limit() - index, SECTOR_BYTES - offset % SECTOR_BYTES);
      if (random.nextDouble() < lossFraction) {
        file.seek(offset);
        file.write(content.array(), content.arrayOffset() + index, length);
        revertedBytes += length;
      }
      index += length;
    }
    return revertedBytes;
  }
}
