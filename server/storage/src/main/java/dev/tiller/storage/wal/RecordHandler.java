package dev.tiller.storage.wal;

import com.google.protobuf.ByteString;
import dev.tiller.storage.CorruptionException;

/** Receives the records of a write-ahead log during replay, in position order. */
@FunctionalInterface
public interface RecordHandler {
  /** Handles one record. {@code payload} has its own array and may be retained. */
  void onRecord(long position, ByteString payload);

  /** Handles a damaged batch. If this returns, replay continues with the records that verify. */
  default void onDamagedBatch(CorruptionException damage) {
    throw damage;
  }

  /**
   * Handles one record that fails its checksum. Any byte of {@code payload} may be wrong, except
   * its first 64 if {@code isPrefixVerified}.
   */
  default void onDamagedRecord(long position, ByteString payload, boolean isPrefixVerified) {}

  /** Handles the loss of an unknown number of records that end before {@code endPosition}. */
  default void onRecordsLost(long endPosition) {}

  /** Handles a log that may lack durable records at its end. No file has changed yet. */
  default void onEndUnconfirmed(CorruptionException damage) {
    throw damage;
  }

  /**
   * Handles the extent of the replayed log. No file has changed yet, and none does if this throws.
   */
  default void onReplayEnded(long releasedPosition, long endPosition) {}
}
