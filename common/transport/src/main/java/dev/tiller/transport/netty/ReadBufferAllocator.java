package dev.tiller.transport.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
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
        ByteBuf remainder =
            decoder == null ? null : decoder.wrapRemainder(allocator, TEMPORARY_BUFFER_BYTES / 2);
        return remainder == null ? super.allocate(allocator) : remainder;
      }
    };
  }
}
