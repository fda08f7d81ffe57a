package dev.tiller.transport.netty;

import dev.tiller.transport.buffer.SharedBuffer;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.UnpooledDirectByteBuf;

/** A Netty view of a direct {@link SharedBuffer}, which it retains until its own release. */
final class SharedByteBuf extends UnpooledDirectByteBuf {
  private final SharedBuffer source;

  SharedByteBuf(ByteBufAllocator allocator, SharedBuffer source, int offset, int byteCount) {
    super(allocator, source.asByteBuffer(offset, byteCount), byteCount);
    this.source = source.retain();
  }

  @Override
  protected void deallocate() {
    super.deallocate();
    source.release();
  }
}
