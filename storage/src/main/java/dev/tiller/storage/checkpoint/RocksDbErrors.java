package dev.tiller.storage.checkpoint;

import dev.tiller.storage.CorruptionException;
import dev.tiller.storage.OutOfSpaceException;
import dev.tiller.storage.StorageException;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** Classifies RocksDB's errors. */
final class RocksDbErrors {
  private RocksDbErrors() {}

  static boolean hasCode(RocksDBException error, Status.Code code) {
    Status status = error.getStatus();
    return status != null && status.getCode() == code;
  }

  static StorageException translateException(String message, RocksDBException cause) {
    // The Java binding has no status subcode for a missing file, so only the text identifies it.
    String reason = String.valueOf(cause.getMessage());
    // Nor has it a code for CompactionTooLarge, which RocksDB reports only after ENOSPC.
    if (hasCode(cause, Status.Code.Undefined)) {
      return new OutOfSpaceException(message, cause);
    }
    boolean corrupt =
        hasCode(cause, Status.Code.Corruption)
            || reason.contains("No such file or directory")
            || reason.contains("does not exist");
    return corrupt
        ? new CorruptionException(message, cause)
        : OutOfSpaceException.wrapFailure(message, cause);
  }
}
