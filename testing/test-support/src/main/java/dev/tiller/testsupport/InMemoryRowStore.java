package dev.tiller.testsupport;

import com.google.protobuf.ByteString;
import dev.tiller.shard.DiskReserve;
import dev.tiller.shard.Row;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.RowStore;
import dev.tiller.shard.ScanResult;
import dev.tiller.shard.mutation.AbstractRowStore;
import dev.tiller.shard.mutation.BufferedRow;
import dev.tiller.shard.mutation.MutationType;
import dev.tiller.shard.mutation.RowKeys;
import dev.tiller.transport.EventLoop;
import dev.tiller.transport.buffer.SharedBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One leader's {@link RowStore} over a map of committed rows. To model a failover, call {@link
 * #stop} and create another store over the same map. It rejects an insert of an existing row, and
 * releases each batch as early as the interface allows.
 */
public final class InMemoryRowStore extends AbstractRowStore {
  private record Batch(List<Runnable> writes, List<Runnable> actions) {
    Batch() {
      this(new ArrayList<>(), new ArrayList<>());
    }
  }

  private final EventLoop loop;
  private final NavigableMap<RowKey, ByteString> committedRows;
  private final NavigableSet<RowKey> writtenKeys;
  private final Queue<Batch> sealedBatches = new ArrayDeque<>();
  private final List<Runnable> pausedReads = new ArrayList<>();
  private Batch openBatch = new Batch();
  private Runnable beforeSeal = () -> {};
  private Runnable onStepDown = this::stop;
  private LongConsumer onBatchCommitted = batch -> {};
  private LongConsumer onCut = cutNumber -> {};
  private long committedBatch;
  private long lastBatch = Long.MAX_VALUE;
  private long maxBatchBytes = Long.MAX_VALUE;
  private long largestBatchBytes;
  private boolean sealScheduled;
  private boolean commitsPaused;
  private Predicate<RowKey> pausedScanFilter = key -> false;
  private Predicate<RowKey> pausedReadFilter = key -> false;
  private boolean inlineReads;
  private boolean overloaded;
  private boolean batchMemoryFull;
  private double writePressure;
  private double writeDelayMs;
  private long drainBytesPerMs;
  private DiskReserve diskReserve = DiskReserve.SUFFICIENT;
  private boolean hasSpaceForBlockedOutputs;
  private boolean stopped;

  /** Creates a store that commits each batch to {@code committedRows} right after sealing it. */
  public InMemoryRowStore(EventLoop loop, NavigableMap<RowKey, ByteString> committedRows) {
    super(0);
    this.loop = loop;
    this.committedRows = committedRows;
    writtenKeys = new TreeSet<>(committedRows.keySet());
  }

  /** Sets the service's {@code beforeSeal} method. */
  public void setBeforeSeal(Runnable beforeSeal) {
    this.beforeSeal = beforeSeal;
  }

  /** Sets the service's {@code onBatchCommitted} method. */
  public void setOnBatchCommitted(LongConsumer onBatchCommitted) {
    this.onBatchCommitted = onBatchCommitted;
  }

  /** Sets what receives each cut's number while the committed rows are that cut. */
  public void setOnCut(LongConsumer onCut) {
    this.onCut = onCut;
  }

  /** Replaces {@link #stop} as the action that follows {@link #stepDown}. */
  public void setOnStepDown(Runnable onStepDown) {
    this.onStepDown = onStepDown;
  }

  /** Chooses whether point reads complete inline or, by default, in a later task. */
  public void setInlineReads(boolean inlineReads) {
    this.inlineReads = inlineReads;
  }

  /** Holds sealed batches uncommitted, as a leader without a majority does, or releases them. */
  public void setCommitsPaused(boolean paused) {
    commitsPaused = paused;
    runLater(this::commitBatches);
  }

  /** Delays the point reads of the keys that {@code filter} accepts, as a stalled disk does. */
  public void pauseReads(Predicate<RowKey> filter) {
    pausedReadFilter = filter;
  }

  /** Delays the scans whose first key matches {@code filter} until {@link #resumeReads}. */
  public void pauseScans(Predicate<RowKey> filter) {
    pausedScanFilter = filter;
  }

