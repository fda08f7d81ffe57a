package dev.tiller.replication;

import dev.tiller.replication.rows.BufferMemory;
import dev.tiller.storage.wal.WriteAheadLog;

/** The three stages in which a broker resists writes that outpace its disk. Thread-safe. */
final class BackPressure {
  private final ReplicationSettings.Checkpoints limits;
  private final BufferMemory memory;
  private final WriteAheadLog wal;

  BackPressure(ReplicationSettings.Checkpoints limits, BufferMemory memory, WriteAheadLog wal) {
    this.limits = limits;
    this.memory = memory;
    this.wal = wal;
  }

  /** Returns whether leaders should refuse sends. */
  boolean shouldRefuseSends() {
    return wal.isBackPressured()
        || memory.getTotalBytes() >= (limits.bufferBytes() + limits.maxBufferBytes()) / 2;
  }

  /**
   * Returns whether leaders should stop proposing and followers stop acknowledging, which fills
   * their leaders' windows.
   */
  boolean shouldPauseReplication() {
    return memory.getTotalBytes() >= limits.maxBufferBytes();
  }

  /** Returns whether leaders should hold their batches. Followers commit without a stalled WAL. */
  boolean shouldPauseProposals() {
    return shouldPauseReplication() || shouldDropEntries();
  }

  /** Returns whether to drop incoming entries: the windows of many leaders can exceed the heap. */
  boolean shouldDropEntries() {
    long unflushedBytes = wal.getAppendPosition() - wal.getDurablePosition();
    long excessBytes = memory.getTotalBytes() - limits.maxBufferBytes();
    return Math.max(unflushedBytes, excessBytes) > limits.maxBufferBytes() / 2;
  }
}
