package dev.tiller.storage.checkpoint;

import dev.tiller.storage.CorruptionException;
import dev.tiller.storage.OutOfSpaceException;
import dev.tiller.storage.StorageException;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** Classifies RocksDB's errors. */
final class RocksDbErrors {
  private RocksDbErrors() {}

  static StorageException translateException(String message, RocksDBException cause) {
    // The Java binding has no status subcode for a missing file, so only the text identifies it.
    String reason = String.valueOf(cause.getMessage());
    Status status = cause.getStatus();
    // Nor has it a code for CompactionTooLarge, which RocksDB reports only after ENOSPC.
    if (status != null && status.getCode() == Status.Code.Undefined) {
      return new OutOfSpaceException(message, cause);
    }
    boolean corrupt =
        (status != null && status.getCode() == Status.Code.Corruption)
            || reason.contains("No such file or directory")
            || reason.contains("does not exist");
    return corrupt
        ? new CorruptionException(message, cause)
        : OutOfSpaceException.wrapFailure(message, cause);
  }
}
