package dev.tiller.queue.ordering;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/** The leased keys in memory by worker, as lists that are linked through their leases. */
public final class WorkerLeaseIndex {
  private final Long2ObjectMap<KeyEntry> lastKeysByWorker = new Long2ObjectOpenHashMap<>();

  /** Adds a key that has a lease. */
  public void addKey(KeyEntry entry) {
    Lease lease = getLease(entry);
    lease.previousOfWorker = lastKeysByWorker.put(lease.workerId, entry);
    if (lease.previousOfWorker != null) {
      getLease(lease.previousOfWorker).nextOfWorker = entry;
    }
  }

  /** Removes the key of {@code lease}. No other call may come between this and the lease's end. */
  public void removeLease(Lease lease) {
    KeyEntry previous = lease.previousOfWorker;
    if (previous != null) {
      getLease(previous).nextOfWorker = lease.nextOfWorker;
    }
    if (lease.nextOfWorker != null) {
      getLease(lease.nextOfWorker).previousOfWorker = previous;
    } else if (previous != null) {
      lastKeysByWorker.put(lease.workerId, previous);
    } else {
      lastKeysByWorker.remove(lease.workerId);
    }
    lease.previousOfWorker = null;
    lease.nextOfWorker = null;
  }

  /** Returns whether a worker holds a lease. */
  public boolean hasLeases(long workerId) {
    return lastKeysByWorker.containsKey(workerId);
  }

  /** Returns a worker's keys whose leases {@code filter} accepts, in the order of their tokens. */
  public List<KeyEntry> listKeys(long workerId, Predicate<Lease> filter) {
    List<KeyEntry> entries = new ArrayList<>();
    KeyEntry entry = lastKeysByWorker.get(workerId);
    for (; entry != null; entry = getLease(entry).previousOfWorker) {
      if (filter.test(getLease(entry))) {
        entries.add(entry);
      }
    }
    entries.sort(Comparator.comparingLong(key -> getLease(key).firstToken));
    return entries;
  }

  /** Returns the lowest token of any lease, or Long.MAX_VALUE if there is none. */
  public long findMinToken() {
    long minToken = Long.MAX_VALUE;
    for (KeyEntry lastEntry : lastKeysByWorker.values()) {
      for (KeyEntry entry = lastEntry; entry != null; entry = getLease(entry).previousOfWorker) {
        minToken = Math.min(minToken, getLease(entry).firstToken);
      }
    }
    return minToken;
  }

  private static Lease getLease(KeyEntry entry) {
    return requireNonNull(entry.lease);
  }
}
