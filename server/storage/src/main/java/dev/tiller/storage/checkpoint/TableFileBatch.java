package dev.tiller.storage.checkpoint;

import static dev.tiller.storage.checkpoint.RocksDbErrors.translateException;

import com.google.protobuf.ByteString;
import dev.tiller.storage.FileTrees;
import dev.tiller.storage.StorageException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.Consumer;
import org.rocksdb.DirectSlice;
import org.rocksdb.EnvOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/**
 * Writes rows directly to a table file, which RocksDB then links. That bypasses the memtable, the
 * single flush thread and the rate limit. Large values move to blob files at their first
 * compaction.
 */
final class TableFileBatch implements BulkBatch {
  /** A row that stands for {@code sizeBytes} of the file in the {@link SizeSample}. */
  private record SampledRow(ByteString key, int sizeBytes) {}

  /** The binding's other overloads call back into the JVM several times per row. */
  private static final class ReusableSlice {
    static final int CAPACITY_BYTES = 4096;

    final ByteBuffer buffer = ByteBuffer.allocateDirect(CAPACITY_BYTES);
    final DirectSlice slice = new DirectSlice(buffer, 0);
    private int length;

    DirectSlice copyFrom(ByteString bytes) {
      bytes.copyTo(buffer.clear());
      if (length != bytes.size()) {
        length = bytes.size();
        slice.setLength(length);
      }
      return slice;
    }
  }

  private static final String SUBDIRECTORY = "bulk";
  private static final int SYNC_INTERVAL_BYTES = 4 << 20;

  private final Path file;
  private final Options options;
  private final EnvOptions fileOptions = new EnvOptions().setBytesPerSync(SYNC_INTERVAL_BYTES);
  private final SstFileWriter writer;
  private final ReusableSlice keySlice = new ReusableSlice();
  private final ReusableSlice valueSlice = new ReusableSlice();
  private final Consumer<TableFileBatch> ingestion;
  private final List<SampledRow> sampledRows = new ArrayList<>();
  private final SplittableRandom random = new SplittableRandom();
  private boolean isOpen;

  TableFileBatch(
      Path storeDirectory, RocksDbOptions storeOptions, Consumer<TableFileBatch> ingestion) {
    file = storeDirectory.resolve(SUBDIRECTORY).resolve(UUID.randomUUID() + ".sst");
    options = new Options(storeOptions.getOptions());
    // The file has no tombstones to count.
    options.setTablePropertiesCollectorFactory(List.of());
    this.ingestion = ingestion;
    writer = new SstFileWriter(fileOptions, options);
  }

  /** Deletes the files that an earlier process has left. */
  static void deleteFiles(Path storeDirectory) {
    try {
      FileTrees.deleteRecursively(storeDirectory.resolve(SUBDIRECTORY));
    } catch (IOException e) {
      throw new StorageException("cannot delete the bulk batches in " + storeDirectory, e);
    }
  }

  void ingestFile(RocksDB database) throws RocksDBException {
    try (IngestExternalFileOptions ingestionOptions = new IngestExternalFileOptions()) {
      database.ingestExternalFile(List.of(file.toString()), ingestionOptions.setMoveFiles(true));
    }
  }

  void recordSizes(SizeSample sample, CheckpointBatch updates) {
    for (SampledRow row : sampledRows) {
      sample.recordPut(row.key().toByteArray(), row.sizeBytes() - row.key().size(), updates);
    }
  }

  @Override
  public void put(ByteString key, ByteString value) {
    try {
      if (!isOpen) {
        Files.createDirectories(file.getParent());
        writer.open(file.toString());
        isOpen = true;
      }
      if (Math.max(key.size(), value.size()) <= ReusableSlice.CAPACITY_BYTES) {
        writer.put(keySlice.copyFrom(key), valueSlice.copyFrom(value));
      } else {
        writer.put(key.toByteArray(), value.toByteArray());
      }
    } catch (RocksDBException e) {
      throw translateException("cannot write " + file, e);
    } catch (IOException e) {
      throw new StorageException("cannot create " + file, e);
    }
    int sizeBytes = key.size() + value.size();
    if (random.nextInt(SizeSample.MIN_INTERVAL_BYTES) < sizeBytes) {
      sampledRows.add(
          new SampledRow(
              ByteString.copyFrom(key.toByteArray()),
              Math.max(sizeBytes, SizeSample.MIN_INTERVAL_BYTES)));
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
    keySlice.slice.close();
    valueSlice.slice.close();
    fileOptions.close();
    options.close();
    try {
      Files.deleteIfExists(file);
    } catch (IOException e) {
      throw new StorageException("cannot delete " + file, e);
    }
  }
}
