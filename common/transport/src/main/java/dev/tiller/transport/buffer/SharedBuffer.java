package dev.tiller.transport.buffer;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;

/**
 * A range of pooled memory, such as a frame or a log entry. A buffer and its slices share one
 * atomic reference count, and any access after the last release throws.
 *
 * <p>A method borrows the buffers that it is passed, and retains those that it keeps. Offsets are
 * relative to the range and checked against it. Numbers are big-endian. Any thread may read a
 * buffer that is no longer written.
 */
public final class SharedBuffer {
  public static final SharedBuffer EMPTY = wrap(new byte[0]);

  private final Allocation allocation;
  private final int start;
  private final int length;

  SharedBuffer(Allocation allocation, int start, int length) {
    this.allocation = allocation;
    this.start = start;
    this.length = length;
  }

  /** Returns a buffer with arbitrary contents, which the caller must release. */
  public static SharedBuffer allocate(int length) {
    if (length < 0) {
      throw new IllegalArgumentException("length is negative: " + length);
    }
    BufferTracker tracker = BufferTracker.getCurrent();
    return tracker == null ? BufferPool.DEFAULT.allocate(length) : tracker.allocate(length);
  }

  /** Returns a view of {@code bytes}, on which {@link #retain} and {@link #release} do nothing. */
  public static SharedBuffer wrap(byte[] bytes) {
    return new SharedBuffer(new Allocation.Uncounted(bytes), 0, bytes.length);
  }

  /** Returns a copy on the heap, which needs no release. */
  public static SharedBuffer copyOf(ByteString bytes) {
    return wrap(bytes.toByteArray());
  }

  /** Returns a copy of the concatenated {@code parts}, which the caller must release. */
  public static SharedBuffer concatenate(List<SharedBuffer> parts) {
    SharedBuffer copy = allocate(sumLengths(parts));
    int offset = 0;
    for (SharedBuffer part : parts) {
      copy.putBytes(offset, part, 0, part.length);
      offset += part.length;
    }
    return copy;
  }

  public static int sumLengths(List<SharedBuffer> parts) {
    int byteCount = 0;
    for (int index = 0; index < parts.size(); index++) {
      byteCount = Math.addExact(byteCount, parts.get(index).length);
    }
    return byteCount;
  }

  /** Adds a reference and returns this buffer. */
  public SharedBuffer retain() {
    allocation.addReferences(1);
    return this;
  }

  public void release() {
    allocation.addReferences(-1);
  }

  /** Adds a reference. Returns the pinned bytes, or 0 if a slice is already charged with them. */
  public int retainAndCharge() {
    retain();
    return allocation.addCharges(1) == 1 ? getPinnedBytes() : 0;
  }

  /**
   * Undoes {@link #retainAndCharge}. Returns the pinned bytes, or 0 if a slice is still charged.
   */
  public int releaseCharge() {
    release();
    return allocation.addCharges(-1) == 0 ? getPinnedBytes() : 0;
  }

  public int getLength() {
    return length;
  }

  public boolean isDirect() {
    return allocation.memory.isDirect();
  }

  /** Returns whether {@link #retain} keeps the contents. The owner of an array may reuse it. */
  public boolean isCounted() {
    return !(allocation instanceof Allocation.Uncounted);
  }

  /** Returns the size of the whole allocation, which a reference to this range keeps in use. */
  public int getPinnedBytes() {
    return allocation.capacity;
  }

  /** Returns a part of this range without adding a reference. */
  public SharedBuffer slice(int offset, int byteCount) {
    return new SharedBuffer(allocation, toIndex(offset, byteCount), byteCount);
  }

  public byte getByte(int offset) {
    return allocation.memory.get(start + Objects.checkIndex(offset, length));
  }

  public short getShort(int offset) {
    return allocation.memory.getShort(toIndex(offset, Short.BYTES));
  }

  public int getInt(int offset) {
    return allocation.memory.getInt(toIndex(offset, Integer.BYTES));
  }

  public long getLong(int offset) {
    return allocation.memory.getLong(toIndex(offset, Long.BYTES));
  }

  public void getBytes(int offset, byte[] target, int targetOffset, int byteCount) {
    allocation.memory.get(toIndex(offset, byteCount), target, targetOffset, byteCount);
  }

  /** Copies to the absolute index {@code targetIndex}, leaving the position of {@code target}. */
  public void getBytes(int offset, ByteBuffer target, int targetIndex, int byteCount) {
    target.put(targetIndex, allocation.memory, toIndex(offset, byteCount), byteCount);
  }

  public void putByte(int offset, int value) {
    allocation.memory.put(start + Objects.checkIndex(offset, length), (byte) value);
  }

  public void putShort(int offset, int value) {
    allocation.memory.putShort(toIndex(offset, Short.BYTES), (short) value);
  }

  public void putInt(int offset, int value) {
    allocation.memory.putInt(toIndex(offset, Integer.BYTES), value);
  }

  public void putLong(int offset, long value) {
    allocation.memory.putLong(toIndex(offset, Long.BYTES), value);
  }

  public void putBytes(int offset, byte[] source, int sourceOffset, int byteCount) {
    allocation.memory.put(toIndex(offset, byteCount), source, sourceOffset, byteCount);
  }

  /** Copies from the absolute index {@code sourceIndex}, leaving the position of {@code source}. */
  public void putBytes(int offset, ByteBuffer source, int sourceIndex, int byteCount) {
    allocation.memory.put(toIndex(offset, byteCount), source, sourceIndex, byteCount);
  }

  public void putBytes(int offset, SharedBuffer source, int sourceOffset, int byteCount) {
    putBytes(offset, source.allocation.memory, source.toIndex(sourceOffset, byteCount), byteCount);
  }

  /** Returns whether {@code byteCount} bytes here and in {@code other} are equal. */
  public boolean rangeEquals(int offset, SharedBuffer other, int otherOffset, int byteCount) {
    int index = 0;
    for (; index <= byteCount - Long.BYTES; index += Long.BYTES) {
      if (getLong(offset + index) != other.getLong(otherOffset + index)) {
        return false;
      }
    }
    for (; index < byteCount; index++) {
      if (getByte(offset + index) != other.getByte(otherOffset + index)) {
        return false;
      }
    }
    return true;
  }

  public byte[] copyToArray(int offset, int byteCount) {
    int index = toIndex(offset, byteCount);
    byte[] bytes = new byte[byteCount];
    allocation.memory.get(index, bytes);
    return bytes;
  }

  public ByteString copyToByteString(int offset, int byteCount) {
    return byteCount == 0
        ? ByteString.EMPTY
        : UnsafeByteOperations.unsafeWrap(copyToArray(offset, byteCount));
  }

  public ByteString copyToByteString() {
    return copyToByteString(0, length);
  }

  /** Returns a view for the JDK's I/O and checksums. After the last release its bytes change. */
  public ByteBuffer asByteBuffer(int offset, int byteCount) {
    return allocation.memory.slice(toIndex(offset, byteCount), byteCount);
  }

  @Override
  public String toString() {
    return "SharedBuffer[" + length + " bytes]";
  }

  private int toIndex(int offset, int byteCount) {
    return start + Objects.checkFromIndexSize(offset, byteCount, length);
  }
}
