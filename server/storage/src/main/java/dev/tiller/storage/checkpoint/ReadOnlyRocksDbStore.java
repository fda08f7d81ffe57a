package dev.tiller.storage.checkpoint;

import static dev.tiller.storage.checkpoint.RocksDbErrors.translateException;

import com.google.protobuf.ByteString;
import dev.tiller.storage.FileTrees;
import dev.tiller.storage.StorageException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** Reads a {@link RocksDbCheckpointStore} that is closed, and changes no file. Not thread-safe. */
public final class ReadOnlyRocksDbStore implements CheckpointSnapshot {
  private final Path directory;
  private final RocksDbOptions options;
  private final RocksDB database;

  /** The temporary directory that is opened in place of one with a torn MANIFEST. */
  private final @Nullable Path view;

  private ReadOnlyRocksDbStore(
      Path directory, @Nullable Path view, RocksDbOptions options, RocksDB database) {
    this.directory = directory;
    this.view = view;
    this.options = options;
    this.database = database;
  }

  /** Opens the store in {@code directory}. */
  public static ReadOnlyRocksDbStore open(Path directory) {
    RocksDbLibrary.loadLibrary(directory);
    Path view =
        ManifestVerifier.verifyManifest(directory).map(TornManifest::createIntactView).orElse(null);
    RocksDbOptions options = new RocksDbOptions(RocksDbSettings.DEFAULTS);
    try {
      return new ReadOnlyRocksDbStore(
          directory,
          view,
          options,
          RocksDB.openReadOnly(
              options.getOptions(), Objects.requireNonNullElse(view, directory).toString()));
    } catch (RocksDBException e) {
      options.close();
      deleteView(view);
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
    deleteView(view);
  }

  private static void deleteView(@Nullable Path view) {
    try {
      if (view != null) {
        FileTrees.deleteRecursively(view);
      }
    } catch (IOException e) {
      throw new StorageException("cannot delete " + view, e);
    }
  }
}
