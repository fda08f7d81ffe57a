package dev.tiller.replication.rows;

import java.util.concurrent.atomic.AtomicLong;

/** Creates the write buffers of one broker and counts their memory. Thread-safe. */
public final class BufferMemory {
  private final long hashSeed;
  private final AtomicLong activeBytes = new AtomicLong();
  private final AtomicLong totalBytes = new AtomicLong();

  public BufferMemory(long hashSeed) {
    this.hashSeed = hashSeed;
  }

  /** Returns the secret seed of the hashes of row keys. */
  public long getHashSeed() {
    return hashSeed;
  }

  /** Returns the size of the buffers that still take mutations. */
  public long getActiveBytes() {
    return activeBytes.get();
  }

  /** Returns the size of the active and the frozen buffers. */
  public long getTotalBytes() {
    return totalBytes.get();
  }

  WriteBuffer createBuffer() {
    return new WriteBuffer(hashSeed);
  }

  void onBufferGrown(long addedBytes) {
    activeBytes.addAndGet(addedBytes);
    totalBytes.addAndGet(addedBytes);
  }

  void onBufferFrozen(WriteBuffer buffer) {
    activeBytes.addAndGet(-buffer.getSizeBytes());
  }

  void onBufferReleased(WriteBuffer buffer) {
    totalBytes.addAndGet(-buffer.getSizeBytes());
  }
}
