package dev.tiller.simulator.disk;

import com.google.protobuf.ByteString;
import dev.tiller.shard.KeyRange;
import dev.tiller.simulator.runtime.Scheduler;
import dev.tiller.simulator.runtime.Work;
import dev.tiller.storage.CorruptionException;
import dev.tiller.storage.OutOfSpaceException;
import dev.tiller.storage.checkpoint.CheckpointStore;
import dev.tiller.storage.file.FileSystem;
import dev.tiller.storage.wal.WalSettings;
import java.io.IOException;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One broker's data, which outlives its processes, and the faults of its disk. */
public final class SimulatedDisk {
  /** The unit that a power loss keeps or loses whole. */
  public static final int SECTOR_BYTES = 32;

  /** The free space of a disk that is not filling up. */
  public static final long AMPLE_FREE_BYTES = 1L << 40;

  /** A failure that a fault caused, after which the broker is right to halt. */
  private static final class InjectedException extends IOException {
    InjectedException(String message) {
      super(message);
    }
  }

  private final Scheduler scheduler;
  private SimulatedFileSystem files = new SimulatedFileSystem(this);
  private SimulatedStore store = new SimulatedStore(this);
  private SimulatedFileSystem backupFiles = new SimulatedFileSystem(this);
  private SimulatedStore backupStore = new SimulatedStore(this);
  private long freeBytes = AMPLE_FREE_BYTES;
  private long capacityBytes = Long.MAX_VALUE;
  private boolean syncFailing;
  private boolean bitFlipped;
  private boolean hadRecordDamaged;
  private @Nullable SimulatedStore replacementStore;

  public SimulatedDisk(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  public FileSystem getFileSystem() {
    return files;
  }

  public CheckpointStore getStore() {
    return store;
  }

  public CheckpointStore createReplacementStore() {
    if (!bitFlipped && !hadRecordDamaged) {
      scheduler.reportViolation("a broker found damage on a disk that was never corrupted");
    }
    replacementStore = new SimulatedStore(this);
    return replacementStore;
  }

  public void installReplacementStore() {
    store = Objects.requireNonNull(replacementStore).copyDurableContent();
  }

  /** Loses what was only in the process's memory, and with the power also unsynced writes. */
  public void applyCrash(boolean powerLost) {
    store = store.copyAfterCrash(scheduler.getRandom());
    if (powerLost) {
      scheduler.addCount("fault.torn-write", files.losePower(scheduler.getRandom()));
    }
  }

  public void eraseData() {
    files = new SimulatedFileSystem(this);
    store = new SimulatedStore(this);
  }

  public void takeBackup() {
    if (!bitFlipped) {
      backupFiles = files.copyDurableContent();
      backupStore = store.copyDurableContent();
    }
  }

  public void restoreBackup() {
    files = backupFiles.copyDurableContent();
    store = backupStore.copyDurableContent();
  }

  public void flipBit() {
    bitFlipped = true;
    if (scheduler.drawChance(0.2)) {
      corruptStore();
    } else {
      files.flipBit(scheduler.getRandom());
    }
  }

  /** Flips a bit without which the checkpoint store does not open. */
  public void corruptStore() {
    bitFlipped = true;
    store.markCorrupt();
  }

  /**
   * Makes one checkpointed row of {@code range} unreadable, unless all are in {@code usedKeys}, and
   * adds it there.
   */
  public void damageRow(KeyRange range, Set<ByteString> usedKeys) {
    hadRecordDamaged = true;
    store.damageRow(range, usedKeys, scheduler.getRandom());
  }

  /** Flips a bit in a recent WAL record of a shard. The broker must be stopped. */
  public void damageWalRecord(int shardId, WalSettings settings) {
    hadRecordDamaged = true;
    new WalDamage(files, settings, new SimulatedDisk(scheduler))
        .flipBitInRecord(shardId, scheduler.getRandom());
  }

  public boolean hasDamagedRows() {
    return store.hasDamagedRows();
  }

  public boolean hadBitFlipped() {
    return bitFlipped;
  }

  public void setSyncFailing(boolean failing) {
    syncFailing = failing;
  }

  public void setFreeBytes(long byteCount) {
    freeBytes = byteCount;
  }

  /** Makes the free space fall as the files and rows approach {@code byteCount}. */
  public void setCapacityBytes(long byteCount) {
    capacityBytes = byteCount;
  }

  /** Returns whether an injected fault explains a broker's fatal error. */
  public boolean explainsError(Throwable error) {
    // A full disk explains only the failure to initialize an empty one.
    return error instanceof InjectedException
        || (error instanceof IOException failure
            && OutOfSpaceException.isOutOfSpace(failure)
            && files.getSizeBytes() == 0)
        || (error instanceof CorruptionException && bitFlipped)
        || (error.getCause() != null && explainsError(error.getCause()));
  }

  public long getFreeBytes() {
    return Math.min(freeBytes, computeUnusedCapacityBytes());
  }

  private long computeUnusedCapacityBytes() {
    return capacityBytes == Long.MAX_VALUE
        ? capacityBytes
        : Math.max(0, capacityBytes - files.getSizeBytes() - store.getUsage().fileBytes());
  }

  /** Returns whether a compaction has read the whole store since the last flush. */
  boolean drawCompaction() {
    return scheduler.drawChance(0.2);
  }

  void chargeWork(Work work, long count) {
    scheduler.chargeWork(work, count);
  }

  void checkSync() throws IOException {
    chargeWork(Work.DISK_SYNC, 1);
    if (syncFailing) {
      throw new InjectedException("input/output error");
    }
  }

  void checkFreeSpace(long requiredBytes) throws IOException {
    if (freeBytes == 0 || computeUnusedCapacityBytes() < requiredBytes) {
      throw new IOException("no space left on device");
    }
  }
}
