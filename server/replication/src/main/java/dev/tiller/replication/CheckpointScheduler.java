package dev.tiller.replication;

import com.google.protobuf.ByteString;
import com.google.protobuf.Int64Value;
import dev.tiller.replication.rows.BufferMemory;
import dev.tiller.replication.store.BackgroundRate;
import dev.tiller.replication.store.CheckpointWriter;
import dev.tiller.replication.store.DiskMonitor;
import dev.tiller.replication.store.MetadataKind;
import dev.tiller.replication.store.OpenStorage;
import dev.tiller.replication.store.SegmentCollector;
import dev.tiller.storage.checkpoint.CheckpointBatch;
import dev.tiller.storage.wal.WriteAheadLog;
import dev.tiller.transport.EventLoop;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Decides when a broker checkpoints and how much of its WAL it releases.
 *
 * <p>A checkpoint notes the WAL's durable position, has every loop write its shards' buffers and
 * hard states, and flushes the store once. Of the records before that position, only unapplied
 * entries are then needed for recovery. Runs on the first loop.
 */
final class CheckpointScheduler {
  /** Ticks between attempts to free space on a full disk. */
  private static final int RECLAIM_INTERVAL_TICKS = 20;

  /** The log for absent followers may take one part in this many of the space above the reserve. */
  private static final int ARCHIVE_DIVISOR = 4;

  private static final long MIN_BUFFER_BYTES = 1 << 20;

  /** Of the memory for write buffers. Below one half, held entries never pause replication. */
  private static final double MAX_HELD_FRACTION = 0.45;

  private final ReplicationSettings settings;
  private final OpenStorage storage;
  private final DiskMonitor disk;
  private final BufferMemory memory;
  private final BackPressure backPressure;
  private final ReplicationMetrics metrics;
  private final EventLoop eventLoop;
  private final HostLoops loops;
  private final WriteAheadLog wal;
  private final SegmentCollector collector;
  private final ReplicationSettings.Checkpoints limits;

  /** Also true until the start: a checkpoint that missed a loop would release its entries. */
  private final AtomicBoolean isRunning = new AtomicBoolean(true);

  /** The durable position at each tick of the retention time, oldest first. */
  private final LongArrayFIFOQueue recentPositions = new LongArrayFIFOQueue();

  /** The durable position at each tick of the last election timeout, oldest first. */
  private final LongArrayFIFOQueue catchUpPositions = new LongArrayFIFOQueue();

  private volatile long catchUpPosition = Long.MAX_VALUE;
  private volatile long stallMs;
  private long storeWrittenBytes;
  private long tickCount;
  private long startTick;
  private long startPosition;
  private long releasablePosition;
  private int awaitedLoopCount;
  private long neededPosition;
  private long unappliedBytes;

  CheckpointScheduler(
      ReplicationSettings settings,
      OpenStorage storage,
      DiskMonitor disk,
      BufferMemory memory,
      BackPressure backPressure,
      ReplicationMetrics metrics,
      EventLoop eventLoop,
      HostLoops loops) {
    this.settings = settings;
    this.storage = storage;
    this.disk = disk;
    this.memory = memory;
    this.backPressure = backPressure;
    this.metrics = metrics;
    this.eventLoop = eventLoop;
    this.loops = loops;
    wal = storage.getWal();
    limits = settings.checkpoints();
    collector =
        new SegmentCollector(
            storage,
            disk,
            eventLoop,
            metrics.copiedValueBytes,
            limits.intervalMs(),
            limits.walBytes());
  }

  /** Starts scheduling, from any thread, after every loop's start has been queued. */
  void start() {
    isRunning.set(false);
    eventLoop.execute(this::onTick);
  }

  /** Starts a checkpoint if the write buffers call for one. Callable from any loop. */
  void checkBufferSize() {
    if (memory.getActiveBytes() >= getBufferBytesLimit()) {
      requestCheckpoint();
    }
  }

  /**
   * Returns the most WAL that is retained for responsive peers. If the disk allows, that is at
   * least the writes of one election timeout, because even a fast peer needs some ticks to install
   * a snapshot and continue from the log. Callable from any loop.
   */
  long getMaxRetainedBytes() {
    return limitToDiskSpace(
        Math.max(settings.disk().maxRetainedWalBytes(), wal.getAppendPosition() - catchUpPosition));
  }

  /**
   * Returns for how long the running checkpoint has been overdue, unless the disk is full. Callable
   * from any thread.
   */
  long getStallMs() {
    return stallMs;
  }

  private void onTick() {
    tickCount++;
    backPressure.onTick();
    limitStoreWrites();
    boolean isStalled = isRunning.get() && backPressure.isCheckpointOverdue() && !disk.isFull();
    stallMs = isStalled ? stallMs + settings.tickMs() : 0;
    eventLoop.schedule(settings.tickMs(), this::onTick);
    long durablePosition = wal.getDurablePosition();
    boolean needsSpace = disk.isFull() && tickCount % RECLAIM_INTERVAL_TICKS == 0;
    boolean isDue =
        needsSpace
            || durablePosition - startPosition >= getWalBytesLimit()
            || (tickCount - startTick) * settings.tickMs() >= limits.intervalMs();
    if (isDue && durablePosition > releasablePosition) {
      requestCheckpoint();
    }
    if (needsSpace) {
      disk.reclaimStore();
    }
    checkBufferSize();
    if (!isRunning.get()) {
      collector.sweepIfDue();
    }
    recordPosition(recentPositions, durablePosition, getRetentionMs() / settings.tickMs());
    recordPosition(catchUpPositions, durablePosition, settings.raft().electionTicks());
    catchUpPosition = catchUpPositions.firstLong();
    releaseWal();
  }

