package dev.tiller.storage.checkpoint;

import static dev.tiller.storage.checkpoint.RocksDbErrors.translateException;

import com.google.protobuf.ByteString;
import dev.tiller.storage.StorageException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.rocksdb.EnvOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/**
 * Writes rows directly to a table file, which RocksDB then links. That bypasses the memtable, the
 * single flush thread and the rate limit. Large values move to blob files at their first
 * compaction.
 */
final class TableFileBatch implements BulkBatch {
  /** A row that stands for {@code sizeBytes} of the file in the {@link SizeSample}. */
  record SampledRow(ByteString key, int sizeBytes) {}

  private static final int SYNC_INTERVAL_BYTES = 4 << 20;

  private final Path file;
  private final Options options;
  private final EnvOptions fileOptions = new EnvOptions().setBytesPerSync(SYNC_INTERVAL_BYTES);
  private final SstFileWriter writer;
  private final Consumer<TableFileBatch> ingestion;
  private final List<SampledRow> sampledRows = new ArrayList<>();
  private final SplittableRandom random = new SplittableRandom();
  private boolean isOpen;

  /** Takes ownership of {@code options}. */
  TableFileBatch(Path file, Options options, Consumer<TableFileBatch> ingestion) {
    this.file = file;
    this.options = options;
    this.ingestion = ingestion;
    writer = new SstFileWriter(fileOptions, options);
  }

  Path getFile() {
    return file;
  }

  List<SampledRow> getSampledRows() {
    return sampledRows;
  }

  @Override
  public void put(ByteString key, ByteString value) {
    byte[] keyBytes = key.toByteArray();
    try {
      if (!isOpen) {
        writer.open(file.toString());
        isOpen = true;
      }
      writer.put(keyBytes, value.toByteArray());
    } catch (RocksDBException e) {
      throw translateException("cannot write " + file, e);
    }
    int sizeBytes = keyBytes.length + value.size();
    if (random.nextInt(SizeSample.MIN_INTERVAL_BYTES) < sizeBytes) {
      sampledRows.add(
          new SampledRow(
              ByteString.copyFrom(keyBytes), Math.max(sizeBytes, SizeSample.MIN_INTERVAL_BYTES)));
    }
  }

  @Override
  public void finish() {
    try {
      writer.finish();
    } catch (RocksDBException e) {
      throw translateException("cannot write " + file, e);
    }
  }

  @Override
  public void write() {
    ingestion.accept(this);
  }

  @Override
  public void close() {
    writer.close();
    fileOptions.close();
    options.close();
    try {
      Files.deleteIfExists(file);
    } catch (IOException e) {
      throw new StorageException("cannot delete " + file, e);
    }
  }
}
