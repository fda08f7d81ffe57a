package dev.tiller.replication.store;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import dev.tiller.replication.list.ListStore;
import dev.tiller.replication.list.ValueReader;
import dev.tiller.shard.KeyRange;
import dev.tiller.storage.CorruptionException;
import dev.tiller.storage.OutOfSpaceException;
import dev.tiller.storage.StorageException;
import dev.tiller.storage.checkpoint.BulkBatch;
import dev.tiller.storage.checkpoint.CheckpointBatch;
import dev.tiller.storage.checkpoint.CheckpointReader;
import dev.tiller.storage.checkpoint.CheckpointSnapshot;
import dev.tiller.storage.checkpoint.CheckpointStore;
import dev.tiller.storage.checkpoint.ScanResult;
import dev.tiller.storage.checkpoint.StoreUsage;
import dev.tiller.storage.wal.WriteAheadLog;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A checkpoint store that can be replaced by a {@link StoreCopy} while it is in use. Nothing else
 * removes a damaged file: it holds rows of many shards, and no compaction can read it. Until the
 * exchange, a restart uses the damaged store, which therefore takes every write too.
 *
 * <p>Any thread may read. Only the checkpoint writer may write, flush, open a snapshot or repair.
 */
public final class RepairableStore implements CheckpointStore {
  private static final Logger LOG = LoggerFactory.getLogger(RepairableStore.class);

  /** Reads queue behind a waiting installation, and a compaction may hold the lock for minutes. */
  private static final Duration INSTALL_LOCK_TIMEOUT = Duration.ofMillis(100);

  private final HostStorage source;
  private final WriteAheadLog wal;
  private final MetadataMirror metadata;
  private final Set<Snapshot> openSnapshots = ConcurrentHashMap.newKeySet();

  /** Shared by the users of the stores, and exclusive for closing them. */
  private final ReadWriteLock lock = new ReentrantReadWriteLock();

  private volatile ListStore current;
  private volatile @Nullable StoreCopy copy;
  private boolean isClosed;

  /** Takes ownership of {@code store} and reads its metadata, which blocks. */
  public RepairableStore(HostStorage source, CheckpointStore store, WriteAheadLog wal) {
    this.source = source;
    this.wal = wal;
    current = new ListStore(store, wal);
    current.retainReplayedSegments();
    metadata = new MetadataMirror(store);
  }

  /** Returns the {@link MetadataKind} records. Use it only before the checkpoint writer runs. */
  public CheckpointReader getMetadata() {
    return metadata;
  }

  /** Returns the copy of this damaged store, starting it if needed. */
  public StoreCopy getOrStartCopy() {
    StoreCopy started = copy;
    if (started == null) {
      started =
          new StoreCopy(current, new ListStore(source.createReplacementStore(), wal), metadata);
      copy = started;
    }
    return started;
  }

  /** Returns whether {@code range} is known to have unreadable rows. Does not block. */
  public boolean hasUnreadableRows(KeyRange range) {
    StoreCopy target = copy;
    return target != null && target.hasUnreadableRows(range);
  }

  /** Switches to the copy if it is complete and the store is not busy; returns whether it did. */
  public boolean installCopy() {
    StoreCopy installed = copy;
    if (installed == null || !installed.getPendingKeys().isEmpty() || !openSnapshots.isEmpty()) {
      return false;
    }
    installed.getReplacement().flush();
    if (!Uninterruptibles.tryLockUninterruptibly(lock.writeLock(), INSTALL_LOCK_TIMEOUT)) {
      return false;
    }
    try {
      if (isClosed) {
        return false;
      }
      closeStores();
      source.installReplacementStore();
      current = new ListStore(openInstalledStore(), wal);
      return true;
    } finally {
      lock.writeLock().unlock();
    }
  }

  /** Throws no {@link OutOfSpaceException}, after which the writer would use the closed stores. */
  private CheckpointStore openInstalledStore() {
    try {
      return source.openCheckpointStore();
    } catch (OutOfSpaceException e) {
      LOG.warn("Deleting the replaced checkpoint store to make space for opening its copy", e);
      source.deleteReplacedStore();
    }
    try {
      return source.openCheckpointStore();
    } catch (OutOfSpaceException e) {
      throw new StorageException("the volume lacks space to open the repaired checkpoint store", e);
    }
  }

  @Override
  public void write(CheckpointBatch batch) {
    StoreCopy target = isDamaged() ? getOrStartCopy() : null;
    metadata.addDuplicates(batch);
    current.write(batch);
    metadata.applyBatch(batch);
    if (target != null) {
      target.applyBatch(batch);
    }
  }

  /** The copy does not get the batch, so write it only while the store is not damaged. */
  @Override
  public BulkBatch createBulkBatch() {
    return current.createBulkBatch();
  }

  /**
   * Writes rows that the copy does not get, so {@link #installCopy} must not follow. The next
   * process starts another copy.
   */
  public void writeWithoutCopy(CheckpointBatch batch) {
    current.write(batch);
  }

  @Override
  public void flush() {
    current.flush();
  }

