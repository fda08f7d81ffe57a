package dev.tiller.storage.checkpoint;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;
import static dev.tiller.storage.checkpoint.RocksDbErrors.translateException;
import static dev.tiller.storage.checkpoint.RocksDbReads.readRange;
import static dev.tiller.storage.checkpoint.RocksDbReads.readValues;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import dev.tiller.storage.CorruptionException;
import dev.tiller.storage.OutOfSpaceException;
import dev.tiller.storage.StorageException;
import dev.tiller.storage.file.LocalFileSystem;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Checkpoint;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Snapshot;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link CheckpointStore} in one RocksDB column family, with RocksDB's own log disabled. A batch
 * never spans memtables and memtables become durable in order, so a crash leaves a prefix.
 *
 * <p>After a compaction has read a damaged block, RocksDB takes no write until it is reopened. The
 * next write or flush then reopens it and repeats the unflushed batches. The same happens if the
 * wall clock steps back on a full disk: RocksDB waits for a time of that clock before it resumes.
 */
public final class RocksDbCheckpointStore implements CheckpointStore {
  @FunctionalInterface
  private interface NativeQuery<T> {
    T call() throws RocksDBException;
  }

  @FunctionalInterface
  private interface NativeUpdate {
    void run() throws RocksDBException;
  }

  private static final Logger LOG = LoggerFactory.getLogger(RocksDbCheckpointStore.class);
  private static final long MAX_MEMTABLE_BYTES = 64L << 30;
  private static final String DAMAGE_MARKER_FILE = "DAMAGED";
  private static final long STALL_RETRY_NANOS = 1_000_000;

  /**
   * Every write repeats this row, so every table file has it. Its key fills a data block, so the
   * keys that follow it start another.
   */
  private static final CheckpointBatch BLOCK_SEPARATOR = createBlockSeparator();

  private final Path directory;
  private final AtomicBoolean isDamaged;
  private final RocksDbOptions options;
  private final UnflushedBatches unflushedBatches;
  private final CorrectedFiles correctedFiles;
  private final StoreCounters counters;
  private final Set<RocksDbSnapshot> openSnapshots = ConcurrentHashMap.newKeySet();

  /**
   * Shared by native calls, and exclusive for closing the database and for replacing the next two
   * fields: use after free crashes the JVM.
   */
  private final ReadWriteLock lifecycleLock = new ReentrantReadWriteLock();

  private RocksDB database;
  private BlobCollectionPolicy blobCollectionPolicy;

  /**
   * Its monitor orders the writes and flushes, and guards {@code unwrittenSampleUpdates} and {@code
   * correctedFiles}.
   */
  private final WriteBatchEncoder encoder = new WriteBatchEncoder();

  /** Kept after an ingestion or a failed write, which has already changed the sample in memory. */
  private CheckpointBatch unwrittenSampleUpdates = new CheckpointBatch();

  /** The backward steps of the wall clock before the last write, flush or reopening succeeded. */
  private long handledClockStepCount;

  private boolean closed;

  /** Constant once {@link #open} has returned. */
  private SizeSample sizeSample = new SizeSample();

  private RocksDbCheckpointStore(
      Path directory, RocksDbOptions options, RocksDB database, MeterRegistry registry) {
    this.directory = directory;
    this.isDamaged = new AtomicBoolean(options.getOptions().disableAutoCompactions());
    this.options = options;
    this.unflushedBatches = new UnflushedBatches(options.getOptions().writeBufferSize());
    this.correctedFiles = new CorrectedFiles(directory, this::linkFiles);
    this.database = database;
    this.blobCollectionPolicy = new BlobCollectionPolicy(database);
    this.counters = new StoreCounters(options, lifecycleLock.readLock(), registry);
  }

  /** Creates an empty store in {@code directory}, whose parent must exist. */
  public static void create(Path directory) {
    RocksDbLibrary.loadLibrary(directory);
    try (RocksDbOptions options = new RocksDbOptions(RocksDbSettings.DEFAULTS)) {
      options.getOptions().setCreateIfMissing(true).setErrorIfExists(true);
      RocksDB.open(options.getOptions(), directory.toString()).closeE();
    } catch (RocksDBException e) {
      throw translateException("cannot create checkpoint store " + directory, e);
    }
  }

  /** Opens a store made by {@link #create}. A missing file is a {@link CorruptionException}. */
  public static RocksDbCheckpointStore open(
      Path directory, RocksDbSettings settings, MeterRegistry registry) {
    RocksDbLibrary.loadLibrary(directory);
    ManifestVerifier.verifyManifest(directory).ifPresent(TornManifest::truncateFile);
    TableFileBatch.deleteFiles(directory);
    RocksDbOptions options = new RocksDbOptions(settings);
    options
        .getOptions()
        .setDisableAutoCompactions(Files.exists(directory.resolve(DAMAGE_MARKER_FILE)));
    try {
      RocksDB database = RocksDB.open(options.getOptions(), directory.toString());
      RocksDbCheckpointStore store =
          new RocksDbCheckpointStore(directory, options, database, registry);
      store.loadSizeSample();
      return store;
    } catch (RocksDBException e) {
      options.close();
      throw translateException("cannot open checkpoint store " + directory, e);
    }
  }

