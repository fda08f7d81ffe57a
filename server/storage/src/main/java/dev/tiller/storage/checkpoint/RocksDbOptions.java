package dev.tiller.storage.checkpoint;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.CompressionType;
import org.rocksdb.Filter;
import org.rocksdb.HistogramType;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.Statistics;
import org.rocksdb.TablePropertiesCollectorFactory;
import org.rocksdb.TickerType;

/** Owns the native objects that configure one RocksDB instance, and must outlive it. */
final class RocksDbOptions implements AutoCloseable {
  static final int DATA_BLOCK_BYTES = 4096;

  private static final int MEMTABLE_COUNT = 3;
  private static final int CACHE_SHARD_BITS = 3;
  private static final double CACHE_METADATA_FRACTION = 0.8;
  private static final double BLOOM_BITS_PER_KEY = 10;
  private static final int LEVEL0_COMPACTION_FILE_COUNT = 8;
  private static final int MIN_TOMBSTONE_WINDOW_ROW_COUNT = 32_768;
  private static final double TOMBSTONE_FRACTION = 0.5;
  private static final double BLOB_GARBAGE_FRACTION = 0.5;
  private static final int MAX_OPEN_FILE_COUNT = 4096;
  private static final long MIB = 1 << 20;

  /**
   * Bounds what a cache miss reads. The whole filter of a file of tombstones has several MiB, so
   * reads would take milliseconds once the filters exceed the cache. Smaller partitions slow the
   * reads that hit. See journal/checkpoint-store.md.
   */
  private static final long METADATA_PARTITION_BYTES = 64 << 10;

  /**
   * Every checkpoint deletes the rows that were in flight at the previous one. The window must
   * exceed them, or each checkpoint causes a compaction of all states. Small volumes have smaller
   * memtables and free space sooner. See journal/state-reads.md.
   */
  private static final int MEMTABLE_BYTES_PER_WINDOW_ROW = 256;

  /** A sync moves no bytes that RocksDB counts, but can take seconds. */
  private static final Set<HistogramType> SYNC_HISTOGRAMS =
      Set.of(
          HistogramType.TABLE_SYNC_MICROS,
          HistogramType.COMPACTION_OUTFILE_SYNC_MICROS,
          HistogramType.BLOB_DB_BLOB_FILE_SYNC_MICROS,
          HistogramType.MANIFEST_FILE_SYNC_MICROS);

  private final Statistics statistics =
      new Statistics(EnumSet.complementOf(EnumSet.copyOf(SYNC_HISTOGRAMS)));
  private final Filter filter = new BloomFilter(BLOOM_BITS_PER_KEY);
  private final TablePropertiesCollectorFactory tombstoneCollector;
  private final Cache cache;
  private final WriteRateLimiter rateLimiter;
  private final Options options = new Options();

