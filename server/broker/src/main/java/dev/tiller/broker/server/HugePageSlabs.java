package dev.tiller.broker.server;

import com.sun.jna.LastErrorException;
import com.sun.jna.Pointer;
import dev.tiller.storage.file.SystemCalls;
import dev.tiller.transport.buffer.BufferPool;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Supplies the slabs of a {@link BufferPool} from transparent huge pages, which the JVM uses only
 * for its heap. The memory is never freed. Not thread-safe.
 */
final class HugePageSlabs implements Supplier<ByteBuffer> {
  private static final Logger LOG = LoggerFactory.getLogger(HugePageSlabs.class);
  private static final long HUGE_PAGE_BYTES = 2 << 20;

  /** A region takes memory only as its pages are used. */
  private static final long REGION_BYTES = 64 << 20;

  private static final int MADV_HUGEPAGE = 14;

  private long nextAddress;
  private long endAddress;
  private boolean isSupported = SystemCalls.isAvailable();

  @Override
  public ByteBuffer get() {
    if (isSupported && nextAddress == endAddress) {
      allocateRegion();
    }
    if (nextAddress == endAddress) {
      return ByteBuffer.allocateDirect(BufferPool.SLAB_BYTES);
    }
    ByteBuffer slab = new Pointer(nextAddress).getByteBuffer(0, BufferPool.SLAB_BYTES);
    nextAddress += BufferPool.SLAB_BYTES;
    return slab.order(ByteOrder.BIG_ENDIAN);
  }

  private void allocateRegion() {
    nextAddress = SystemCalls.callLongFunction("aligned_alloc", HUGE_PAGE_BYTES, REGION_BYTES);
    endAddress = nextAddress == 0 ? 0 : nextAddress + REGION_BYTES;
    try {
      SystemCalls.callFunction("madvise", nextAddress, REGION_BYTES, MADV_HUGEPAGE);
    } catch (LastErrorException exception) {
      LOG.debug("The kernel provides no huge pages for buffers", exception);
      isSupported = false;
    }
  }
}
