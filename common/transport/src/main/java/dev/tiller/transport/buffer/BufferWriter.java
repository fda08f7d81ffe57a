package dev.tiller.transport.buffer;

import com.google.protobuf.ByteOutput;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Objects;

/**
 * A reusable cursor that appends to a growing buffer. It holds pooled memory from its first write
 * until {@link #finish} or {@link #discard}. Not thread-safe.
 */
public final class BufferWriter {
  private static final int MAX_VARINT_BYTES = 10;

  private final ByteOutput byteStringOutput = new ByteStringOutput();
  private SharedBuffer buffer = SharedBuffer.EMPTY;
  private int position;

  /** The first capacity of the next buffer, so that a steady load copies little when growing. */
  private int expectedBytes;

  private boolean usesHeap;

  public BufferWriter() {}

  BufferWriter(int expectedBytes) {
    this.expectedBytes = expectedBytes;
  }

  /** Returns a writer for short-lived contents, whose heap memory its owner may keep for ever. */
  public static BufferWriter createOnHeap() {
    BufferWriter writer = new BufferWriter();
    writer.usesHeap = true;
    return writer;
  }

  /** Returns the number of bytes written, which is the offset of the next one. */
  public int getPosition() {
    return position;
  }

  /**
   * Returns the borrowed buffer, for absolute access below {@link #getPosition}. A later write may
   * replace and release it.
   */
  public SharedBuffer getBuffer() {
    return buffer;
  }

  /** Returns the bytes written so far, borrowed until the next write. */
  public SharedBuffer getWritten() {
    return buffer.slice(0, position);
  }

  /** Returns the bytes written, which the caller must release, and empties this writer. */
  public SharedBuffer finish() {
    if (BufferPool.getSlotBytes(position) <= buffer.getLength() / 4) {
      replaceBuffer(position);
    }
    SharedBuffer written = getWritten();
    expectedBytes = Math.min(BufferPool.SLAB_BYTES, Math.max(position, expectedBytes / 8 * 7));
    buffer = SharedBuffer.EMPTY;
    position = 0;
    return written;
  }

  /** Empties this writer and releases its memory. */
  public void discard() {
    buffer.release();
    buffer = SharedBuffer.EMPTY;
    position = 0;
  }

  /** Drops the bytes from {@code newPosition} on. */
  public void truncate(int newPosition) {
    position = Objects.checkIndex(newPosition, position + 1);
  }

  /** Appends {@code byteCount} arbitrary bytes, which the caller must set. Returns their offset. */
  public int reserveBytes(int byteCount) {
    ensureWritable(byteCount);
    int offset = position;
    position = offset + byteCount;
    return offset;
  }

  public void setByte(int offset, int value) {
    buffer.putByte(Objects.checkIndex(offset, position), value);
  }

  public void setInt(int offset, int value) {
    buffer.putInt(Objects.checkFromIndexSize(offset, Integer.BYTES, position), value);
  }

  public void setLong(int offset, long value) {
    buffer.putLong(Objects.checkFromIndexSize(offset, Long.BYTES, position), value);
  }

  public void writeByte(int value) {
    int offset = reserveBytes(1);
    buffer.putByte(offset, value);
  }

  public void writeShort(int value) {
    int offset = reserveBytes(Short.BYTES);
    buffer.putShort(offset, value);
  }

  public void writeInt(int value) {
    int offset = reserveBytes(Integer.BYTES);
    buffer.putInt(offset, value);
  }

  public void writeLong(long value) {
    int offset = reserveBytes(Long.BYTES);
    buffer.putLong(offset, value);
  }

  /** Writes {@code value}, which must not be negative, as a varint. */
  public void writeVarint(int value) {
    writeVarlong(value);
  }

  /** Writes {@code value} as an unsigned varint of 1 to 10 bytes. */
  public void writeVarlong(long value) {
    ensureWritable(MAX_VARINT_BYTES);
    SharedBuffer target = buffer;
    int offset = position;
    long remainingBits = value;
    for (; remainingBits >>> 7 != 0; remainingBits >>>= 7) {
      target.putByte(offset++, (int) remainingBits | 0x80);
    }
    target.putByte(offset, (int) remainingBits);
    position = offset + 1;
  }

  public void writeBytes(byte[] source, int sourceOffset, int byteCount) {
    int offset = reserveBytes(byteCount);
    buffer.putBytes(offset, source, sourceOffset, byteCount);
  }

  /** Appends a range of {@code source}, which may be a view of this writer's own bytes. */
  public void writeBytes(SharedBuffer source, int sourceOffset, int byteCount) {
    boolean grows = byteCount > buffer.getLength() - position;
    SharedBuffer previous = grows ? buffer.retain() : buffer;
    int offset = reserveBytes(byteCount);
    buffer.putBytes(offset, source, sourceOffset, byteCount);
    if (grows) {
      previous.release();
    }
  }

  public void writeBytes(SharedBuffer source) {
    writeBytes(source, 0, source.getLength());
  }

  public void writeBytes(ByteString source) {
    try {
      UnsafeByteOperations.unsafeWriteTo(source, byteStringOutput);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Appends the encoding of {@code message}, without its length. */
  public void writeMessage(MessageLite message) {
    int byteCount = message.getSerializedSize();
    int offset = reserveBytes(byteCount);
    CodedOutputStream output =
        CodedOutputStream.newInstance(buffer.asByteBuffer(offset, byteCount));
    try {
      message.writeTo(output);
      output.flush();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private void ensureWritable(int byteCount) {
    if (byteCount < 0 || byteCount > buffer.getLength() - position) {
      growBuffer(byteCount);
    }
  }

  private void growBuffer(int byteCount) {
    if (byteCount < 0) {
      throw new IllegalArgumentException("byteCount is negative: " + byteCount);
    }
    int requiredBytes = Math.addExact(position, byteCount);
    int preferredBytes = Math.max(expectedBytes, 2 * buffer.getLength());
    replaceBuffer(BufferPool.getSlotBytes(Math.max(requiredBytes, preferredBytes)));
  }

  private void replaceBuffer(int capacity) {
    SharedBuffer replacement =
        usesHeap ? SharedBuffer.wrap(new byte[capacity]) : SharedBuffer.allocate(capacity);
    if (position > 0) {
      replacement.putBytes(0, buffer, 0, position);
    }
    buffer.release();
    buffer = replacement;
  }

  /** Receives the arrays of a {@link ByteString}, which has no absolute copy to a buffer. */
  private final class ByteStringOutput extends ByteOutput {
    @Override
    public void write(byte value) {
      writeByte(value);
    }

    @Override
    public void write(byte[] source, int sourceOffset, int byteCount) {
      writeBytes(source, sourceOffset, byteCount);
    }

    @Override
    public void write(ByteBuffer source) {
      int offset = reserveBytes(source.remaining());
      buffer.putBytes(offset, source, source.position(), source.remaining());
    }

    @Override
    public void writeLazy(byte[] source, int sourceOffset, int byteCount) {
      write(source, sourceOffset, byteCount);
    }

    @Override
    public void writeLazy(ByteBuffer source) {
      write(source);
    }
  }
}
