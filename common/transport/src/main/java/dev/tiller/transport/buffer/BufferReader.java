package dev.tiller.transport.buffer;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import java.util.List;
import java.util.Objects;

/**
 * A reusable cursor over a borrowed buffer. Reading past its limit, or an invalid encoding, throws
 * {@link MalformedBufferException}. Positions are offsets in the buffer. Not thread-safe.
 */
public final class BufferReader {
  private SharedBuffer buffer = SharedBuffer.EMPTY;
  private int position;
  private int limit;

  /** Starts to read all of {@code source}, and returns this reader. */
  public BufferReader reset(SharedBuffer source) {
    return reset(source, 0, source.getLength());
  }

  /** Starts to read a range of {@code source}, and returns this reader. */
  public BufferReader reset(SharedBuffer source, int offset, int byteCount) {
    position = Objects.checkFromIndexSize(offset, byteCount, source.getLength());
    limit = offset + byteCount;
    buffer = source;
    return this;
  }

  public SharedBuffer getBuffer() {
    return buffer;
  }

  public int getPosition() {
    return position;
  }

  public int getRemainingBytes() {
    return limit - position;
  }

  public boolean hasRemaining() {
    return position < limit;
  }

  /** Advances by {@code byteCount} and returns the previous position. */
  public int skipBytes(int byteCount) {
    int offset = position;
    if (byteCount < 0 || byteCount > limit - offset) {
      throw createTruncationException(byteCount);
    }
    position = offset + byteCount;
    return offset;
  }

  public int readUnsignedByte() {
    return buffer.getByte(skipBytes(1)) & 0xFF;
  }

  /** Reads one byte as an index into {@code elements}. */
  public <T> T readElement(List<T> elements) {
    int index = readUnsignedByte();
    if (index >= elements.size()) {
      throw new MalformedBufferException("code " + index + " is not an index of " + elements);
    }
    return elements.get(index);
  }

  public int readUnsignedShort() {
    return buffer.getShort(skipBytes(Short.BYTES)) & 0xFFFF;
  }

  public int readInt() {
    return buffer.getInt(skipBytes(Integer.BYTES));
  }

  public long readLong() {
    return buffer.getLong(skipBytes(Long.BYTES));
  }

  /** Reads a varint of up to 64 bits. */
  public long readVarlong() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      byte next = buffer.getByte(skipBytes(1));
      value |= (long) (next & 0x7F) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw new MalformedBufferException("a varint exceeds 10 bytes at offset " + position);
  }

  /** Reads a varint from 0 to {@link Integer#MAX_VALUE}. */
  public int readVarint() {
    long value = readVarlong();
    if (value >>> 31 != 0) {
      throw new MalformedBufferException("a varint exceeds 31 bits at offset " + position);
    }
    return (int) value;
  }

  /** Returns the next bytes as a slice, without adding a reference. */
  public SharedBuffer readSlice(int byteCount) {
    return buffer.slice(skipBytes(byteCount), byteCount);
  }

  /** Returns a copy of the next bytes. */
  public ByteString readByteString(int byteCount) {
    return buffer.copyToByteString(skipBytes(byteCount), byteCount);
  }

  public void readBytes(byte[] target, int targetOffset, int byteCount) {
    buffer.getBytes(skipBytes(byteCount), target, targetOffset, byteCount);
  }

  /** Parses a copy of the next bytes, of which the message's {@code bytes} fields are slices. */
  public <T> T readMessage(Parser<T> parser, int byteCount) {
    try {
      return Frames.parseAliased(parser, readByteString(byteCount));
    } catch (InvalidProtocolBufferException exception) {
      throw new MalformedBufferException(exception);
    }
  }

  private MalformedBufferException createTruncationException(int byteCount) {
    return new MalformedBufferException(
        "expected " + byteCount + " bytes at offset " + position + ", but the limit is " + limit);
  }
}
