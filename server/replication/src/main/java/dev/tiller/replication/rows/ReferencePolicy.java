package dev.tiller.replication.rows;

/** Decides which values of lists stay in the WAL instead of being copied. Thread-safe. */
public interface ReferencePolicy {
  /** For a replay, whose records are durable, and whose values may not fit in memory. */
  ReferencePolicy REPLAY =
      new ReferencePolicy() {
        @Override
        public boolean isDurable(long recordPosition) {
          return true;
        }

        @Override
        public int getMinValueBytes() {
          return 16;
        }
      };

  /** A crash could keep a checkpoint and lose a record that is not durable. */
  boolean isDurable(long recordPosition);

  /** Returns the size below which a value is copied. */
  int getMinValueBytes();

  /** Receives the size of the values of an entry that stay in the WAL. */
  default void onValuesReferenced(long sizeBytes) {}
}