  private static CheckpointBatch createBlockSeparator() {
    byte[] key = new byte[RocksDbOptions.DATA_BLOCK_BYTES];
    key[0] = (byte) 0xfd;
    CheckpointBatch batch = new CheckpointBatch();
    batch.put(unsafeWrap(key), ByteString.EMPTY);
    return batch;
  }

  private void loadSizeSample() {
    try {
      CheckpointBatch sampleUpdates = new CheckpointBatch();
      sizeSample = SizeSampleLoader.loadSample(this, sampleUpdates);
      if (!sampleUpdates.isEmpty()) {
        writeBatches(sampleUpdates, BLOCK_SEPARATOR);
      }
    } catch (CorruptionException e) {
      // The other rows are still usable, and the store's replacement gets a complete sample.
      sizeSample = new SizeSample();
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  @Override
  public void write(CheckpointBatch batch) {
    synchronized (encoder) {
      sizeSample.recordBatch(batch, unwrittenSampleUpdates);
      writeBatches(batch, unwrittenSampleUpdates, BLOCK_SEPARATOR);
      unwrittenSampleUpdates = new CheckpointBatch();
    }
  }

  @Override
  public BulkBatch createBulkBatch() {
    return runQuery("bulk write", () -> new TableFileBatch(directory, options, this::ingestFile));
  }

  /**
   * The file is durable at once, so the earlier batches must be too. The next write stores the
   * sample's changes: each flush adds a file that spans all keys, and their compaction would
   * rewrite the ingested ones.
   */
  private void ingestFile(TableFileBatch batch) {
    synchronized (encoder) {
      if (!unflushedBatches.isEmpty()) {
        flush();
      }
      runUpdate("ingestion", () -> batch.ingestFile(database));
      batch.recordSizes(sizeSample, unwrittenSampleUpdates);
    }
  }

  private void writeBatches(CheckpointBatch... batches) {
    long sizeBytes =
        Arrays.stream(batches).mapToLong(WriteBatchEncoder::estimateEncodedBytes).sum();
    WriteBatch nativeBatch = new WriteBatch(Ints.saturatedCast(sizeBytes));
    try {
      runUpdate(
          "write",
          () -> {
            for (CheckpointBatch batch : batches) {
              encoder.addOperations(batch, nativeBatch);
            }
          });
      runWithReopening(
          () -> {
            while (!runQuery("write", () -> tryWriteAndRetain(nativeBatch))) {
              LockSupport.parkNanos(STALL_RETRY_NANOS);
            }
          });
    } catch (RuntimeException e) {
      nativeBatch.close();
      throw e;
    }
  }

  private boolean tryWriteAndRetain(WriteBatch nativeBatch) throws RocksDBException {
    boolean isWritten = tryWrite(nativeBatch);
    if (isWritten) {
      unflushedBatches.addBatch(nativeBatch, database);
    }
    return isWritten;
  }

  /**
   * Returns false if RocksDB stalls writes. A writer that waited inside RocksDB would block the
   * recovery from a flush that lacks space, and so itself.
   */
  private boolean tryWrite(WriteBatch nativeBatch) throws RocksDBException {
    try (WriteOptions writeOptions = new WriteOptions()) {
      // An insert hint per batch would lose rows of a batch that has a range deletion.
      writeOptions.setDisableWAL(true).setNoSlowdown(true);
      database.write(writeOptions, nativeBatch);
      return true;
    } catch (RocksDBException e) {
      if (RocksDbErrors.hasCode(e, Status.Code.Incomplete)) {
        return false;
      }
      throw e;
    }
  }

  /**
   * Throws the error that has stopped the database, if any. After ENOSPC, RocksDB resumes only once
   * no background job runs, and each flush request would start one that sleeps for a second. An
   * empty write reports the error without a job.
   */
  void requireWritable() {
    runUpdate(
        "write",
        () -> {
          try (WriteBatch emptyBatch = new WriteBatch()) {
            tryWrite(emptyBatch);
          }
        });
  }

  @Override
  public void flush() {
    synchronized (encoder) {
      runWithReopening(this::flushMemtables);
    }
  }

  private void flushMemtables() {
    requireWritable();
    runUpdate(
        "flush",
        () -> {
          try (FlushOptions flushOptions = new FlushOptions()) {
            database.flush(flushOptions.setWaitForFlush(true).setAllowWriteStall(true));
          }
          unflushedBatches.releaseAllBatches();
          blobCollectionPolicy.updateCollection(getFreeDiskBytes());
        });
  }

  private void runWithReopening(Runnable update) {
    long clockStepCount = options.getClockStepCount();
    try {
      update.run();
    } catch (CorruptionException damage) {
      LOG.error("A compaction found damage; reopening the store without compactions", damage);
      reopenDatabase(/* disablesCompactions= */ true);
      update.run();
    } catch (OutOfSpaceException failure) {
      if (clockStepCount == handledClockStepCount
          || getFreeDiskBytes() < options.getOptions().writeBufferSize()) {
        throw failure;
      }
      LOG.warn("The wall clock stepped back while the volume was full; reopening the store");
      handledClockStepCount = clockStepCount;
      reopenDatabase(isDamaged());
      update.run();
    }
    handledClockStepCount = clockStepCount;
  }

  private void reopenDatabase(boolean disablesCompactions) {
    // A manual compaction holds the read lock, and all reads queue behind a waiting writer.
    runUpdate("cancellation", () -> database.cancelAllBackgroundWork(/* wait= */ false));
    lifecycleLock.writeLock().lock();
    try {
      requireOpen();
      closeDatabase();
      long memtableBytes = options.getOptions().writeBufferSize();
      options.getOptions().setDisableAutoCompactions(disablesCompactions);
      // After a full disk, RocksDB resumes once the write buffer size of this call is free.
      database = RocksDB.open(options.getOptions(), directory.toString());
      // A flush of only some of the repeated batches could undo later ones that were durable.
      database.setOptions(
          MutableColumnFamilyOptions.builder().setWriteBufferSize(MAX_MEMTABLE_BYTES).build());
      blobCollectionPolicy = new BlobCollectionPolicy(database);
      unflushedBatches.repeatBatches(database);
      database.setOptions(
          MutableColumnFamilyOptions.builder().setWriteBufferSize(memtableBytes).build());
    } catch (RocksDBException e) {
      close();
      throw new StorageException("cannot reopen checkpoint store " + directory, e);
    } finally {
      lifecycleLock.writeLock().unlock();
    }
  }

  @Override
  public List<@Nullable ByteString> multiGet(List<ByteString> keys) {
    return runQuery("read", () -> readValues(database, null, keys));
  }

  @Override
  public ScanResult scan(ByteString startKey, ByteString endKey, int maxRows, long maxBytes) {
    return scan(startKey, endKey, maxRows, maxBytes, () -> {});
  }

  @Override
  public ScanResult scan(
      ByteString startKey, ByteString endKey, int maxRows, long maxBytes, Runnable onProgress) {
    return runQuery(
        "scan",
        () -> readRange(database, null, startKey, endKey, maxRows, maxBytes, true, onProgress));
  }

  @Override
  public ScanResult scanOnce(ByteString startKey, ByteString endKey, long maxBytes) {
    return runQuery(
        "scan",
        () ->
            readRange(
                database, null, startKey, endKey, Integer.MAX_VALUE, maxBytes, false, () -> {}));
  }

  @Override
  public ScanResult scanWithCorrection(
      ByteString startKey,
      ByteString endKey,
      long maxBytes,
      List<ByteString> references,
      Consumer<ByteString> onDamagedBytes) {
    try {
      return scanOnce(startKey, endKey, maxBytes);
    } catch (CorruptionException damage) {
      synchronized (encoder) {
        try {
          correctedFiles.readAroundDamage(damage).ifPresent(onDamagedBytes);
          return correctedFiles.repeatQuery(
              reader -> reader.scan(startKey, endKey, Integer.MAX_VALUE, maxBytes),
              damage,
              references);
        } catch (IOException | OutOfSpaceException e) {
          LOG.error("Cannot copy the damaged files of checkpoint store {}", directory, e);
          throw damage;
        }
      }
    }
  }

  private void linkFiles(Path outputDirectory) {
    flush();
    runUpdate(
        "linking",
        () -> {
          try (Checkpoint checkpoint = Checkpoint.create(database)) {
            checkpoint.createCheckpoint(outputDirectory.toString());
          }
        });
  }

  @Override
  public CheckpointSnapshot openSnapshot() {
    return runQuery(
        "snapshot",
        () -> {
          RocksDbSnapshot snapshot = new RocksDbSnapshot(database.getSnapshot());
          openSnapshots.add(snapshot);
          return snapshot;
        });
  }

  @Override
  public long estimateRangeBytes(ByteString startKey, ByteString endKey) {
    return sizeSample.estimateRangeBytes(startKey, endKey);
  }

  @Override
  public StoreUsage getUsage() {
    return runQuery(
        "usage query",
        () ->
            new StoreUsage(
                database.getLongProperty("rocksdb.live-sst-files-size")
                    + database.getLongProperty("rocksdb.live-blob-file-size"),
                database.getLongProperty("rocksdb.cur-size-all-mem-tables")));
  }

  @Override
  public void reclaimSpace(ByteString startKey, ByteString endKey) {
    if (isDamaged()
        || runQuery(
                "size estimate",
                () -> RocksDbReads.estimateTableFileBytes(database, startKey, endKey))
            == 0) {
      return;
    }
    requireWritable();
    runUpdate(
        "compaction",
        () -> {
          try (CompactRangeOptions compaction = new CompactRangeOptions()) {
            if (blobCollectionPolicy.isCollectionEnabled()) {
              compaction.setBottommostLevelCompaction(
                  CompactRangeOptions.BottommostLevelCompaction.kForceOptimized);
            }
            database.compactRange(
                database.getDefaultColumnFamily(),
                startKey.toByteArray(),
                endKey.toByteArray(),
                compaction.setExclusiveManualCompaction(false));
          } catch (RocksDBException e) {
            if (RocksDbErrors.hasCode(e, Status.Code.ShutdownInProgress)) {
              return;
            }
            throw e;
          }
          blobCollectionPolicy.updateCollection(getFreeDiskBytes());
        });
  }

  @Override
  public boolean isDamaged() {
    return isDamaged.get();
  }

  private void stopCompactions(StorageException damage) {
    if (isDamaged.compareAndSet(false, true)) {
      try {
        new LocalFileSystem(directory, false).replaceFile(DAMAGE_MARKER_FILE, new byte[0]);
        database.setOptions(
            MutableColumnFamilyOptions.builder().setDisableAutoCompactions(true).build());
      } catch (IOException | RocksDBException e) {
        damage.addSuppressed(e);
      }
    }
  }

  @Override
  public long getFreeDiskBytes() {
    return directory.toFile().getUsableSpace();
  }

  @Override
  public long limitWriteRate(long bytesPerS) {
    return counters.limitWriteRate(bytesPerS);
  }

  @Override
  public long getWriteProgress() {
    return counters.getWriteProgress();
  }

  @Override
  public void close() {
    lifecycleLock.writeLock().lock();
    try {
      if (!closed) {
        closed = true;
        counters.close();
        closeDatabase();
        unflushedBatches.releaseAllBatches();
        options.close();
      }
    } finally {
      lifecycleLock.writeLock().unlock();
    }
  }

  private void closeDatabase() {
    List.copyOf(openSnapshots).forEach(RocksDbSnapshot::close);
    database.close();
  }

  private void requireOpen() {
    if (closed) {
      throw new StorageException("checkpoint store " + directory + " is closed");
    }
  }

  private void runUpdate(String operationName, NativeUpdate update) {
    runQuery(
        operationName,
        () -> {
          update.run();
          return true;
        });
  }

  private <T> T runQuery(String operationName, NativeQuery<T> query) {
    lifecycleLock.readLock().lock();
    try {
      requireOpen();
      return query.call();
    } catch (RocksDBException e) {
      StorageException failure =
          translateException(operationName + " failed in checkpoint store " + directory, e);
      if (failure instanceof CorruptionException) {
        stopCompactions(failure);
      }
      throw failure;
    } finally {
      lifecycleLock.readLock().unlock();
    }
  }

  /** Its monitor excludes release during a read, and is acquired after {@code lifecycleLock}. */
  private final class RocksDbSnapshot implements CheckpointSnapshot {
    private final Snapshot snapshot;

    RocksDbSnapshot(Snapshot snapshot) {
      this.snapshot = snapshot;
    }

    @Override
    public List<@Nullable ByteString> multiGet(List<ByteString> keys) {
      return runQuery(
          "snapshot read", () -> queryIfOpen(() -> readValues(database, snapshot, keys)));
    }

    @Override
    public ScanResult scan(ByteString startKey, ByteString endKey, int maxRows, long maxBytes) {
      return runQuery(
          "snapshot scan",
          () ->
              queryIfOpen(
                  () ->
                      readRange(
                          database, snapshot, startKey, endKey, maxRows, maxBytes, false,
                          () -> {})));
    }

    private synchronized <T> T queryIfOpen(NativeQuery<T> query) throws RocksDBException {
      if (!openSnapshots.contains(this)) {
        throw new SnapshotExpiredException(
            "snapshot of checkpoint store " + directory + " is closed");
      }
      return query.call();
    }

    @Override
    public void close() {
      lifecycleLock.readLock().lock();
      try {
        synchronized (this) {
          if (openSnapshots.remove(this)) {
            database.releaseSnapshot(snapshot);
          }
        }
      } finally {
        lifecycleLock.readLock().unlock();
      }
    }
  }
}
