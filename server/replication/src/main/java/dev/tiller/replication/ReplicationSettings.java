package dev.tiller.replication;

import dev.tiller.raft.RaftSettings;

/**
 * The intervals and size limits of a {@link ReplicaHost}.
 *
 * @param tickMs the interval of Raft ticks, and so of heartbeats
 * @param maxBatchBytes the size at which an open batch or a peer frame takes no more
 * @param maxUncommittedBytes one shard's proposed bytes at which its leader proposes no more; sends
 *     are refused once this much is written and uncommitted
 * @param deferralBytesPerSecond the growth of one shard's log from which the voters outside a
 *     majority receive entries late and compacted
 */
public record ReplicationSettings(
    int tickMs,
    RaftSettings raft,
    int maxBatchBytes,
    long maxUncommittedBytes,
    long deferralBytesPerSecond,
    Checkpoints checkpoints,
    Disk disk,
    Snapshots snapshots,
    Scrub scrub) {
  private static final int MIB = 1 << 20;

  /** Production values, for a heap of at least 1 GiB. */
  public static final ReplicationSettings DEFAULTS =
      new ReplicationSettings(
          100,
          new RaftSettings(10, 60, MIB, 12L * MIB, 4L * MIB),
          4 * MIB,
          16L * MIB,
          MIB,
          Checkpoints.forHeap(Runtime.getRuntime().maxMemory()),
          new Disk(5_000, 3072L * MIB, 8192L * MIB),
          new Snapshots(MIB, 128L * MIB, 4, 8),
          new Scrub(4L * MIB, 600_000));

  public ReplicationSettings {
    requireAtLeast("tickMs", tickMs, 1);
    requireAtLeast("deferralBytesPerSecond", deferralBytesPerSecond, 1);
    requireAtLeast("maxBatchBytes", maxBatchBytes, 1);
    requireAtLeast("maxUncommittedBytes", maxUncommittedBytes, 1);
  }

  /**
   * When write buffers move to the checkpoint store. Sizes are sums over all shards.
   *
   * @param bufferBytes the size of the active write buffers that starts a checkpoint
   * @param maxBufferBytes the size of all write buffers at which replication pauses; sends are
   *     refused from halfway between {@code bufferBytes} and this
   * @param walBytes the WAL growth that starts a checkpoint
   * @param intervalMs the longest time between checkpoints
   */
  public record Checkpoints(long bufferBytes, long maxBufferBytes, long walBytes, long intervalMs) {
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
      return new Checkpoints(bufferBytes, bufferCount * bufferBytes, 1024L * MIB, 30_000);
    }
  }

  /**
   * How disk space is used. Each size is also limited to a quarter of the space that is available.
   *
   * @param walRetentionMs how long checkpointed records stay readable for a silent follower
   * @param maxRetainedWalBytes the most WAL that is retained for silent or lagging followers
   * @param reserveBytes the free space below which sends are refused
   */
  public record Disk(long walRetentionMs, long maxRetainedWalBytes, long reserveBytes) {
    public Disk {
      requireAtLeast("walRetentionMs", walRetentionMs, 0);
      requireAtLeast("maxRetainedWalBytes", maxRetainedWalBytes, 1);
      requireAtLeast("reserveBytes", reserveBytes, 0);
    }
  }

  /**
   * How snapshots are streamed. A transfer is urgent while its shard is unavailable.
   *
   * @param chunkBytes the size at which a chunk takes no more rows
   * @param bytesPerSecond the limit on one broker's sent and received snapshot bytes together
   * @param maxTransferCount the limit on one broker's concurrent transfers in each direction;
   *     urgent ones may use twice as many
   * @param urgentWindowChunks the unacknowledged chunks of an urgent transfer; any other has half
   *     as many
   */
  public record Snapshots(
      int chunkBytes, long bytesPerSecond, int maxTransferCount, int urgentWindowChunks) {
    public Snapshots {
      requireAtLeast("chunkBytes", chunkBytes, 1);
      requireAtLeast("bytesPerSecond", bytesPerSecond, 1);
      requireAtLeast("maxTransferCount", maxTransferCount, 1);
      requireAtLeast("urgentWindowChunks", urgentWindowChunks, 1);
    }
  }

  /**
   * How the checkpoint store is read to find damage.
   *
   * @param bytesPerSecond the limit on one broker's reads
   * @param intervalMs the time between the end of a pass and the start of the next
   */
  public record Scrub(long bytesPerSecond, long intervalMs) {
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
