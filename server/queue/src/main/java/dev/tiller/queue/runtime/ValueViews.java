package dev.tiller.queue.runtime;

import com.google.protobuf.ByteOutput;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tiller.transport.buffer.SharedBuffer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;

/** Converts the values that the store has read. */
public final class ValueViews {
  private ValueViews() {}

  /**
   * Returns a view of the array of {@code value}, or a copy if it has none. It must not be
   * modified.
   */
  public static SharedBuffer wrapValue(ByteString value) {
    ArrayReceiver receiver = new ArrayReceiver();
    try {
      UnsafeByteOperations.unsafeWriteTo(value, receiver);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return receiver.view.getLength() == value.size() ? receiver.view : SharedBuffer.copyOf(value);
  }

  /** Keeps the last array that a value shares, and ignores its other parts. */
  private static final class ArrayReceiver extends ByteOutput {
    SharedBuffer view = SharedBuffer.EMPTY;

    @Override
    public void writeLazy(byte[] bytes, int offset, int length) {
      view = SharedBuffer.wrap(bytes).slice(offset, length);
    }

    @Override
    public void writeLazy(ByteBuffer bytes) {}

    @Override
    public void write(byte value) {}

    @Override
    public void write(byte[] bytes, int offset, int length) {}

    @Override
    public void write(ByteBuffer bytes) {}
  }
}
