package dev.tiller.replication.rows;

import com.google.protobuf.ByteOutput;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tiller.transport.buffer.SharedBuffer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;

/**
 * Read-only access to the bytes of a {@link ByteString} as part of an array. Protobuf reveals a
 * backing array only to a {@link ByteOutput}; a string that has no single one is copied.
 */
public final class ArraySlice extends ByteOutput {
  private static final byte[] NO_BYTES = {};

  private byte[] array = NO_BYTES;
  private int offset;
  private int length;

  ArraySlice(ByteString bytes) {
    try {
      UnsafeByteOperations.unsafeWriteTo(bytes, this);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (length != bytes.size()) {
      writeLazy(bytes.toByteArray(), 0, bytes.size());
    }
  }

  public static SharedBuffer wrapBytes(ByteString bytes) {
    ArraySlice slice = new ArraySlice(bytes);
    return SharedBuffer.wrap(slice.array).slice(slice.offset, slice.length);
  }

  @Override
  public void writeLazy(byte[] value, int offset, int length) {
    this.array = value;
    this.offset = offset;
    this.length = length;
  }

  @Override
  public void writeLazy(ByteBuffer value) {}

  @Override
  public void write(byte value) {}

  @Override
  public void write(byte[] value, int offset, int length) {}

  @Override
  public void write(ByteBuffer value) {}
}
