package dev.tiller.transport.buffer;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the pool on one thread, so that a test or a simulated process can count its unreleased
 * buffers. Their memory is on the heap, and is poisoned before use and after release.
 */
public final class BufferTracker {
  private static final ThreadLocal<@Nullable BufferTracker> CURRENT = new ThreadLocal<>();

  /** Off because it is slow. Turn it on to find the cause of a leak. */
  private static final boolean RECORDS_STACKS = Boolean.getBoolean("tiller.traceBuffers");

  /** Spares production a lookup. A thread that has a tracker has itself seen or set this. */
  private static boolean wasEverSet;

  private final AtomicInteger unreleasedCount = new AtomicInteger();
  private final Queue<Throwable> unreleasedStacks = new ConcurrentLinkedQueue<>();

  /** Makes {@code tracker}, or the pool if it is null, serve the allocations of this thread. */
  public static void setCurrent(@Nullable BufferTracker tracker) {
    if (!wasEverSet) {
      wasEverSet = true;
    }
    CURRENT.set(tracker);
  }

  public static @Nullable BufferTracker getCurrent() {
    return wasEverSet ? CURRENT.get() : null;
  }

  public int getUnreleasedCount() {
    return unreleasedCount.get();
  }

  /** Describes where the oldest unreleased buffer was allocated. */
  public String describeOldestBuffer() {
    Throwable stack = unreleasedStacks.peek();
    return stack == null
        ? "-Dtiller.traceBuffers=true shows an allocation"
        : "allocated at " + Arrays.toString(stack.getStackTrace());
  }

  SharedBuffer allocate(int length) {
    Throwable stack = RECORDS_STACKS ? new Throwable() : null;
    if (stack != null) {
      unreleasedStacks.add(stack);
    }
    byte[] bytes = new byte[length];
    Arrays.fill(bytes, Allocation.POISON);
    unreleasedCount.incrementAndGet();
    Allocation allocation =
        new Allocation(ByteBuffer.wrap(bytes), length) {
          @Override
          void freeMemory(ByteBuffer releasedMemory) {
            Arrays.fill(bytes, POISON);
            unreleasedCount.decrementAndGet();
            unreleasedStacks.remove(stack);
          }
        };
    return new SharedBuffer(allocation, 0, length);
  }
}
