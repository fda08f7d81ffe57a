package dev.tiller.storage.wal;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/**
 * A batch whose space is reserved under the log's lock, and filled concurrently without it. It is
 * complete once it is sealed and every reserved record is written.
 */
final class OpenBatch {
  private final WalSettings settings;
  private final Supplier<ByteBuffer> bufferSource;
  private final long startPosition;

  /** The records being written, plus one until the batch is sealed. */
  private final AtomicInteger writerCount = new AtomicInteger(1);

  private volatile ByteBuffer[] buffers = new ByteBuffer[1];
  private int bufferCount;
  private long position;

  OpenBatch(WalSettings settings, Supplier<ByteBuffer> bufferSource, long startPosition) {
    this.settings = settings;
    this.bufferSource = bufferSource;
    this.startPosition = startPosition;
    position = startPosition;
  }

  long getStartPosition() {
    return startPosition;
  }

  long getPosition() {
    return position;
  }

  boolean isEmpty() {
    return position == startPosition;
  }

  /** Returns a buffer of reserved space, for absolute access. Callable without the lock. */
  ByteBuffer getBuffer(int bufferIndex) {
    return buffers[bufferIndex];
  }

  /** Returns a part of a record that has been written, without the stamps. */
  byte[] copyRange(PayloadRange range) {
    int sectorBytes = settings.sectorBytes();
    byte[] content = new byte[range.length()];
    int offset = (int) (range.getStartPosition(sectorBytes) - startPosition);
    for (int copiedBytes = 0; copiedBytes < content.length; ) {
      offset += offset % sectorBytes == 0 ? WalFormat.STAMP_BYTES : 0;
      int byteCount = Math.min(content.length - copiedBytes, sectorBytes - offset % sectorBytes);
      buffers[offset / settings.bufferBytes()].get(
          offset % settings.bufferBytes(), content, copiedBytes, byteCount);
      copiedBytes += byteCount;
      offset += byteCount;
    }
    return content;
  }

  /** Returns the position of a record that the caller writes before {@link #finishWriter}. */
  long reserveRecord(int payloadBytes) {
    if (position - startPosition + payloadBytes > WalFormat.MAX_BATCH_BYTES) {
      throw new IllegalStateException("open batch exceeds " + WalFormat.MAX_BATCH_BYTES + " bytes");
    }
    reserveHeader();
    long recordPosition = position;
    reserveData(payloadBytes + 2 * Integer.BYTES);
    writerCount.incrementAndGet();
    return recordPosition;
  }

  /** Writes the header and pads to a whole block. Call {@link #finishWriter} next. */
  Batch seal(RecordWriter writer) {
    long dataEndPosition = position;
    position = WalFormat.alignUp(position, settings.blockBytes());
    writer.writeHeaderAndPadding(this, dataEndPosition, position);
    return new Batch(startPosition, position, Arrays.asList(buffers).subList(0, bufferCount));
  }

  /** Returns whether the caller has completed the batch. Callable without the lock. */
  boolean finishWriter() {
    return writerCount.decrementAndGet() == 0;
  }

  private void reserveHeader() {
    if (isEmpty()) {
      reserveData(WalFormat.BATCH_HEADER_BYTES);
    }
  }

  private void reserveData(int byteCount) {
    int sectorDataBytes = settings.sectorBytes() - WalFormat.STAMP_BYTES;
    int sectorRemainderBytes = (int) (-position & (settings.sectorBytes() - 1));
    long stampCount =
        ((long) byteCount - sectorRemainderBytes + sectorDataBytes - 1) / sectorDataBytes;
    position += byteCount + stampCount * WalFormat.STAMP_BYTES;
    reserveBuffers(position);
  }

  private void reserveBuffers(long endPosition) {
    while ((long) bufferCount * settings.bufferBytes() < endPosition - startPosition) {
      if (bufferCount == buffers.length) {
        ByteBuffer[] largerArray = Arrays.copyOf(buffers, 2 * bufferCount);
        buffers = largerArray;
      }
      buffers[bufferCount++] = bufferSource.get();
    }
  }
}
