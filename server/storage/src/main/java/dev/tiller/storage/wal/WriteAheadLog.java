package dev.tiller.storage.wal;

import com.google.protobuf.ByteString;
import dev.tiller.storage.CorruptionException;
import dev.tiller.storage.OutOfSpaceException;
import dev.tiller.storage.StorageException;
import dev.tiller.storage.file.BlockFile;
import io.micrometer.core.instrument.Counter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A log of opaque records shared by all event loops of a broker, with group commit: one batch is
 * written and synced while the next fills.
 *
 * <p>Positions are positive and increase. A crash keeps a prefix of the records that includes every
 * durable one. Thread-safe. Only {@link #open}, {@link #close} and the reads block.
 */
public final class WriteAheadLog implements PayloadSource, AutoCloseable {
  /** The largest payload of one record, independent of the segment and buffer sizes. */
  public static final int MAX_RECORD_BYTES = WalFormat.MAX_RECORD_BYTES;

  private static final int READ_AHEAD_BLOCK_COUNT = 16;

  private final WalSettings settings;
  private final WalEnvironment environment;
  private final SegmentFiles files;
  private final EndMarker endMarker;
  private final SegmentAllocator allocator;
  private final Counter writtenBytes;
  private final Counter flushCount;
  private final SyncLatency syncLatency;
  private volatile LongSupplier nanoClock = () -> 0;
  private volatile long writeStartNanos;

  /** Holds at most one buffer for each thread that has read concurrently. */
  private final Queue<ByteBuffer> readBuffers = new ConcurrentLinkedQueue<>();

  /** Guards all following fields; the volatile ones may be read without it. */
  private final Object lock = new Object();

  private final BatchBuffers buffers;
  private final RecordWriter sealingWriter;
  private final List<WalAppender> appenders = new ArrayList<>();
  private OpenBatch openBatch;

  /** Its buffers are valid until it is durable. */
  private OpenBatch sealedBatch;

  /** Writes the last sealed batch. Whoever completes that batch runs it. */
  private volatile Runnable sealedBatchWrite = () -> {};

  /** The step of a flush that lacked the space for the end marker. */
  private final AtomicReference<@Nullable Runnable> failedMarkerWrite = new AtomicReference<>();

  private volatile boolean isEndMarkerRequired;
  private boolean flushScheduled;
  private volatile boolean stopped;
  private volatile long appendPosition;
  private volatile long durablePosition;

  private WriteAheadLog(
      WalSettings settings,
      WalEnvironment environment,
      SegmentFiles files,
      EndMarker endMarker,
      WalRecovery.Result recovered) {
    this.settings = settings;
    this.environment = environment;
    this.files = files;
    this.endMarker = endMarker;
    this.allocator = new SegmentAllocator(settings, environment, files, recovered, this::onFailure);
    this.writtenBytes = environment.meterRegistry().counter("tiller.wal.bytes");
    this.flushCount = environment.meterRegistry().counter("tiller.wal.flushes");
    this.syncLatency = new SyncLatency(settings.maxPendingBytes());
    this.buffers = new BatchBuffers(settings, environment.fileSystem());
    this.sealingWriter = new RecordWriter(settings);
    this.openBatch = new OpenBatch(settings, buffers, recovered.endPosition());
    this.sealedBatch = openBatch;
    this.appendPosition = recovered.endPosition();
    this.durablePosition = recovered.endPosition();
  }

  /**
   * Opens or creates a log and passes its records, all durable, to {@code replayHandler}. Replay
   * includes every unreleased record and may start with released ones.
   *
   * @throws CorruptionException if a file is missing, the manifest is damaged, or {@code
   *     replayHandler} does not accept a damaged batch
   */
  public static WriteAheadLog open(
      WalSettings settings, WalEnvironment environment, RecordHandler replayHandler) {
    try {
      SegmentFiles files = SegmentFiles.open(environment.fileSystem(), settings);
      try {
        EndMarker endMarker = new EndMarker(environment.fileSystem(), settings.blockBytes());
        WalRecovery.Result recovered =
            new WalRecovery(settings, environment.fileSystem(), files)
                .replay(replayHandler, endMarker);
        files.prepareForWrites();
        WriteAheadLog log = new WriteAheadLog(settings, environment, files, endMarker, recovered);
        log.allocator.scheduleTask();
        return log;
      } catch (IOException | RuntimeException e) {
        files.close();
        throw e;
      }
    } catch (IOException e) {
      throw new StorageException("cannot open the WAL", e);
    }
  }

  /**
   * Creates an appender that lasts as long as the log. {@code onDurable} runs on {@code executor}
   * with the durable position, after each flush that held records of this appender or completed
   * during back-pressure.
   */
  public WalAppender newAppender(Executor executor, LongConsumer onDurable) {
    WalAppender appender = new WalAppender(this, new RecordWriter(settings), executor, onDurable);
    synchronized (lock) {
      appenders.add(appender);
    }
    return appender;
  }

  /** Returns whether callers must stop admitting new work. Appends are accepted regardless. */
  public boolean isBackPressured() {
    return getPendingFraction(0) >= 1;
  }

  /**
   * Returns the unflushed bytes as a fraction of {@code windowBytes}, or of {@link
   * WalSettings#maxPendingBytes} if that is larger.
   */
  public double getPendingFraction(long windowBytes) {
    return (double) (appendPosition - durablePosition)
        / Math.max(windowBytes, settings.maxPendingBytes());
  }

  /** Starts to time the flushes for {@link #getDelayMs}. Call it before the first append. */
  public void setClock(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  /**
   * Returns how long a record waits behind others at a rate of {@code bytesPerS}, or of {@link
   * WalSettings#maxPendingBytes} per second if that is higher. The two syncs for which it may wait
   * at any load do not count.
   */
  public double getDelayMs(long bytesPerS) {
    return Math.max(
        0, 1000 * getPendingFraction(bytesPerS) - 2 * syncLatency.getLatencyNanos() / 1e6);
  }

  /** Returns a position greater than every earlier record's and at most every later record's. */
  public long getAppendPosition() {
    return appendPosition;
  }

  /** Returns the position before which every record is durable. */
  public long getDurablePosition() {
    return durablePosition;
  }

  /** Returns the position before which records are unavailable, or zero if there are none. */
  public long getReadablePosition() {
    return allocator.getReadablePosition();
  }

  /** Returns the position before which records need not be replayed, or zero if there are none. */
  public long getReleasedPosition() {
    return allocator.getReleasedPosition();
  }

  public WalUsage getUsage() {
    Manifest manifest = files.getManifest();
    long startPosition = Math.max(allocator.getReleasedPosition(), manifest.replayPosition());
    return new WalUsage(
        appendPosition - startPosition,
        manifest.getAllocatedBytes(),
        manifest.getArchivedBytes(),
        allocator.hasAllocationFailed() || failedMarkerWrite.get() != null);
  }

  public SegmentReferences getReferences() {
    return allocator.getReferences();
  }

  /** Counts bytes of recent records that could stay in the log, to be read again. */
  public void recordValueBytes(long sizeBytes) {
    files.recordValueBytes(sizeBytes);
  }

  /**
   * Returns whether those bytes are about an eighth of the last few segments, or more. Only then
   * are they worth keeping their segments, and the CPU time of the page cache.
   */
  public boolean isDense() {
    return files.isDense();
  }

  /** Raises {@link WalSettings#maxSpareBytes}, for a log whose segments are freed in bursts. */
  public void setExtraSpareBytes(long sizeBytes) {
    if (!stopped) {
      allocator.setExtraSpareBytes(sizeBytes);
    }
  }

  /** Chooses whether archived segments that are freed may become spare ones, or are deleted. */
  public void setReusingArchivedSegments(boolean isReusing) {
    allocator.setReusingArchivedSegments(isReusing);
  }

  /** Repeats an allocation that failed for lack of space. The host calls this periodically. */
  public void retryAllocation() {
    if (!stopped) {
      allocator.retryAllocation();
      Runnable markerWrite = failedMarkerWrite.getAndSet(null);
      if (markerWrite != null) {
        continueFlush(markerWrite);
      }
    }
  }

  /** Frees and allocates the segments that are due, instead of in the background. It blocks. */
  public void updateSegments() {
    try {
      allocator.updateSegmentsNow();
    } catch (IOException e) {
      throw new StorageException("cannot free or allocate a WAL segment", e);
    }
  }

  /** While space is scarce, the log returns its spare and released segments to the volume. */
  public void setSpaceScarce(boolean isScarce) {
    if (!stopped) {
      allocator.setSpaceScarce(isScarce);
    }
  }

  /**
   * Sets whether records count as durable only once another file has their end position, at the
   * cost of a second sync. Recovery otherwise takes a lost end of the log for a torn write.
   */
  public void setEndMarkerRequired(boolean isRequired) {
    isEndMarkerRequired = isRequired;
  }

  /** Allows the space of the records before {@code position} to be reused, unless referenced. */
  public void release(long position) {
    release(position, position);
  }

  /** Does the same, but keeps the records from {@code readablePosition} until the log closes. */
  public void release(long position, long readablePosition) {
    if (position > appendPosition) {
      throw new IllegalArgumentException(
          "release position " + position + " exceeds append position " + appendPosition);
    }
    if (!stopped) {
      allocator.release(position, readablePosition);
    }
  }

  /** Returns the payload of the durable record at {@code position}, or null if it was released. */
  public @Nullable ByteString read(long position) {
    List<ByteString> payloads = readAll(new long[] {position});
    return payloads == null ? null : payloads.get(0);
  }

  /**
   * Returns the payloads of durable records, or null if any was released. Neighbouring records
   * share disk reads.
   *
   * @throws CorruptionException if a record is damaged
   */
  public @Nullable List<ByteString> readAll(long[] ascendingPositions) {
    if (ascendingPositions.length == 0) {
      return List.of();
    }
    if (ascendingPositions[0] < getReadablePosition()) {
      return null;
    }
    try {
      return readRecords(ascendingPositions);
    } catch (StorageException e) {
      // A concurrent release may have deleted or overwritten the segment during the read.
      if (ascendingPositions[0] < getReadablePosition()) {
        return null;
      }
      throw e;
    }
  }

  /** Reads the records that are not yet durable from memory. */
  @Override
  public List<byte @Nullable []> readRanges(List<PayloadRange> ranges, Runnable onProgress) {
    byte[] @Nullable [] contents = new byte[ranges.size()][];
    List<PayloadRange> durableRanges = new ArrayList<>(contents.length);
    for (int index = 0; index < contents.length; index++) {
      contents[index] = copyUnflushedRange(ranges.get(index));
      if (contents[index] == null) {
        durableRanges.add(ranges.get(index));
      }
    }
    ByteBuffer window = takeReadBuffer();
    try {
      Iterator<byte @Nullable []> durableContents =
          new RangeReader(files, window).readRanges(durableRanges, onProgress).iterator();
      for (int index = 0; index < contents.length; index++) {
        if (contents[index] == null) {
          contents[index] = durableContents.next();
        }
      }
      return Arrays.asList(contents);
    } finally {
      readBuffers.add(window);
    }
  }

  /** Returns null unless the range lies in a batch that is not durable. */
  private byte @Nullable [] copyUnflushedRange(PayloadRange range) {
    long position = range.recordPosition();
    if (position < durablePosition) {
      return null;
    }
    synchronized (lock) {
      if (stopped) {
        throw new StorageException("the WAL stopped before it flushed position " + position);
      }
      OpenBatch batch = position < openBatch.getStartPosition() ? sealedBatch : openBatch;
      boolean isInBatch = range.getEndPosition(settings.sectorBytes()) <= batch.getPosition();
      return position >= durablePosition && isInBatch ? batch.copyRange(range) : null;
    }
  }

  private ByteBuffer takeReadBuffer() {
    ByteBuffer pooled = readBuffers.poll();
    return pooled != null
        ? pooled
        : environment.fileSystem().allocateBuffer(settings.bufferBytes());
  }

  private List<ByteString> readRecords(long[] positions) {
    long endPosition = durablePosition;
    ByteBuffer window = takeReadBuffer();
    try {
      RecordReader reader =
          new RecordReader(files, window, READ_AHEAD_BLOCK_COUNT * settings.blockBytes());
      List<ByteString> payloads = new ArrayList<>(positions.length);
      for (long position : positions) {
        if (position >= endPosition) {
          throw new IllegalArgumentException(
              "position " + position + " is not below durable position " + endPosition);
        }
        ByteString payload = reader.readRecord(position, endPosition);
        if (payload == null) {
          throw new CorruptionException("WAL record at position " + position + " is damaged");
        }
        payloads.add(payload);
      }
      return payloads;
    } catch (IOException e) {
      throw new StorageException("cannot read the WAL from position " + positions[0], e);
    } finally {
      readBuffers.add(window);
    }
  }

  long appendRecord(WalAppender appender, ByteBuffer header, ByteBuffer body) {
    int payloadBytes = Math.addExact(header.remaining(), body.remaining());
    if (payloadBytes > MAX_RECORD_BYTES) {
      throw new IllegalArgumentException(
          "payload of " + payloadBytes + " bytes exceeds the limit of " + MAX_RECORD_BYTES);
    }
    OpenBatch batch;
    long position;
    boolean startsFlush;
    synchronized (lock) {
      if (stopped) {
        return appendPosition;
      }
      batch = openBatch;
      try {
        position = batch.reserveRecord(payloadBytes);
      } catch (RuntimeException | OutOfMemoryError e) {
        // The open batch now holds a partial record and must never reach the disk.
        onFailure(new StorageException("cannot encode a WAL record", e));
        return appendPosition;
      }
      appender.lastRecordPosition = position;
      appendPosition = batch.getPosition();
      startsFlush = !flushScheduled;
      flushScheduled = true;
    }
    appender.writer.writeRecord(batch, position, header, body);
    if (batch.finishWriter()) {
      continueFlush(sealedBatchWrite);
    } else if (startsFlush) {
      continueFlush(this::sealBatch);
    }
    return position;
  }

  private void sealBatch() {
    OpenBatch filledBatch;
    Batch batch;
    List<WalAppender> batchAppenders = new ArrayList<>();
    synchronized (lock) {
      if (stopped || openBatch.isEmpty()) {
        flushScheduled = false;
        return;
      }
      filledBatch = openBatch;
      sealedBatch = filledBatch;
      batch = filledBatch.seal(sealingWriter);
      openBatch = new OpenBatch(settings, buffers, batch.endPosition());
      appendPosition = batch.endPosition();
      for (WalAppender appender : appenders) {
        if (appender.lastRecordPosition >= batch.startPosition()) {
          batchAppenders.add(appender);
        }
      }
    }
    Runnable write = () -> writeBatch(batch, batchAppenders);
    sealedBatchWrite =
        () -> {
          if (allocator.reserveCapacity(batch.endPosition(), write)) {
            write.run();
          }
        };
    if (filledBatch.finishWriter()) {
      sealedBatchWrite.run();
    }
  }

  private void writeBatch(Batch batch, List<WalAppender> batchAppenders) {
    if (stopped) {
      return;
    }
    writeStartNanos = nanoClock.getAsLong();
    try {
      BlockFile file = files.writeBatch(batch);
      continueFlush(() -> syncBatch(file, batch, batchAppenders));
    } catch (IOException | StorageException e) {
      onFailure(new StorageException("WAL write failed at position " + batch.startPosition(), e));
    }
  }

  private void syncBatch(BlockFile file, Batch batch, List<WalAppender> batchAppenders) {
    try {
      file.sync();
    } catch (IOException e) {
      // Retrying is unsafe: the kernel may have dropped the data and report success next time.
      onFailure(new StorageException("WAL sync failed at position " + batch.startPosition(), e));
      return;
    }
    if (isEndMarkerRequired) {
      continueFlush(() -> writeEndMarker(batch, batchAppenders));
    } else {
      completeBatch(batch, batchAppenders);
    }
  }

  private void writeEndMarker(Batch batch, List<WalAppender> batchAppenders) {
    try {
      endMarker.writePosition(batch.endPosition());
    } catch (IOException e) {
      if (OutOfSpaceException.isOutOfSpace(e)) {
        failedMarkerWrite.set(() -> writeEndMarker(batch, batchAppenders));
      } else {
        onFailure(
            new StorageException(
                "cannot mark the WAL's end at position " + batch.endPosition(), e));
      }
      return;
    }
    completeBatch(batch, batchAppenders);
  }

  private void completeBatch(Batch batch, List<WalAppender> batchAppenders) {
    List<WalAppender> recipients;
    synchronized (lock) {
      if (stopped) {
        return;
      }
      recipients = isBackPressured() ? List.copyOf(appenders) : batchAppenders;
      durablePosition = batch.endPosition();
      buffers.recycleBuffers(batch);
    }
    writtenBytes.increment((double) batch.getSizeBytes());
    flushCount.increment();
    syncLatency.recordFlush(batch.getSizeBytes(), nanoClock.getAsLong() - writeStartNanos);
    for (WalAppender appender : recipients) {
      appender.notifyDurable(batch.endPosition());
    }
    allocator.onBatchDurable(batch);
    environment.flushPacer().awaitNextFlush();
    continueFlush(this::sealBatch);
  }

  /** Each step is its own task, so that a shared executor interleaves other work between them. */
  private void continueFlush(Runnable step) {
    if (!stopped) {
      environment.flushExecutor().execute(step);
    }
  }

  private void onFailure(StorageException failure) {
    synchronized (lock) {
      if (stopped) {
        return;
      }
      stopped = true;
    }
    environment.fatalErrorHandler().accept(failure);
  }

  /** Closes the files without flushing. Records appended afterwards never become durable. */
  @Override
  public void close() {
    synchronized (lock) {
      stopped = true;
    }
    allocator.close();
    endMarker.close();
    files.close();
  }
}
