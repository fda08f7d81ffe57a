package dev.tiller.shard;

/** How much of a volume's reserved space is left, from the most to the least. */
public enum DiskReserve {
  /** At least half. */
  SUFFICIENT,
  /** Less than half, so queues must not grow. */
  LOW,
  /** Only what deletions and their compaction need. */
  EXHAUSTED
}
