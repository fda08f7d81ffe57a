package dev.tiller.storage.wal;

import dev.tiller.storage.file.FileSystem;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.function.Supplier;

/** The reusable I/O buffers of batches. The caller provides mutual exclusion. */
final class BatchBuffers implements Supplier<ByteBuffer> {
  private final FileSystem fileSystem;
  private final int bufferBytes;
  private final long maxIdleCount;
  private final ArrayDeque<ByteBuffer> idleBuffers = new ArrayDeque<>();

  BatchBuffers(WalSettings settings, FileSystem fileSystem) {
    this.fileSystem = fileSystem;
    bufferBytes = settings.bufferBytes();
    // A fast disk's window exceeds maxPendingBytes, and direct memory is freed only by GC.
    maxIdleCount = 6 * (settings.maxPendingBytes() / bufferBytes + 1);
  }

  /** Returns the most recently used buffer, or a new one. */
  @Override
  public ByteBuffer get() {
    return idleBuffers.isEmpty() ? fileSystem.allocateBuffer(bufferBytes) : idleBuffers.pop();
  }

  void recycleBuffers(Batch writtenBatch) {
    for (ByteBuffer buffer : writtenBatch.buffers()) {
      if (idleBuffers.size() < maxIdleCount) {
        idleBuffers.push(buffer);
      }
    }
  }
}