  RocksDbOptions(RocksDbSettings settings) {
    cache = new LRUCache(settings.cacheBytes(), CACHE_SHARD_BITS, false, CACHE_METADATA_FRACTION);
    rateLimiter = new WriteRateLimiter(settings.maxWriteBytesPerS());
    long windowRowCount =
        Math.max(
            MIN_TOMBSTONE_WINDOW_ROW_COUNT,
            settings.memtableBytes() / MEMTABLE_BYTES_PER_WINDOW_ROW);
    tombstoneCollector =
        TablePropertiesCollectorFactory.NewCompactOnDeletionCollectorFactory(
            windowRowCount, (long) (windowRowCount * TOMBSTONE_FRACTION), TOMBSTONE_FRACTION);
    options
        .setStatistics(statistics)
        // A memtable that is written at the disk's full speed delays the log's flushes.
        .setRateLimiter(rateLimiter.getNativeLimiter())
        .setStatsDumpPeriodSec(0)
        .setStatsPersistPeriodSec(0)
        .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
        .setMaxLogFileSize(MIB)
        .setKeepLogFileNum(2)
        .setMaxOpenFiles(getMaxOpenFileCount())
        .setMaxBackgroundJobs(settings.backgroundJobCount())
        .setAvoidFlushDuringShutdown(true)
        .setAllowFAllocate(false)
        .setMaxFileOpeningThreads(settings.backgroundJobCount())
        // Incremental writeback keeps a table's final sync from delaying the log's flushes.
        .setBytesPerSync(MIB)
        .setWriteBufferSize(settings.memtableBytes())
        .setMaxWriteBufferNumber(MEMTABLE_COUNT)
        .setCompressionType(CompressionType.NO_COMPRESSION)
        .setLevel0FileNumCompactionTrigger(LEVEL0_COMPACTION_FILE_COUNT)
        .setLevel0SlowdownWritesTrigger(5 * LEVEL0_COMPACTION_FILE_COUNT)
        .setLevel0StopWritesTrigger(8 * LEVEL0_COMPACTION_FILE_COUNT)
        .setMaxBytesForLevelBase(LEVEL0_COMPACTION_FILE_COUNT * settings.memtableBytes())
        // The output of a compaction must fit in the reserved disk space.
        .setTargetFileSizeBase(settings.memtableBytes())
        .setMaxCompactionBytes(LEVEL0_COMPACTION_FILE_COUNT * settings.memtableBytes())
        .setEnableBlobFiles(true)
        .setMinBlobSize(settings.minBlobBytes())
        .setBlobFileSize(settings.memtableBytes())
        .setBlobGarbageCollectionForceThreshold(BLOB_GARBAGE_FRACTION)
        .setTableFormatConfig(
            new BlockBasedTableConfig()
                .setBlockSize(DATA_BLOCK_BYTES)
                .setBlockCache(cache)
                .setFilterPolicy(filter)
                .setIndexType(IndexType.kTwoLevelIndexSearch)
                .setPartitionFilters(true)
                .setMetadataBlockSize(METADATA_PARTITION_BYTES)
                .setPinTopLevelIndexAndFilter(true)
                .setCacheIndexAndFilterBlocks(true)
                .setCacheIndexAndFilterBlocksWithHighPriority(true)
                .setPinL0FilterAndIndexBlocksInCache(true));
    options.setTablePropertiesCollectorFactory(List.of(tombstoneCollector));
  }

  /** Clients may take half of the process's descriptors, and the log and links need some. */
  private static int getMaxOpenFileCount() {
    return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
        ? (int) Math.min(MAX_OPEN_FILE_COUNT, system.getMaxFileDescriptorCount() / 4)
        : MAX_OPEN_FILE_COUNT;
  }

  Options getOptions() {
    return options;
  }

  /** Returns the bytes that flushes and compactions have written to table and blob files. */
  long getWrittenBytes() {
    return statistics.getTickerCount(TickerType.FLUSH_WRITE_BYTES)
        + statistics.getTickerCount(TickerType.COMPACT_WRITE_BYTES);
  }

  /** See {@link CheckpointStore#limitWriteRate}. */
  long limitWriteRate(long bytesPerS) {
    rateLimiter.setRate(bytesPerS);
    return rateLimiter.getGrantedBytes();
  }

  long getClockStepCount() {
    return rateLimiter.getClockStepCount();
  }

  /** Returns a sum that grows with each write, sync or read of a flush or compaction. */
  long getWriteProgress() {
    return rateLimiter.getGrantedBytes()
        + statistics.getTickerCount(TickerType.COMPACT_READ_BYTES)
        + SYNC_HISTOGRAMS.stream()
            .mapToLong(type -> statistics.getHistogramData(type).getCount())
            .sum();
  }

  /** Returns the bytes that cache misses have loaded from table files. */
  long getCacheFillBytes() {
    return statistics.getTickerCount(TickerType.BLOCK_CACHE_BYTES_WRITE);
  }

  @Override
  public void close() {
    options.close();
    cache.close();
    rateLimiter.close();
    tombstoneCollector.close();
    filter.close();
    statistics.close();
  }
}
