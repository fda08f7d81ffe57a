package dev.tiller.replication.rows;

/** Decides which values of lists stay in the WAL instead of being copied. Thread-safe. */
public interface ReferencePolicy {
  /** For a replay, whose values may not fit in memory. */
  ReferencePolicy REPLAY = () -> 16;

  /** Returns the size below which a value is copied. */
  int getMinValueBytes();

  /** Returns whether larger values are now frequent enough to stay in the WAL. */
  default boolean isLogDense() {
    return true;
  }

  /** Receives the size of an entry's values of at least {@link #getMinValueBytes}. */
  default void recordValueBytes(long sizeBytes) {}
}
