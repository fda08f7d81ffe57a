package dev.tiller.transport.buffer;

import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicIntegerFieldUpdater;

/** The memory and the reference count that a {@link SharedBuffer} shares with its slices. */
abstract class Allocation {
  static final byte POISON = (byte) 0xDB;

  private static final ByteBuffer RELEASED = ByteBuffer.allocateDirect(0);
  private static final AtomicIntegerFieldUpdater<Allocation> REFERENCE_COUNT =
      AtomicIntegerFieldUpdater.newUpdater(Allocation.class, "referenceCount");
  private static final AtomicIntegerFieldUpdater<Allocation> CHARGE_COUNT =
      AtomicIntegerFieldUpdater.newUpdater(Allocation.class, "chargeCount");

  /** Only for absolute access. It is empty after the last release, so that every access throws. */
  ByteBuffer memory;

  final int capacity;
  private volatile int referenceCount = 1;

  @SuppressWarnings("unused") // CHARGE_COUNT reads it.
  private volatile int chargeCount;

  Allocation(ByteBuffer memory, int capacity) {
    this.memory = memory;
    this.capacity = capacity;
  }

  /** Disposes of the memory after the last release. */
  abstract void freeMemory(ByteBuffer releasedMemory);

  void addReferences(int delta) {
    int previousCount;
    do {
      previousCount = referenceCount;
      if (previousCount == 0) {
        throw new IllegalStateException("a buffer of " + capacity + " bytes is already released");
      }
    } while (!REFERENCE_COUNT.compareAndSet(this, previousCount, previousCount + delta));
    if (previousCount + delta == 0) {
      ByteBuffer releasedMemory = memory;
      memory = RELEASED;
      freeMemory(releasedMemory);
    }
  }

  /** Changes the number of references that are charged to a memory limit, and returns it. */
  int addCharges(int delta) {
    return CHARGE_COUNT.addAndGet(this, delta);
  }

  /** Heap memory that the garbage collector frees, so that references need no counting. */
  static final class Uncounted extends Allocation {
    Uncounted(byte[] bytes) {
      super(ByteBuffer.wrap(bytes), bytes.length);
    }

    @Override
    void addReferences(int delta) {}

    @Override
    void freeMemory(ByteBuffer releasedMemory) {}
  }
}
