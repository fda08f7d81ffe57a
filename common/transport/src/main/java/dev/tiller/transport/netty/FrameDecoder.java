package dev.tiller.transport.netty;

import dev.tiller.transport.Connection;
import dev.tiller.transport.ConnectionHandler;
import dev.tiller.transport.buffer.SharedBuffer;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Splits a byte stream into length-prefixed frames. Each frame gets a buffer of its own, so that
 * retaining it pins no other frame.
 */
final class FrameDecoder {
  /**
   * A larger frame's buffer grows as its bytes arrive, so a length alone reserves little memory.
   */
  private static final int MAX_INITIAL_BYTES = 2 << 20;

  private final TrafficCounters counters;
  private int maxFrameBytes = Connection.MAX_FRAME_BYTES;
  private @Nullable InputLimiter limiter;
  private int headerByteCount;
  private long frameLength;
  private @Nullable SharedBuffer frame;
  private int filledByteCount;

  FrameDecoder(TrafficCounters counters) {
    this.counters = counters;
  }

  void setMaxFrameBytes(int maxFrameBytes) {
    this.maxFrameBytes = maxFrameBytes;
  }

  void setLimiter(InputLimiter limiter) {
    this.limiter = limiter;
  }

  /** Returns the length of the frame that is incomplete, or 0 if there is none. */
  long getPartialFrameLength() {
    return frame == null ? 0 : frameLength;
  }

  int getFilledByteCount() {
    return filledByteCount;
  }

  /**
   * Returns an empty view of the unfilled part of the current frame, to be read into and passed to
   * {@link #decodeNext}, or null if that part is smaller than {@code minBytes} or on the heap.
   */
  @Nullable ByteBuf wrapRemainder(ByteBufAllocator allocator, int minBytes) {
    if (frame == null || frame.getLength() - filledByteCount < minBytes || !frame.isDirect()) {
      return null;
    }
    return new SharedByteBuf(allocator, frame, filledByteCount, frame.getLength() - filledByteCount)
        .clear();
  }

  /** Forgets the current frame and releases its memory. */
  void discardFrame() {
    if (frame != null) {
      frame.release();
    }
    resetFrame();
  }

  private void resetFrame() {
    frame = null;
    headerByteCount = 0;
    frameLength = 0;
    filledByteCount = 0;
    if (limiter != null) {
      limiter.releaseFrame();
    }
  }

  /**
   * Consumes input up to the end of one frame. Returns false after reporting an oversized frame.
   */
  boolean decodeNext(ByteBuf input, ConnectionHandler handler) {
    if (frame == null) {
      while (headerByteCount < Integer.BYTES && input.isReadable()) {
        frameLength = frameLength << 8 | input.readUnsignedByte();
        headerByteCount++;
      }
      if (headerByteCount < Integer.BYTES) {
        return true;
      }
      if (frameLength > maxFrameBytes) {
        handler.onOversizedFrame(frameLength, maxFrameBytes);
        return false;
      }
      frame = SharedBuffer.allocate(chooseCapacity(input));
    } else if (filledByteCount == frame.getLength()) {
      SharedBuffer largerFrame = SharedBuffer.allocate(chooseCapacity(input));
      largerFrame.putBytes(0, frame, 0, filledByteCount);
      frame.release();
      frame = largerFrame;
    }
    int byteCount = Math.min(input.readableBytes(), frame.getLength() - filledByteCount);
    if (!(input instanceof SharedByteBuf)) {
      ByteBuffer source = input.internalNioBuffer(input.readerIndex(), byteCount);
      frame.putBytes(filledByteCount, source, source.position(), byteCount);
    }
    input.skipBytes(byteCount);
    filledByteCount += byteCount;
    if (filledByteCount == frameLength) {
      SharedBuffer completeFrame = frame;
      resetFrame();
      counters.receivedFrames().increment();
      counters.receivedBytes().add(Integer.BYTES + (long) completeFrame.getLength());
      try {
        handler.onFrame(completeFrame);
      } finally {
        completeFrame.release();
      }
    }
    return true;
  }

  /** A frame without a reservation gets room only for the bytes that have arrived. */
  private int chooseCapacity(ByteBuf input) {
    long arrivedBytes = (long) filledByteCount + input.readableBytes();
    boolean allocatesAhead =
        arrivedBytes < frameLength && (limiter == null || limiter.tryReserveFrame(frameLength));
    long capacity =
        allocatesAhead ? Math.max(MAX_INITIAL_BYTES, 4L * filledByteCount) : arrivedBytes;
    return (int) Math.min(frameLength, capacity);
  }
}
