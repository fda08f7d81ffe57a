package dev.tiller.replication;

import dev.tiller.replication.rows.BufferMemory;
import dev.tiller.replication.store.BackgroundRate;
import dev.tiller.storage.wal.WriteAheadLog;
import java.util.concurrent.atomic.AtomicLong;

/** The stages in which a broker resists writes that outpace its disk. Thread-safe. */
final class BackPressure {
  /** Flow control admits about 4 MiB/s at this pressure, and so takes minutes to reach 1. */
  private static final double OVERDUE_PRESSURE = 2.0 / 3;

  /** A shard with less uncommitted proceeds, so that one without a majority stops no other. */
  private static final int SHARD_ALLOWANCE_BYTES = 128 << 10;

  /** One leader's part of the broker's uncommitted batches. Owned by its shard's loop. */
  final class BatchAccount {
    private long sizeBytes;

    void setBytes(long newSizeBytes) {
      batchBytes.addAndGet(newSizeBytes - sizeBytes);
      sizeBytes = newSizeBytes;
    }
  }

  final BackgroundRate backgroundRate;

  private final ReplicationSettings.Checkpoints limits;
  private final BufferMemory memory;
  private final WriteAheadLog wal;
  private final WalWindow walWindow;
  private final int shardAllowanceBytes;

  /** The sealed and uncommitted batches of all shards that this broker leads. */
  private final AtomicLong batchBytes = new AtomicLong();

  BackPressure(ReplicationSettings settings, BufferMemory memory, WriteAheadLog wal) {
    limits = settings.checkpoints();
    shardAllowanceBytes = Math.min(SHARD_ALLOWANCE_BYTES, settings.maxBatchBytes());
    this.memory = memory;
    this.wal = wal;
    backgroundRate = new BackgroundRate(settings.tickMs());
    walWindow = new WalWindow(limits, settings.tickMs());
  }

  /** Call it once per tick, on one thread. */
  void onTick() {
    walWindow.recordDurablePosition(wal.getDurablePosition());
    backgroundRate.updateRate(
        getLogDelayMs(), (double) walWindow.getBytesPerS(), getCheckpointPressure());
  }

  /**
   * Returns how much waits for the WAL or for a checkpoint, from 0 to the 1 at which sends are
   * refused. One checkpoint's buffers count as 0.
   */
  double getPressure() {
    return Math.max(wal.getPendingFraction(walWindow.getSizeBytes()), getCheckpointPressure());
  }

  /** Returns how long a write waits behind others in the WAL. */
  double getLogDelayMs() {
    return wal.getDelayMs(getLogBytesPerS());
  }

  long getLogBytesPerS() {
    return walWindow.getBytesPerS();
  }

  /** Returns whether sends are heavily throttled or refused until a checkpoint completes. */
  boolean isCheckpointOverdue() {
    return getCheckpointPressure() >= OVERDUE_PRESSURE;
  }

  /** Returns whether leaders should refuse sends. */
  boolean shouldRefuseSends() {
    return getPressure() >= 1;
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

  /** Returns whether the requests of a shard with {@code uncommittedBytes} should wait. */
  boolean isBatchMemoryFull(long uncommittedBytes) {
    return uncommittedBytes >= shardAllowanceBytes
        && batchBytes.get() > limits.maxBufferBytes() / 2;
  }

  private double getCheckpointPressure() {
    return 2.0
        * (memory.getWriteBufferBytes() - limits.bufferBytes())
        / (limits.maxBufferBytes() - limits.bufferBytes());
  }
}
