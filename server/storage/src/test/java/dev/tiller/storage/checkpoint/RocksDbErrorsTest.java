package dev.tiller.storage.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.storage.CorruptionException;
import dev.tiller.storage.StorageException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

class RocksDbErrorsTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "While pread offset 30 len 4564: /data/000013.blob: Input/output error",
        "While pread offset 0 len 4101: /data/000012.sst: No data available",
        "While reading file sequentially: /data/MANIFEST-000005: Input/output error"
      })
  void unreadableSectorIsCorruption(String message) {
    assertThat(translateIoError(message)).isInstanceOf(CorruptionException.class);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "While fdatasync: /data/000012.sst: Input/output error",
        "While appending to file: /data/000012.sst: Input/output error",
        "While open a file for random read: /data/000012.sst: Too many open files"
      })
  void otherIoErrorIsNoCorruption(String message) {
    assertThat(translateIoError(message)).isExactlyInstanceOf(StorageException.class);
  }

  private static StorageException translateIoError(String message) {
    Status status = new Status(Status.Code.IOError, Status.SubCode.None, message);
    return RocksDbErrors.translateException("failed", new RocksDBException(message, status));
  }
}
