package dev.tiller.replication;

import dev.tiller.replication.rows.ReferencePolicy;
import dev.tiller.replication.store.DiskMonitor;
import dev.tiller.replication.store.OpenStorage;

/**
 * The policy of a running broker, whose write buffers start a checkpoint at {@code bufferBytes}.
 */
record LiveReferencePolicy(OpenStorage storage, DiskMonitor disk, long bufferBytes)
    implements ReferencePolicy {
  /** Copying a smaller value to three stores is cheaper than one read of the WAL. */
  private static final int MIN_VALUE_BYTES = 256;

  /** Small write buffers lower that size, so that they hold this many copies. */
  private static final int MIN_COPY_COUNT = 256;

  /** Otherwise one slow queue would keep every segment that the other queues fill. */
  @Override
  public boolean isLogDense() {
    return storage.getWal().isDense();
  }

  @Override
  public void recordValueBytes(long sizeBytes) {
    storage.getWal().recordValueBytes(sizeBytes);
  }

  /** A damaged store is not swept, so its references would keep every segment. */
  @Override
  public int getMinValueBytes() {
    return disk.canArchiveSegments() && !storage.getStore().isDamaged()
        ? (int) Math.max(1, Math.min(MIN_VALUE_BYTES, bufferBytes / MIN_COPY_COUNT))
        : Integer.MAX_VALUE;
  }
}
