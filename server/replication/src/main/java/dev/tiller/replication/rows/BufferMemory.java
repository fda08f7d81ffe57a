package dev.tiller.replication.rows;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Creates the write buffers of one broker and counts their memory and that of held entries.
 * Thread-safe.
 */
public final class BufferMemory {
  private final long hashSeed;
  private final AtomicLong activeBytes = new AtomicLong();
  private final AtomicLong writeBufferBytes = new AtomicLong();
  private final AtomicLong heldBytes = new AtomicLong();

  private volatile ReferencePolicy referencePolicy = ReferencePolicy.REPLAY;

  public BufferMemory(long hashSeed) {
    this.hashSeed = hashSeed;
  }

  public void setReferencePolicy(ReferencePolicy policy) {
    referencePolicy = policy;
  }

  ReferencePolicy getReferencePolicy() {
    return referencePolicy;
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
  public long getWriteBufferBytes() {
    return writeBufferBytes.get();
  }

  /** Returns the memory that held entries keep in use, including the rest of their frames. */
  public long getHeldBytes() {
    return heldBytes.get();
  }

  /** Returns the memory of the held entries and of all buffers. */
  public long getTotalBytes() {
    return getHeldBytes() + getWriteBufferBytes();
  }

  /**
   * Returns whether held entries are within their limit, which falls from {@code maxHeldBytes} to 0
   * as the buffers grow to twice that size. They therefore never cause back-pressure.
   */
  boolean canHoldEntries(long maxHeldBytes) {
    return getHeldBytes() + getWriteBufferBytes() / 2 < maxHeldBytes;
  }

  void addHeldBytes(long addedBytes) {
    heldBytes.addAndGet(addedBytes);
  }

  WriteBuffer createBuffer() {
    return new WriteBuffer(hashSeed);
  }

  void onBufferGrown(long addedBytes) {
    activeBytes.addAndGet(addedBytes);
    writeBufferBytes.addAndGet(addedBytes);
  }

  void onBufferFrozen(WriteBuffer buffer) {
    activeBytes.addAndGet(-buffer.getSizeBytes());
  }

  void onBufferReleased(WriteBuffer buffer) {
    writeBufferBytes.addAndGet(-buffer.getSizeBytes());
  }
}
