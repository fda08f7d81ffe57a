package dev.tiller.transport.buffer;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the pool on one thread, so that a test or a simulated process can count its unreleased
 * buffers. Their memory is on the heap, and is poisoned before use and after release.
 */
public final class BufferTracker {
  private static final ThreadLocal<@Nullable BufferTracker> CURRENT = new ThreadLocal<>();

  private final AtomicInteger unreleasedCount = new AtomicInteger();

  /** Makes {@code tracker}, or the pool if it is null, serve the allocations of this thread. */
  public static void setCurrent(@Nullable BufferTracker tracker) {
    CURRENT.set(tracker);
  }

  public static @Nullable BufferTracker getCurrent() {
    return CURRENT.get();
  }

  public int getUnreleasedCount() {
    return unreleasedCount.get();
  }

  SharedBuffer allocate(int length) {
    byte[] bytes = new byte[length];
    Arrays.fill(bytes, Allocation.POISON);
    unreleasedCount.incrementAndGet();
    Allocation allocation =
        new Allocation(ByteBuffer.wrap(bytes), length) {
          @Override
          void freeMemory(ByteBuffer releasedMemory) {
            Arrays.fill(bytes, POISON);
            unreleasedCount.decrementAndGet();
          }
        };
    return new SharedBuffer(allocation, 0, length);
  }
}
