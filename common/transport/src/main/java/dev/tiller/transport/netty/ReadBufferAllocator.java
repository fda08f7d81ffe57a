package dev.tiller.transport.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.util.concurrent.FastThreadLocal;
import org.jspecify.annotations.Nullable;

/** Chooses where one channel reads next: into the rest of a large frame, or a temporary buffer. */
final class ReadBufferAllocator extends DefaultMaxMessagesRecvByteBufAllocator {
  /** Copying this much from the CPU's cache costs about as much as another system call. */
  private static final int TEMPORARY_BUFFER_BYTES = 64 << 10;

  /**
   * Netty's default for sockets, which a replaced allocator does not inherit. With one read, a
   * connection's throughput falls as the loop's iterations grow. See journal/flow-control.md.
   */
  private static final int MAX_READS_PER_POLL = 16;

  /**
   * A decoder consumes all of its input, so the channels of a loop share one buffer. That requires
   * synchronous reads, which io_uring does not have.
   */
  private static final FastThreadLocal<ByteBuf> LOOP_BUFFER =
      new FastThreadLocal<>() {
        @Override
        protected ByteBuf initialValue() {
          return Unpooled.directBuffer(TEMPORARY_BUFFER_BYTES);
        }

        @Override
        protected void onRemoval(ByteBuf buffer) {
          buffer.release();
        }
      };

  private @Nullable FrameDecoder decoder;

  ReadBufferAllocator() {
    super(MAX_READS_PER_POLL);
  }

  /** Enables reads into the frames of {@code decoder}, which must get the socket's raw bytes. */
  void setDecoder(FrameDecoder decoder) {
    this.decoder = decoder;
  }

  @Override
  public ExtendedHandle newHandle() {
    return new MaxMessageHandle() {
      @Override
      public int guess() {
        return TEMPORARY_BUFFER_BYTES;
      }

      @Override
      public ByteBuf allocate(ByteBufAllocator allocator) {
        if (decoder == null) {
          return super.allocate(allocator);
        }
        ByteBuf remainder = decoder.wrapRemainder(allocator, TEMPORARY_BUFFER_BYTES / 2);
        return remainder == null ? LOOP_BUFFER.get().clear().retain() : remainder;
      }
    };
  }
}
