package dev.tiller.transport.netty;

import dev.tiller.transport.buffer.SharedBuffer;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.nio.ByteBuffer;
import java.util.List;

/** Writes a length and the parts of a frame to a channel, for one gathering write. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class FrameEncoder {
  /** A smaller part is cheaper to copy than to wrap. */
  private static final int MIN_SHARED_BYTES = 8 << 10;

  private FrameEncoder() {}

  /**
   * Writes and flushes a frame, and returns its size including the length.
   *
   * @param copiesAllParts whether the channel must hold no more memory than the frame's size
   */
  static int writeFrame(Channel channel, List<SharedBuffer> parts, boolean copiesAllParts) {
    int frameBytes = SharedBuffer.sumLengths(parts);
    int copiedBytes = Integer.BYTES;
    for (int index = 0; index < parts.size(); index++) {
      SharedBuffer part = parts.get(index);
      copiedBytes += copiesAllParts || !isWorthSharing(part) ? part.getLength() : 0;
    }
    ByteBuf copies = channel.alloc().directBuffer(copiedBytes).writeInt(frameBytes);
    for (int index = 0; index < parts.size(); index++) {
      SharedBuffer part = parts.get(index);
      int length = part.getLength();
      if (copiesAllParts || !isWorthSharing(part)) {
        ByteBuffer target = copies.internalNioBuffer(copies.writerIndex(), length);
        part.getBytes(0, target, target.position(), length);
        copies.writerIndex(copies.writerIndex() + length);
      } else {
        if (copies.isReadable()) {
          channel.write(copies.readRetainedSlice(copies.readableBytes()), channel.voidPromise());
        }
        channel.write(new SharedByteBuf(channel.alloc(), part, 0, length), channel.voidPromise());
      }
    }
    channel.writeAndFlush(copies, channel.voidPromise());
    return Integer.BYTES + frameBytes;
  }

  private static boolean isWorthSharing(SharedBuffer part) {
    return part.getLength() >= MIN_SHARED_BYTES && part.isDirect();
  }
}
