package dev.tiller.broker;

import dev.tiller.broker.request.RequestDispatcher;
import dev.tiller.controller.ControlSettings;
import dev.tiller.protocol.routing.RouterSettings;
import dev.tiller.queue.runtime.QueueServiceSettings;
import dev.tiller.replication.ReplicationSettings;
import dev.tiller.settings.Setting;
import dev.tiller.settings.SettingDefaults;
import dev.tiller.settings.SettingGroup;
import dev.tiller.storage.checkpoint.RocksDbSettings;
import dev.tiller.storage.wal.WalSettings;
import java.util.Map;

/** Every size and interval of a broker. */
public record BrokerSettings(
    @Setting(
            name = "loop-count",
            defaultValue = "One per core; at most 16, and beyond 4 one per 256 MiB of heap",
            isComputed = true,
            max = "256",
            isPublic = true,
            description =
                "Event loops. Lower it if the broker shares its cores with other " + "processes.")
        int loopCount,
    @Setting(
            name = "read-thread-count",
            defaultValue = "8",
            max = "256",
            description = "Concurrent disk reads.")
        int readThreadCount,
    @Setting(
            name = "max-pending-send-bytes",
            defaultValue = "128 MiB",
            description =
                "The size of all sends that are not yet in a log at which further ones "
                    + "are refused.")
        long maxPendingSendBytes,
    @Setting(
            name = "max-pending-commit-bytes",
            defaultValue = "A sixteenth of the heap",
            isComputed = true,
            description =
                "The size of all commits with outputs or state that are not yet in a log "
                    + "at which further ones are refused.")
        long maxPendingCommitBytes,
    @Setting(
            name = "queue-memory-bytes",
            defaultValue = "45% of the heap",
            isComputed = true,
            min = "1 MiB",
            isPublic = true,
            description =
                "Holds keys, leases, states and sessions. Prefer a larger heap to raising" + " it.")
        long queueMemoryBytes,
    @Setting(
            name = "min-grid-brokers",
            defaultValue = "100",
            isPublic = true,
            description =
                "The cluster size from which small transfers [take two "
                    + "hops](internals/architecture.md#saving-packets). Raise it if bytes "
                    + "between zones cost more than packets.")
        int minGridBrokers,
    // Off because direct I/O flushes faster (journal/write-ahead-log.md).
    @Setting(
            name = "buffered-wal",
            defaultValue = "false",
            isPublic = true,
            description =
                "Writes the log through the page cache, which is slower. For testing "
                    + "power loss with a tool that discards only cached writes.")
        boolean bufferedWal,
    @SettingGroup("queue") QueueServiceSettings queue,
    @SettingGroup("control") ControlSettings control,
    @SettingGroup("replication") ReplicationSettings replication,
    @SettingGroup("router") RouterSettings router,
    @SettingGroup("wal") WalSettings wal,
    @SettingGroup("store") RocksDbSettings store) {
  /** Sized for 4 cores and at least 1 GiB of heap. */
  public static final BrokerSettings DEFAULT =
      SettingDefaults.createDefaults(
          BrokerSettings.class,
          Map.of(
              "loop-count",
              4,
              "max-pending-commit-bytes",
              Runtime.getRuntime().maxMemory() / 16,
              "queue-memory-bytes",
              HeapBudgets.getDefaultQueueBytes(Runtime.getRuntime().maxMemory()),
              "control",
              ControlSettings.DEFAULT,
              "replication",
              ReplicationSettings.DEFAULTS));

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

  public RequestDispatcher.Settings getDispatcherSettings() {
    return new RequestDispatcher.Settings(
        router.frameSpacing(), maxPendingSendBytes, maxPendingCommitBytes);
  }
}
