package dev.tiller.transport.netty;

import com.google.protobuf.UnsafeByteOperations;
import dev.tiller.transport.Connection;
import dev.tiller.transport.ConnectionHandler;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Splits a byte stream into length-prefixed frames. Unlike Netty's cumulating decoders, it copies
 * each byte once, straight into the array that becomes the frame.
 */
final class FrameDecoder {
  /** A larger frame's array grows as its bytes arrive, so a length alone reserves little memory. */
  private static final int MAX_INITIAL_BYTES = 2 << 20;

  private final TrafficCounters counters;
  private int maxFrameBytes = Connection.MAX_FRAME_BYTES;
  private @Nullable InputLimiter limiter;
  private int headerByteCount;
  private long frameLength;
  private byte @Nullable [] frame;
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

  /** Forgets the current frame and releases its memory. */
  void resetFrame() {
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
      frame = new byte[chooseCapacity(input)];
    } else if (filledByteCount == frame.length) {
      frame = Arrays.copyOf(frame, chooseCapacity(input));
    }
    int byteCount = Math.min(input.readableBytes(), frame.length - filledByteCount);
    input.readBytes(frame, filledByteCount, byteCount);
    filledByteCount += byteCount;
    if (filledByteCount == frameLength) {
      byte[] completeFrame = frame;
      resetFrame();
      counters.receivedFrames().increment();
      counters.receivedBytes().add(Integer.BYTES + (long) completeFrame.length);
      handler.onFrame(UnsafeByteOperations.unsafeWrap(completeFrame));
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
