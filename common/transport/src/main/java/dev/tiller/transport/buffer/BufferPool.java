package dev.tiller.transport.buffer;

import io.netty.util.concurrent.FastThreadLocal;
import io.netty.util.concurrent.FastThreadLocalThread;
import io.netty.util.internal.PlatformDependent;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A bounded slab allocator of direct memory. A slab is divided into slots of one power-of-two size
 * while any of them is in use. Slabs are never freed, so a stale view cannot crash the JVM. A
 * buffer that is larger than a slab, or that finds the pool exhausted, is allocated on the heap.
 * Thread-safe.
 */
public final class BufferPool {
  /** The size of a slab and of the largest pooled buffer. */
  public static final int SLAB_BYTES = 1 << 20;

  private static final int MIN_SLOT_SHIFT = 8;
  private static final int MAX_CACHED_SLOTS = 32;
  private static final int MAX_CACHED_BYTES_PER_CLASS = 256 << 10;
  private static final boolean POISONS_SLOTS = Boolean.getBoolean("tiller.poisonBuffers");

  /** The pool of {@link SharedBuffer#allocate}. It leaves most direct memory to others. */
  public static final BufferPool DEFAULT =
      new BufferPool(
          Math.min(Runtime.getRuntime().maxMemory() / 6, PlatformDependent.maxDirectMemory() / 4));

  private final long maxSlabCount;
  private final List<SizeClass> sizeClasses = new ArrayList<>();
  private final ArrayDeque<ByteBuffer> idleSlabs = new ArrayDeque<>();
  private final LongAdder heapAllocatedBytes = new LongAdder();
  private Supplier<ByteBuffer> slabSource = () -> ByteBuffer.allocateDirect(SLAB_BYTES);
  private int slabCount;

  private final FastThreadLocal<SlotCache[]> threadCaches =
      new FastThreadLocal<>() {
        @Override
        protected SlotCache[] initialValue() {
          return sizeClasses.stream().map(SlotCache::new).toArray(SlotCache[]::new);
        }

        @Override
        protected void onRemoval(SlotCache[] caches) {
          Arrays.stream(caches).forEach(SlotCache::returnAllSlots);
        }
      };

  BufferPool(long maxBytes) {
    maxSlabCount = maxBytes / SLAB_BYTES;
    for (int slotBytes = 1 << MIN_SLOT_SHIFT; slotBytes <= SLAB_BYTES; slotBytes *= 2) {
      sizeClasses.add(new SizeClass(slotBytes));
    }
  }

  /** Takes later slabs from {@code source}, whose direct buffers must stay valid for ever. */
  public synchronized void setSlabSource(Supplier<ByteBuffer> source) {
    slabSource = source;
  }

  /** Returns the size of the slot for {@code length} bytes, or {@code length} if there is none. */
  public static int getSlotBytes(int length) {
    return length > SLAB_BYTES ? length : 1 << (MIN_SLOT_SHIFT + getSizeClassIndex(length));
  }

  /** Returns the total size of the slots that are in use or cached by a loop. */
  public long getUsedBytes() {
    return sizeClasses.stream().mapToLong(SizeClass::getUsedBytes).sum();
  }

  /** Returns the total size of the buffers that were ever allocated on the heap instead. */
  public long getHeapAllocatedBytes() {
    return heapAllocatedBytes.sum();
  }

  SharedBuffer allocate(int length) {
    Slot slot = length > SLAB_BYTES ? null : takeSlot(getSizeClassIndex(length));
    if (slot == null) {
      heapAllocatedBytes.add(length);
      return SharedBuffer.wrap(new byte[length]);
    }
    return new SharedBuffer(slot, slot.index * slot.capacity, length);
  }

  private @Nullable Slot takeSlot(int classIndex) {
    SlotCache cache = findCache(classIndex);
    return cache == null || cache.count == 0
        ? sizeClasses.get(classIndex).takeSlot()
        : cache.takeSlot();
  }

  /** Only Netty's threads have caches, because only they return them when they end. */
  private @Nullable SlotCache findCache(int classIndex) {
    return FastThreadLocalThread.currentThreadWillCleanupFastThreadLocals()
        ? threadCaches.get()[classIndex]
        : null;
  }