  @Override
  public CheckpointSnapshot openSnapshot() {
    Snapshot snapshot = new Snapshot(current.openSnapshot(), copy);
    openSnapshots.add(snapshot);
    return snapshot;
  }

  @Override
  public List<@Nullable ByteString> multiGet(List<ByteString> keys) {
    return runQuery(() -> getReader().multiGet(keys));
  }

  @Override
  public ScanResult scan(ByteString startKey, ByteString endKey, int maxRows, long maxBytes) {
    return scan(startKey, endKey, maxRows, maxBytes, () -> {});
  }

  @Override
  public ScanResult scan(
      ByteString startKey, ByteString endKey, int maxRows, long maxBytes, Runnable onProgress) {
    return runQuery(() -> getReader().scan(startKey, endKey, maxRows, maxBytes, onProgress));
  }

  @Override
  public ScanResult scanOnce(ByteString startKey, ByteString endKey, long maxBytes) {
    return runQuery(
        () ->
            copy == null
                ? current.scanOnce(startKey, endKey, maxBytes)
                : getReader().scan(startKey, endKey, Integer.MAX_VALUE, maxBytes));
  }

  @Override
  public ScanResult scanWithCorrection(
      ByteString startKey,
      ByteString endKey,
      long maxBytes,
      List<ByteString> references,
      Consumer<ByteString> onDamagedBytes) {
    return runQuery(
        () -> current.scanWithCorrection(startKey, endKey, maxBytes, references, onDamagedBytes));
  }

  @Override
  public long estimateRangeBytes(ByteString startKey, ByteString endKey) {
    return runQuery(() -> current.estimateRangeBytes(startKey, endKey));
  }

  /** Frees nothing if it finds damage, which starts the repair as for any other reader. */
  @Override
  public void reclaimSpace(ByteString startKey, ByteString endKey) {
    try {
      runQuery(
          () -> {
            current.reclaimSpace(startKey, endKey);
            return true;
          });
    } catch (CorruptionException damage) {
      LOG.error("A compaction found damage in the checkpoint store", damage);
    }
  }

  @Override
  public StoreUsage getUsage() {
    return runQuery(
        () -> {
          StoreCopy target = copy;
          StoreUsage usage = current.getUsage();
          StoreUsage added =
              target == null ? new StoreUsage(0, 0) : target.getReplacement().getUsage();
          return new StoreUsage(
              usage.fileBytes() + added.fileBytes(),
              usage.unflushedBytes() + added.unflushedBytes());
        });
  }

  /** Does not block. */
  @Override
  public boolean isDamaged() {
    return current.isDamaged();
  }

  @Override
  public long limitWriteRate(long bytesPerS) {
    return current.limitWriteRate(bytesPerS);
  }

  @Override
  public long getWriteProgress() {
    StoreCopy target = copy;
    return current.getWriteProgress()
        + (target == null ? 0 : target.getReplacement().getWriteProgress());
  }

  @Override
  public long getFreeDiskBytes() {
    return runQuery(() -> current.getFreeDiskBytes());
  }

  @Override
  public void close() {
    lock.writeLock().lock();
    try {
      isClosed = true;
      closeStores();
    } finally {
      lock.writeLock().unlock();
    }
  }

  /** Returns the reader of the values that write buffers refer to. */
  public ValueReader getValueReader() {
    return current.getValueReader();
  }

  /** Runs {@code query} on the current store, and not on the copy of a damaged one. */
  <T> T queryLists(Function<ListStore, T> query) {
    return runQuery(() -> query.apply(current));
  }

  private void closeStores() {
    StoreCopy closed = copy;
    copy = null;
    current.close();
    if (closed != null) {
      closed.getReplacement().close();
    }
  }

  private CheckpointReader getReader() {
    StoreCopy target = copy;
    return target == null
        ? current
        : new RoutingReader(current, target.getReplacement(), target.getPendingKeys());
  }

  private <T> T runQuery(Supplier<T> query) {
    lock.readLock().lock();
    try {
      return query.get();
    } finally {
      lock.readLock().unlock();
    }
  }

  private final class Snapshot implements CheckpointSnapshot {
    private final List<CheckpointSnapshot> parts;
    private final CheckpointReader reader;

    Snapshot(CheckpointSnapshot original, @Nullable StoreCopy target) {
      if (target == null) {
        parts = List.of(original);
        reader = original;
      } else {
        CheckpointSnapshot replacement = target.getReplacement().openSnapshot();
        parts = List.of(original, replacement);
        reader = new RoutingReader(original, replacement, target.getPendingKeys());
      }
    }

    @Override
    public List<@Nullable ByteString> multiGet(List<ByteString> keys) {
      return reader.multiGet(keys);
    }

    @Override
    public ScanResult scan(ByteString startKey, ByteString endKey, int maxRows, long maxBytes) {
      return reader.scan(startKey, endKey, maxRows, maxBytes);
    }

    @Override
    public void close() {
      parts.forEach(CheckpointSnapshot::close);
      openSnapshots.remove(this);
    }
  }
}
