package dev.tiller.storage.checkpoint;

import static dev.tiller.storage.checkpoint.RocksDbErrors.translateException;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** Reads a {@link RocksDbCheckpointStore} that is closed, and changes no file. Not thread-safe. */
public final class ReadOnlyRocksDbStore implements CheckpointSnapshot {
  private final Path directory;
  private final RocksDbOptions options;
  private final RocksDB database;

  private ReadOnlyRocksDbStore(Path directory, RocksDbOptions options, RocksDB database) {
    this.directory = directory;
    this.options = options;
    this.database = database;
  }

  /** Opens the store in {@code directory}. */
  public static ReadOnlyRocksDbStore open(Path directory) {
    RocksDbLibrary.loadLibrary(directory);
    ManifestVerifier.verifyManifest(directory);
    RocksDbOptions options = new RocksDbOptions(RocksDbSettings.DEFAULTS);
    try {
      return new ReadOnlyRocksDbStore(
          directory, options, RocksDB.openReadOnly(options.getOptions(), directory.toString()));
    } catch (RocksDBException e) {
      options.close();
      throw translateException("cannot open checkpoint store " + directory, e);
    }
  }

  @Override
  public List<@Nullable ByteString> multiGet(List<ByteString> keys) {
    try {
      return RocksDbReads.readValues(database, null, keys);
    } catch (RocksDBException e) {
      throw translateException("read failed in checkpoint store " + directory, e);
    }
  }

  @Override
  public ScanResult scan(ByteString startKey, ByteString endKey, int maxRows, long maxBytes) {
    try {
      return RocksDbReads.readRange(
          database, null, startKey, endKey, maxRows, maxBytes, false, () -> {});
    } catch (RocksDBException e) {
      throw translateException("scan failed in checkpoint store " + directory, e);
    }
  }

  @Override
  public void close() {
    database.close();
    options.close();
  }
}