  private static int getSizeClassIndex(int length) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(Math.max(0, length - 1) >> MIN_SLOT_SHIFT);
  }

  private synchronized @Nullable ByteBuffer takeSlab() {
    if (idleSlabs.isEmpty() && slabCount < maxSlabCount) {
      slabCount++;
      return slabSource.get();
    }
    return idleSlabs.pollLast();
  }

  private synchronized void returnSlab(ByteBuffer memory) {
    idleSlabs.addLast(memory);
  }

  /** The slabs of one slot size. The slot that was freed last, and may be cached, is used first. */
  private final class SizeClass {
    private final int slotBytes;
    private final ArrayDeque<Slab> slabsWithFreeSlots = new ArrayDeque<>();
    private long usedBytes;

    SizeClass(int slotBytes) {
      this.slotBytes = slotBytes;
    }

    synchronized long getUsedBytes() {
      return usedBytes;
    }

    synchronized @Nullable Slot takeSlot() {
      Slab slab = slabsWithFreeSlots.peekLast();
      if (slab == null) {
        ByteBuffer memory = takeSlab();
        if (memory == null) {
          return null;
        }
        slab = new Slab(this, memory);
        slabsWithFreeSlots.addLast(slab);
      }
      int index = slab.freeIndexes[--slab.freeCount];
      if (slab.freeCount == 0) {
        slabsWithFreeSlots.removeLast();
      }
      usedBytes += slotBytes;
      return new Slot(slab, index, slotBytes);
    }

    synchronized void returnSlot(Slab slab, int index) {
      usedBytes -= slotBytes;
      slab.freeIndexes[slab.freeCount++] = (short) index;
      if (slab.freeCount == 1) {
        slabsWithFreeSlots.addLast(slab);
      }
      if (slab.freeCount == slab.freeIndexes.length && slabsWithFreeSlots.size() > 1) {
        slabsWithFreeSlots.removeLastOccurrence(slab);
        returnSlab(slab.memory);
      }
    }
  }

  /** Slots that one thread has released. Reusing them takes no lock and hits that core's cache. */
  private final class SlotCache {
    private final SizeClass sizeClass;
    private final Slot[] releasedSlots;
    private int count;

    SlotCache(SizeClass sizeClass) {
      this.sizeClass = sizeClass;
      releasedSlots =
          new Slot[Math.min(MAX_CACHED_SLOTS, MAX_CACHED_BYTES_PER_CLASS / sizeClass.slotBytes)];
    }

    Slot takeSlot() {
      Slot released = releasedSlots[--count];
      return new Slot(released.slab, released.index, released.capacity);
    }

    boolean offerSlot(Slot released) {
      if (count == releasedSlots.length) {
        return false;
      }
      releasedSlots[count++] = released;
      return true;
    }

    void returnAllSlots() {
      while (count > 0) {
        Slot released = releasedSlots[--count];
        sizeClass.returnSlot(released.slab, released.index);
      }
    }
  }

  private static final class Slab {
    final SizeClass sizeClass;
    final ByteBuffer memory;
    final short[] freeIndexes;
    int freeCount;

    Slab(SizeClass sizeClass, ByteBuffer memory) {
      this.sizeClass = sizeClass;
      this.memory = memory;
      freeIndexes = new short[SLAB_BYTES / sizeClass.slotBytes];
      for (; freeCount < freeIndexes.length; freeCount++) {
        freeIndexes[freeCount] = (short) freeCount;
      }
    }
  }

  private final class Slot extends Allocation {
    final Slab slab;
    final int index;

    Slot(Slab slab, int index, int slotBytes) {
      super(slab.memory, slotBytes);
      this.slab = slab;
      this.index = index;
    }

    @Override
    void freeMemory(ByteBuffer releasedMemory) {
      if (POISONS_SLOTS) {
        int start = index * capacity;
        releasedMemory.put(start, POISON);
        for (int filledBytes = 1; filledBytes < capacity; filledBytes *= 2) {
          releasedMemory.put(start + filledBytes, releasedMemory, start, filledBytes);
        }
      }
      SlotCache cache = findCache(getSizeClassIndex(capacity));
      if (cache == null || !cache.offerSlot(this)) {
        slab.sizeClass.returnSlot(slab, index);
      }
    }
  }
}