  /** Completes the delayed reads in one task, and returns their number. */
  public int resumeReads() {
    List<Runnable> reads = List.copyOf(pausedReads);
    pausedReads.clear();
    pausedScanFilter = key -> false;
    pausedReadFilter = key -> false;
    runLater(() -> reads.forEach(Runnable::run));
    return reads.size();
  }

  public void setMaxBatchBytes(long maxBatchBytes) {
    this.maxBatchBytes = maxBatchBytes;
  }

  /** While it is full, no batch is sealed either, as behind a deep pipeline. */
  public void setBatchMemoryFull(boolean full) {
    batchMemoryFull = full;
    if (!full && sealScheduled) {
      runLater(this::sealBatch);
    }
  }

  /** Returns the size of the largest batch since the last call. */
  public long takeLargestBatchBytes() {
    long byteCount = largestBatchBytes;
    largestBatchBytes = 0;
    return byteCount;
  }

  /** Ends leadership: uncommitted batches are lost and no further callback runs. */
  public void stop() {
    stopped = true;
    releaseBuffers();
  }

  @Override
  protected void onRowWritten(long position) {
    RowKey key = RowKeys.decodeKey(batches.readKey(position).copyToByteString());
    ByteString value = new BufferedRow(readValue(position)).copyValue();
    if (RowKey.isListTable(key.table())) {
      onListRowWritten(key, value);
      return;
    }
    if (value == null) {
      writtenKeys.remove(key);
    } else if (!writtenKeys.add(key) && batches.getType(position) == MutationType.INSERT) {
      throw new IllegalStateException("insert of the existing row " + key);
    }
    useOpenBatch()
        .writes()
        .add(value == null ? () -> committedRows.remove(key) : () -> committedRows.put(key, value));
  }

  private void onListRowWritten(RowKey key, @Nullable ByteString value) {
    if (value == null) {
      RowKey listStart = RowKey.of(key.table(), key.routeKey());
      writtenKeys.subSet(listStart, true, key, true).clear();
      useOpenBatch().writes().add(() -> committedRows.subMap(listStart, true, key, true).clear());
      return;
    }
    RowKey listEnd = RowKey.ofListRow(key.table(), key.routeKey(), Long.MAX_VALUE);
    if (!writtenKeys.subSet(key, true, listEnd, true).isEmpty()) {
      throw new IllegalStateException("the row " + key + " is not at the end of its list");
    }
    writtenKeys.add(key);
    useOpenBatch().writes().add(() -> committedRows.put(key, value));
  }

  @Override
  protected @Nullable BufferedRow findOlderRow(SharedBuffer key) {
    if (!inlineReads || RowKey.isListTable(key.getByte(0))) {
      return null;
    }
    ByteString value = committedRows.get(RowKeys.decodeKey(key.copyToByteString()));
    return new BufferedRow(value == null ? null : SharedBuffer.copyOf(value));
  }

  @Override
  public void afterCommit(Runnable action) {
    useOpenBatch().actions().add(action);
  }

  @Override
  public void stepDown(String reason) {
    runLater(onStepDown);
  }

  /** No later batch is sealed. The test must replace the service. */
  @Override
  public boolean tryRestartService() {
    lastBatch = getOpenBatch();
    return true;
  }

  @Override
  public boolean tryExtendRange(long endKey, long rangeVersion) {
    return tryRestartService();
  }

  @Override
  public long requestCommit() {
    useOpenBatch();
    return getOpenBatch();
  }

  @Override
  public void runWithoutSealing(Runnable task) {
    boolean wasSealScheduled = sealScheduled;
    sealScheduled = true;
    task.run();
    sealScheduled = wasSealScheduled;
  }

  @Override
  public long getCommittedBatch() {
    return committedBatch;
  }

  @Override
  public void get(RowKey key, ReadCallback callback) {
    ByteString value = committedRows.get(key);
    if (pausedReadFilter.test(key)) {
      pausedReads.add(() -> callback.onRead(value));
    } else if (inlineReads) {
      callback.onRead(value);
    } else {
      runLater(() -> callback.onRead(value));
    }
  }

