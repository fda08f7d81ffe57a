package dev.tiller.replication;

import dev.tiller.raft.RaftSettings;
import dev.tiller.settings.Setting;
import dev.tiller.settings.SettingDefaults;
import dev.tiller.settings.SettingGroup;
import java.util.Map;

/** The intervals and size limits of a {@link ReplicaHost}. */
public record ReplicationSettings(
    @Setting(
            name = "tick-ms",
            defaultValue = "100 ms",
            min = "10 ms",
            max = "1 m",
            isPublic = true,
            description = "The interval of heartbeats, which scales the election timeouts.")
        int tickMs,
    @SettingGroup("raft") RaftSettings raft,
    @Setting(
            name = "max-batch-bytes",
            defaultValue = "4 MiB",
            max = Setting.MAX_BATCH_SIZE,
            description = "The size at which an open batch or a peer frame takes no more.")
        int maxBatchBytes,
    @Setting(
            name = "max-uncommitted-bytes",
            defaultValue = "16 MiB",
            description =
                "One shard's proposed bytes at which its leader proposes no more. Sends "
                    + "are refused once this much is written and uncommitted.")
        long maxUncommittedBytes,
    @Setting(
            name = "deferral-bytes-per-second",
            defaultValue = "1 MiB",
            min = "1",
            description =
                "The growth of one shard's log from which the voters outside a majority "
                    + "receive entries late and compacted. A very large value sends to all "
                    + "voters at once.")
        long deferralBytesPerSecond,
    @SettingGroup("checkpoints") Checkpoints checkpoints,
    @SettingGroup("disk") Disk disk,
    @SettingGroup("snapshots") Snapshots snapshots,
    @SettingGroup("scrub") Scrub scrub) {
  private static final int MIB = 1 << 20;

  /** Production values, for a heap of at least 1 GiB. */
  public static final ReplicationSettings DEFAULTS =
      SettingDefaults.createDefaults(
          ReplicationSettings.class,
          Map.of("checkpoints", Checkpoints.forHeap(Runtime.getRuntime().maxMemory())));

  public ReplicationSettings {
    requireAtLeast("tickMs", tickMs, 1);
    requireAtLeast("deferralBytesPerSecond", deferralBytesPerSecond, 1);
    requireAtLeast("maxBatchBytes", maxBatchBytes, 1);
    requireAtLeast("maxUncommittedBytes", maxUncommittedBytes, 1);
  }

  /** When write buffers move to the checkpoint store. Sizes are sums over all shards. */
  public record Checkpoints(
      @Setting(
              name = "buffer-bytes",
              defaultValue = "A sixteenth of the heap, from 64 to 256 MiB",
              isComputed = true,
              description = "The size of the active write buffers that starts a checkpoint.")
          long bufferBytes,
      @Setting(
              name = "max-buffer-bytes",
              defaultValue = "Four times `buffer-bytes`; three times below 2 GiB of heap",
              isComputed = true,
              description =
                  "The size of all write buffers and held entries at which replication "
                      + "pauses. Sends are refused from halfway between `buffer-bytes` and this.")
          long maxBufferBytes,
      @Setting(
              name = "wal-bytes",
              defaultValue = "1 GiB",
              description = "The WAL growth that starts a checkpoint.")
          long walBytes,
      @Setting(
              name = "interval-ms",
              defaultValue = "30 s",
              description = "The longest time between checkpoints.")
          long intervalMs) {
    public Checkpoints {
      requireAtLeast("bufferBytes", bufferBytes, 1);
      requireAtLeast("maxBufferBytes", maxBufferBytes, 2 * bufferBytes);
      requireAtLeast("walBytes", walBytes, 1);
      requireAtLeast("intervalMs", intervalMs, 1);
    }

    /**
     * Returns the defaults for a heap. Messages in flight that exceed the buffers are written to
     * the store, which slows the broker further. The upper limit bounds the duration of one
     * checkpoint.
     */
    public static Checkpoints forHeap(long heapBytes) {
      long bufferBytes = Math.min(256L * MIB, Math.max(64L * MIB, heapBytes / 16));
      // The pools for requests have minimum sizes, so they take a larger part of a small heap.
      int bufferCount = heapBytes < 2048L * MIB ? 3 : 4;
      return SettingDefaults.createDefaults(
          Checkpoints.class,
          Map.of("buffer-bytes", bufferBytes, "max-buffer-bytes", bufferCount * bufferBytes));
    }
  }

  /**
   * How disk space is used. Each size is also limited to a quarter of the space that is available.
   */
  public record Disk(
      @Setting(
              name = "wal-retention-ms",
              defaultValue = "5 s",
              min = "0",
              description = "How long checkpointed records stay readable for a silent follower.")
          long walRetentionMs,
      @Setting(
              name = "max-retained-wal-bytes",
              defaultValue = "3 GiB",
              description = "The most WAL that is retained for silent or lagging followers.")
          long maxRetainedWalBytes,
      @Setting(
              name = "reserve-bytes",
              defaultValue = "8 GiB",
              min = "0",
              isPublic = true,
              description =
                  "The free space below which sends are refused. It shrinks on a small "
                      + "volume.")
          long reserveBytes) {
    public Disk {
      requireAtLeast("walRetentionMs", walRetentionMs, 0);
      requireAtLeast("maxRetainedWalBytes", maxRetainedWalBytes, 1);
      requireAtLeast("reserveBytes", reserveBytes, 0);
    }
  }

  /** How snapshots are streamed. A transfer is urgent while its shard is unavailable. */
  public record Snapshots(
      @Setting(
              name = "chunk-bytes",
              defaultValue = "1 MiB",
              max = Setting.MAX_BATCH_SIZE,
              description = "The size at which a snapshot chunk takes no more rows.")
          int chunkBytes,
      @Setting(
              name = "bytes-per-second",
              defaultValue = "128 MiB",
              isPublic = true,
              description = "One broker's rate of repairs and moves, sent and received together.")
          long bytesPerSecond,
      @Setting(
              name = "max-transfer-count",
              defaultValue = "4",
              max = "256",
              description =
                  "One broker's concurrent transfers in each direction. Urgent ones may use"
                      + " twice as many.")
          int maxTransferCount,
      @Setting(
              name = "urgent-window-chunks",
              defaultValue = "8",
              max = "256",
              description =
                  "The unacknowledged chunks of an urgent transfer. Any other has half as "
                      + "many.")
          int urgentWindowChunks) {
    public Snapshots {
      requireAtLeast("chunkBytes", chunkBytes, 1);
      requireAtLeast("bytesPerSecond", bytesPerSecond, 1);
      requireAtLeast("maxTransferCount", maxTransferCount, 1);
      requireAtLeast("urgentWindowChunks", urgentWindowChunks, 1);
    }
  }

  /** How the checkpoint store is read to find damage. */
  public record Scrub(
      @Setting(
              name = "bytes-per-second",
              defaultValue = "4 MiB",
              isPublic = true,
              description =
                  "The rate of a [scrub](internals/restart-rule.md#damaged-files): 7 hours "
                      + "per 100 GiB.")
          long bytesPerSecond,
      @Setting(
              name = "interval-ms",
              defaultValue = "10 m",
              description = "The time between the end of a scrub and the start of the next.")
          long intervalMs) {
    public Scrub {
      requireAtLeast("bytesPerSecond", bytesPerSecond, 1);
      requireAtLeast("intervalMs", intervalMs, 1);
    }
  }

  private static void requireAtLeast(String name, long value, long minimum) {
    if (value < minimum) {
      throw new IllegalArgumentException(
          name + " must be at least " + minimum + ", but is " + value);
    }
  }
}
