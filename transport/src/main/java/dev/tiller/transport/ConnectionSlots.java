package dev.tiller.transport;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A bound on a number of connections. At the limit, a new connection replaces an old one that is
 * idle, so idle connections lock nobody out. Thread-safe.
 */
public final class ConnectionSlots {
  /** Above the interval at which a client with an unanswered request pings. */
  public static final long MIN_IDLE_MS = 2000;

  private static final int MAX_INSPECTED_SLOTS = 64;

  private final int maxCount;
  private final Set<Slot> slots = new LinkedHashSet<>();

  public ConnectionSlots(int maxCount) {
    this.maxCount = maxCount;
  }

  public int getMaxCount() {
    return maxCount;
  }

  public synchronized int getCount() {
    return slots.size();
  }

  /**
   * Returns a slot, which is idle until its first activity, or null if no idle one was found.
   *
   * @param evictionHandler closes the connection if it is replaced; called on any thread
   */
  public @Nullable Slot tryAcquire(long nowMs, Consumer<Slot> evictionHandler) {
    Slot slot = new Slot(evictionHandler);
    Slot evicted = null;
    synchronized (this) {
      if (slots.size() >= maxCount) {
        evicted = removeIdleSlot(nowMs);
        if (evicted == null) {
          return null;
        }
      }
      slots.add(slot);
    }
    if (evicted != null) {
      evicted.evictionHandler.accept(evicted);
    }
    return slot;
  }

  /** Moves active slots to the end, so that the next search continues after them. */
  private @Nullable Slot removeIdleSlot(long nowMs) {
    for (int count = Math.min(slots.size(), MAX_INSPECTED_SLOTS); count > 0; count--) {
      Slot slot = slots.iterator().next();
      slots.remove(slot);
      if (slot.idleFromMs <= nowMs) {
        return slot;
      }
      slots.add(slot);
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
      synchronized (ConnectionSlots.this) {
        slots.remove(this);
      }
    }
  }
}
