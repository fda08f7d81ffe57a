package dev.tiller.storage.wal;

import com.google.protobuf.ByteString;

/** Receives the records of a write-ahead log during replay, in position order. */
@FunctionalInterface
public interface RecordHandler {
  /** Handles one record. {@code payload} has its own array and may be retained. */
  void onRecord(long position, ByteString payload);
}
