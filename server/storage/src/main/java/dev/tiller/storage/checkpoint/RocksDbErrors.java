package dev.tiller.storage.checkpoint;

import dev.tiller.storage.CorruptionException;
import dev.tiller.storage.OutOfSpaceException;
import dev.tiller.storage.StorageException;
import java.util.regex.Pattern;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** Classifies RocksDB's errors. */
final class RocksDbErrors {
  /** Only the text tells a read from a write, also when a write reports a failed compaction. */
  private static final Pattern READ_PATTERN = Pattern.compile("While (pread|reading|prefetching)");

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
            || reason.contains("does not exist")
            || (READ_PATTERN.matcher(reason).find() && CorruptionException.isUnreadable(cause));
    return corrupt
        ? new CorruptionException(message, cause)
        : OutOfSpaceException.wrapFailure(message, cause);
  }
}