  @Override
  public void scan(
      RowKey from, RowKey to, int maxRows, int maxBytes, Consumer<ScanResult> callback) {
    List<Row> rows = new ArrayList<>();
    RowKey nextKey = null;
    long byteCount = 0;
    for (Map.Entry<RowKey, ByteString> entry : committedRows.subMap(from, to).entrySet()) {
      if (rows.size() >= maxRows || byteCount >= maxBytes) {
        nextKey = entry.getKey();
        break;
      }
      rows.add(new Row(entry.getKey(), entry.getValue()));
      byteCount += entry.getValue().size();
    }
    ScanResult result = new ScanResult(rows, nextKey);
    Runnable completion = () -> callback.accept(result);
    if (pausedScanFilter.test(from)) {
      pausedReads.add(completion);
    } else {
      runLater(completion);
    }
  }

  @Override
  public boolean isBatchFull() {
    return batches.getExpectedBytes() >= maxBatchBytes;
  }

  @Override
  public boolean isBatchMemoryFull() {
    return batchMemoryFull;
  }

  @Override
  public double getWritePressure() {
    return writePressure;
  }

  @Override
  public boolean isOverloaded() {
    return overloaded;
  }

  @Override
  public long getDrainBytesPerMs() {
    return drainBytesPerMs;
  }

  @Override
  public DiskReserve getDiskReserve() {
    return diskReserve;
  }

  @Override
  public boolean hasSpaceForBlockedOutputs() {
    return hasSpaceForBlockedOutputs;
  }

  public void setSpaceForBlockedOutputs(boolean hasSpace) {
    hasSpaceForBlockedOutputs = hasSpace;
  }

  /** Also reports a full disk, unless {@code diskReserve} is sufficient. */
  public void setDiskReserve(DiskReserve diskReserve) {
    this.diskReserve = diskReserve;
    setDiskFull(isDiskReserveLow());
  }

  public void setOverloaded(boolean overloaded) {
    this.overloaded = overloaded;
  }

  @Override
  public double getWriteDelayMs() {
    return writeDelayMs;
  }

  public void setWriteDelayMs(double writeDelayMs) {
    this.writeDelayMs = writeDelayMs;
  }

  public void setWritePressure(double writePressure) {
    this.writePressure = writePressure;
  }

  public void setDrainBytesPerMs(long drainBytesPerMs) {
    this.drainBytesPerMs = drainBytesPerMs;
  }

  /** Reports a full disk, with a drain rate that no test reaches. */
  public void setDiskFull(boolean diskFull) {
    drainBytesPerMs = diskFull ? Integer.MAX_VALUE : 0;
  }

  private Batch useOpenBatch() {
    if (stopped) {
      throw new IllegalStateException("the store was used after leadership ended");
    }
    if (!sealScheduled && getOpenBatch() <= lastBatch) {
      sealScheduled = true;
      runLater(this::sealBatch);
    }
    return openBatch;
  }

  private void sealBatch() {
    if (batchMemoryFull) {
      return;
    }
    beforeSeal.run();
    sealScheduled = false;
    largestBatchBytes = Math.max(largestBatchBytes, batches.sealBatch(null).getLength());
    long cutNumber = getCutClock().sealBatch();
    if (cutNumber != 0) {
      openBatch.writes().add(0, () -> onCut.accept(cutNumber));
    }
    sealedBatches.add(openBatch);
    openBatch = new Batch();
    runLater(this::commitBatches);
  }

  private void commitBatches() {
    while (!commitsPaused && !stopped && !sealedBatches.isEmpty()) {
      Batch batch = sealedBatches.remove();
      committedBatch++;
      batch.writes().forEach(Runnable::run);
      onBatchCommitted.accept(committedBatch);
      batch.actions().forEach(this::runUnlessStopped);
      batches.releaseBatches(committedBatch);
    }
  }

  private void runLater(Runnable task) {
    loop.execute(() -> runUnlessStopped(task));
  }

  private void runUnlessStopped(Runnable task) {
    if (!stopped) {
      task.run();
    }
  }
}
