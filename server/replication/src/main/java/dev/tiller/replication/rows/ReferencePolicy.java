package dev.tiller.replication.rows;

/** Decides which values of lists stay in the WAL instead of being copied. Thread-safe. */
public interface ReferencePolicy {
  /** For a replay, whose values may not fit in memory. */
  ReferencePolicy REPLAY = () -> 16;

  /** Returns the size below which a value is copied. */
  int getMinValueBytes();

  /** Receives the size of the values of an entry that stay in the WAL. */
  default void onValuesReferenced(long sizeBytes) {}
}
