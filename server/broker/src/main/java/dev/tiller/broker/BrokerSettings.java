package dev.tiller.broker;

import dev.tiller.controller.ControlSettings;
import dev.tiller.protocol.routing.RouterSettings;
import dev.tiller.queue.runtime.QueueServiceSettings;
import dev.tiller.replication.ReplicationSettings;
import dev.tiller.storage.checkpoint.RocksDbSettings;
import dev.tiller.storage.wal.WalSettings;

/**
 * Every size and interval of a broker.
 *
 * @param loopCount the number of event loops that own shards and connections
 * @param readThreadCount the number of concurrent disk reads
 * @param maxPendingSendBytes the size of all sends that are not yet in a log at which further ones
 *     are refused
 * @param maxPendingCommitBytes the same for commits with outputs or state
 * @param queueMemoryBytes the heap for the keys, leases, states and sessions of the shards led here
 * @param minGridBrokers the cluster size from which small transfers take two hops, which saves most
 *     of their packets but sends their bodies twice (journal/transfer-grid.md)
 * @param bufferedWal writes the log through the page cache on every file system. It is off because
 *     direct I/O flushes faster (journal/write-ahead-log.md). Turn it on to test power loss with a
 *     tool that discards only cached writes.
 */
public record BrokerSettings(
    int loopCount,
    int readThreadCount,
    long maxPendingSendBytes,
    long maxPendingCommitBytes,
    long queueMemoryBytes,
    int minGridBrokers,
    boolean bufferedWal,
    QueueServiceSettings queue,
    ControlSettings control,
    ReplicationSettings replication,
    RouterSettings router,
    WalSettings wal,
    RocksDbSettings store) {
  /** Sized for 4 cores and at least 1 GiB of heap. */
  public static final BrokerSettings DEFAULT =
      new BrokerSettings(
          4,
          8,
          128L << 20,
          Runtime.getRuntime().maxMemory() / 16,
          HeapBudgets.getDefaultQueueBytes(Runtime.getRuntime().maxMemory()),
          100,
          false,
          QueueServiceSettings.DEFAULT,
          ControlSettings.DEFAULT,
          ReplicationSettings.DEFAULTS,
          RouterSettings.DEFAULT,
          WalSettings.DEFAULTS,
          RocksDbSettings.DEFAULTS);

  private static final int MAX_THREAD_COUNT = 256;

  public BrokerSettings {
    if (Math.min(loopCount, readThreadCount) < 1
        || Math.max(loopCount, readThreadCount) > MAX_THREAD_COUNT) {
      throw new IllegalArgumentException(
          "loopCount (%d) and readThreadCount (%d) must be from 1 to %d"
              .formatted(loopCount, readThreadCount, MAX_THREAD_COUNT));
    }
    if (maxPendingSendBytes < 1 || maxPendingCommitBytes < 1 || queueMemoryBytes < 1) {
      throw new IllegalArgumentException(
          ("maxPendingSendBytes (%d), maxPendingCommitBytes (%d) and queueMemoryBytes (%d)"
                  + " must be positive")
              .formatted(maxPendingSendBytes, maxPendingCommitBytes, queueMemoryBytes));
    }
  }
}
