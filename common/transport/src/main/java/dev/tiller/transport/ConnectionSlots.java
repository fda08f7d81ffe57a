package dev.tiller.transport;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A bound on the number and the heap of one kind of connection. At the limit, a new connection
 * replaces an old one that is idle, so idle connections lock nobody out. Thread-safe.
 */
public final class ConnectionSlots {
  /** Above the interval at which a client with an unanswered request pings. */
  public static final long MIN_IDLE_MS = 2000;

  private static final int MAX_INSPECTED_SLOTS = 64;

  /** Each kind may have this many, however much heap the others use. */
  private static final int GUARANTEED_COUNT = 64;

  private final int maxCount;
  private final int connectionBytes;
  private final ConnectionMemory memory;
  private final Set<Slot> slots = new LinkedHashSet<>();

  public ConnectionSlots(int maxCount) {
    this(maxCount, 0, new ConnectionMemory(() -> 0));
  }

  ConnectionSlots(int maxCount, int connectionBytes, ConnectionMemory memory) {
    this.maxCount = maxCount;
    this.connectionBytes = connectionBytes;
    this.memory = memory;
    memory.addKind(this);
  }

  public int getMaxCount() {
    return maxCount;
  }

  public int getCount() {
    synchronized (memory) {
      return slots.size();
    }
  }

  long getUsedBytes() {
    return (long) getCount() * connectionBytes;
  }

  /**
   * Returns a slot, which is idle until its first activity, or null if no idle one was found.
   *
   * @param evictionHandler closes the connection if it is replaced; called on any thread
   */
  public @Nullable Slot tryAcquire(long nowMs, Consumer<Slot> evictionHandler) {
    Slot slot = new Slot(evictionHandler);
    List<Slot> evictedSlots = new ArrayList<>(0);
    boolean admitted;
    synchronized (memory) {
      admitted = tryMakeRoom(nowMs, evictedSlots);
      if (admitted) {
        slots.add(slot);
        memory.addBytes(connectionBytes);
      }
    }
    evictedSlots.forEach(evicted -> evicted.evictionHandler.accept(evicted));
    return admitted ? slot : null;
  }

  /** For lack of heap, it also evicts from the kinds that use more than this one. */
  private boolean tryMakeRoom(long nowMs, List<Slot> evictedSlots) {
    while (isAtOwnLimit()
        || (slots.size() >= GUARANTEED_COUNT && !memory.hasRoom(connectionBytes))) {
      List<ConnectionSlots> kinds =
          isAtOwnLimit() ? List.of(this) : memory.listKinds(getUsedBytes());
      Slot idle = null;
      for (int index = 0; idle == null && index < kinds.size(); index++) {
        idle = kinds.get(index).findIdleSlot(nowMs);
      }
      if (idle == null) {
        return false;
      }
      idle.release();
      evictedSlots.add(idle);
    }
    return true;
  }

  private boolean isAtOwnLimit() {
    return slots.size() >= maxCount
        || (slots.size() >= GUARANTEED_COUNT
            && getUsedBytes() + connectionBytes > memory.getMaxKindBytes());
  }

  /** Moves active slots to the end, so that the next search continues after them. */
  private @Nullable Slot findIdleSlot(long nowMs) {
    for (int count = Math.min(slots.size(), MAX_INSPECTED_SLOTS); count > 0; count--) {
      Slot slot = slots.iterator().next();
      slots.remove(slot);
      slots.add(slot);
      if (slot.idleFromMs <= nowMs) {
        return slot;
      }
    }
    return null;
  }

  /** The permission of one connection to stay open. */
  public final class Slot {
    private final Consumer<Slot> evictionHandler;
    private volatile long idleFromMs = Long.MIN_VALUE;

    private Slot(Consumer<Slot> evictionHandler) {
      this.evictionHandler = evictionHandler;
    }

    /** Prevents eviction for {@link #MIN_IDLE_MS}. */
    public void recordActivity(long nowMs) {
      idleFromMs = nowMs + MIN_IDLE_MS;
    }

    /** Prevents eviction until the next call of {@link #recordActivity}. */
    public void markBusy() {
      idleFromMs = Long.MAX_VALUE;
    }

    /** Frees the slot, unless it was already freed or evicted. */
    public void release() {
      synchronized (memory) {
        if (slots.remove(this)) {
          memory.addBytes(-connectionBytes);
        }
      }
    }
  }
}