  /**
   * Writes that requests wait for, as in a split or an urgent snapshot, do not yield to the log.
   * Nor does a checkpoint that releases more WAL than there is space left above the reserve.
   */
  private void limitStoreWrites() {
    BackgroundRate rate = backPressure.backgroundRate;
    boolean isUrgent =
        rate.pollUrgentWrites()
            || storage.getWriter().isFlushAwaited()
            || wal.getDurablePosition() - releasablePosition > disk.getBytesAboveReserve();
    long writtenBytes =
        storage.getStore().limitWriteRate(isUrgent ? Long.MAX_VALUE : rate.getBytesPerS());
    // A store that replaces a damaged one counts from 0.
    rate.recordUsage(Math.max(0, writtenBytes - storeWrittenBytes));
    storeWrittenBytes = writtenBytes;
  }

  private static void recordPosition(
      LongArrayFIFOQueue positions, long position, long maxAgeTicks) {
    positions.enqueue(position);
    while (positions.size() - 1 > maxAgeTicks) {
      positions.dequeueLong();
    }
  }

  private long limitToDiskSpace(long retainedBytes) {
    return disk.isFull()
        ? wal.getUsage().allocatedBytes() / 2
        : disk.scaleToCapacity(retainedBytes);
  }

  /**
   * While all peers are present, records need only outlast the detection of a failure. The WAL then
   * keeps its size when the write rate rises, instead of zero-filling segments on a busy disk.
   */
  private long getRetentionMs() {
    long retentionMs = settings.disk().walRetentionMs();
    return loops.hasAbsentPeer() ? retentionMs : retentionMs / 2;
  }

  private void requestCheckpoint() {
    if (!isRunning.get() && isRunning.compareAndSet(false, true)) {
      eventLoop.execute(this::startCheckpoint);
    }
  }

  private void startCheckpoint() {
    startTick = tickCount;
    startPosition = wal.getDurablePosition();
    neededPosition = startPosition;
    // The last term keeps the copies themselves from causing the next relocation.
    long relocationPosition = startPosition - getWalBytesLimit() - 2 * unappliedBytes;
    unappliedBytes = 0;
    awaitedLoopCount = loops.getLoopCount();
    loops.writeCheckpoints(
        relocationPosition, unapplied -> eventLoop.execute(() -> onLoopCheckpointed(unapplied)));
  }

  private void onLoopCheckpointed(UnappliedEntries unapplied) {
    neededPosition = Math.min(neededPosition, unapplied.firstPosition());
    unappliedBytes += unapplied.sizeBytes();
    if (--awaitedLoopCount > 0) {
      return;
    }
    CheckpointWriter writer = storage.getWriter();
    if (neededPosition > releasablePosition) {
      CheckpointBatch batch = new CheckpointBatch();
      batch.put(
          MetadataKind.WAL_POSITION.createKey(ByteString.EMPTY),
          Int64Value.of(neededPosition).toByteString());
      writer.writeBatch(batch);
    }
    writer.flushStoreInBackground(() -> eventLoop.execute(this::onCheckpointDurable));
  }

  private void onCheckpointDurable() {
    releasablePosition = Math.max(releasablePosition, neededPosition);
    metrics.checkpoints.increment();
    stallMs = 0;
    collector.onCheckpointDurable(releasablePosition);
    collector.sweepIfDue();
    isRunning.set(false);
    releaseWal();
    checkBufferSize();
  }

  /** Keeps recent records, and those that peers may need, up to the size limit. */
  private void releaseWal() {
    long retainedPosition =
        Math.max(
            recentPositions.isEmpty() ? 0 : recentPositions.firstLong(),
            wal.getAppendPosition() - limitToDiskSpace(settings.disk().maxRetainedWalBytes()));
    retainedPosition = Math.min(retainedPosition, loops.getUnreplicatedPosition());
    retainedPosition = Math.max(retainedPosition, wal.getAppendPosition() - getMaxRetainedBytes());
    long position =
        Math.max(wal.getReleasedPosition(), Math.min(releasablePosition, retainedPosition));
    wal.release(position, findArchivePosition(position));
  }

  /** Released records stay readable for absent followers, in part of the space that is left. */
  private long findArchivePosition(long releasedPosition) {
    long position = Math.min(releasedPosition, loops.getArchivePosition());
    long archivedBytes = wal.getReleasedPosition() - wal.getReadablePosition();
    long spareBytes = disk.getBytesAboveReserve();
    long maxBytes =
        spareBytes == 0 ? 0 : spareBytes / ARCHIVE_DIVISOR + archivedBytes / ARCHIVE_DIVISOR;
    return Math.max(position, releasedPosition - maxBytes);
  }

  /**
   * Returns the limit of held entries. Those that it releases early reach the store and the third
   * replica, which makes an overload more expensive and so sustains it.
   */
  long getHeldBytesLimit() {
    long memoryBytes = (long) (MAX_HELD_FRACTION * limits.maxBufferBytes());
    return limitBuffersToVolume(Math.min(2 * limits.bufferBytes(), memoryBytes));
  }

  private long getBufferBytesLimit() {
    return limitBuffersToVolume(limits.bufferBytes());
  }

  /** Buffered rows count as used disk space, so a small volume allows only few of them. */
  private long limitBuffersToVolume(long sizeBytes) {
    return Math.min(
        sizeBytes, Math.max(MIN_BUFFER_BYTES, disk.scaleToCapacity(Long.MAX_VALUE) / 16));
  }

  /** On a full disk the WAL cannot grow, so it must be reused well before it is exhausted. */
  private long getWalBytesLimit() {
    long limitBytes = disk.scaleToCapacity(2 * limits.walBytes()) / 2;
    return disk.isFull() ? Math.min(limitBytes, wal.getUsage().allocatedBytes() / 4) : limitBytes;
  }
}
