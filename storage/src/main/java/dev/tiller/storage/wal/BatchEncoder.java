package dev.tiller.storage.wal;

import com.google.protobuf.CodedOutputStream;
import dev.tiller.storage.file.FileSystem;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/** Encodes records into the I/O buffers of the open batch. The caller provides mutual exclusion. */
final class BatchEncoder {
  /** Serializes one record's payload. */
  @FunctionalInterface
  interface PayloadWriter {
    void writeTo(CodedOutputStream output) throws IOException;
  }

  /** Small, because {@code CodedOutputStream} bypasses its buffer only for larger byte strings. */
  private static final int STAGING_BYTES = 256;

  private final WalSettings settings;
  private final FileSystem fileSystem;
  private final long maxPooledBufferCount;
  private final ArrayDeque<ByteBuffer> bufferPool = new ArrayDeque<>();
  private final PositionedChecksum checksum = new PositionedChecksum();
  private final byte[] intBytes = new byte[Integer.BYTES];
  private final ByteBuffer intView = ByteBuffer.wrap(intBytes);
  private final byte[] padding;
  private final CodedOutputStream payloadOutput =
      CodedOutputStream.newInstance(new PayloadStream(), STAGING_BYTES);

  private List<ByteBuffer> buffers = new ArrayList<>();
  private long batchPosition;
  private long position;

  BatchEncoder(WalSettings settings, FileSystem fileSystem, long startPosition) {
    this.settings = settings;
    this.fileSystem = fileSystem;
    // Appends already under way overshoot maxPendingBytes, and direct memory is freed only by GC.
    this.maxPooledBufferCount = 2 * (settings.maxPendingBytes() / settings.bufferBytes() + 1);
    this.padding = new byte[settings.sectorBytes() - WalFormat.STAMP_BYTES];
    this.batchPosition = startPosition;
    this.position = startPosition;
  }

  long getPosition() {
    return position;
  }

  boolean isEmpty() {
    return position == batchPosition;
  }

  /** Appends a record and returns its position. After an exception the encoder is unusable. */
  long appendRecord(int payloadBytes, PayloadWriter payloadWriter) throws IOException {
    if (position - batchPosition + payloadBytes > WalFormat.MAX_BATCH_BYTES) {
      throw new IOException("open batch exceeds " + WalFormat.MAX_BATCH_BYTES + " bytes");
    }
    if (isEmpty()) {
      writeBytes(padding, 0, WalFormat.BATCH_HEADER_BYTES);
    }
    long recordPosition = position;
    writeInt(payloadBytes);
    checksum.reset(recordPosition, payloadBytes);
    payloadWriter.writeTo(payloadOutput);
    payloadOutput.flush();
    writeInt(checksum.getValue());
    return recordPosition;
  }

  /** Completes the open batch, which must not be empty, and opens the next at a new block. */
  Batch sealBatch() {
    int sizeBytes = Math.toIntExact(position - batchPosition);
    checksum.reset(batchPosition, sizeBytes);
    buffers
        .get(0)
        .putInt(WalFormat.STAMP_BYTES, sizeBytes)
        .putInt(WalFormat.STAMP_BYTES + Integer.BYTES, checksum.getValue());
    while (position % settings.blockBytes() != 0) {
      writeBytes(padding, 0, Math.min(padding.length, getSectorRemainderBytes()));
    }
    buffers.forEach(ByteBuffer::flip);
    Batch batch = new Batch(batchPosition, position, buffers);
    buffers = new ArrayList<>();
    batchPosition = position;
    return batch;
  }

  /** Returns the buffers of a written batch to the pool, most recently used first. */
  void recycleBuffers(Batch batch) {
    for (ByteBuffer buffer : batch.buffers()) {
      if (bufferPool.size() < maxPooledBufferCount) {
        bufferPool.addFirst(buffer.clear());
      }
    }
  }

  private void writeInt(int value) {
    intView.putInt(0, value);
    writeBytes(intBytes, 0, Integer.BYTES);
  }

  private void writeBytes(byte[] bytes, int offset, int length) {
    int copiedBytes = 0;
    while (copiedBytes < length) {
      if (getSectorRemainderBytes() == settings.sectorBytes()) {
        startSector();
      }
      int chunkBytes = Math.min(length - copiedBytes, getSectorRemainderBytes());
      getLastBuffer().put(bytes, offset + copiedBytes, chunkBytes);
      copiedBytes += chunkBytes;
      position += chunkBytes;
    }
  }

  private void startSector() {
    if (buffers.isEmpty() || !getLastBuffer().hasRemaining()) {
      ByteBuffer pooled = bufferPool.pollFirst();
      buffers.add(pooled != null ? pooled : fileSystem.allocateBuffer(settings.bufferBytes()));
    }
    getLastBuffer().putLong(batchPosition);
    position += WalFormat.STAMP_BYTES;
  }

  private int getSectorRemainderBytes() {
    return settings.sectorBytes() - (int) (position & (settings.sectorBytes() - 1));
  }

  private ByteBuffer getLastBuffer() {
    return buffers.get(buffers.size() - 1);
  }

  private final class PayloadStream extends OutputStream {
    @Override
    public void write(int value) {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
      checksum.update(bytes, offset, length);
      writeBytes(bytes, offset, length);
    }
  }
}
