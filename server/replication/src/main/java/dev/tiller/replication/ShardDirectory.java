package dev.tiller.replication;

import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.ShardRoute;
import dev.tiller.replication.format.AncestorSplit;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.replica.ShardLoad;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * What all loops of a broker know about its shards: each one's loop, its route, and which route
 * keys are in use. Rows carry no shard ID, so two local replicas must never hold overlapping
 * ranges. Thread-safe.
 */
final class ShardDirectory {
  private static final class Entry {
    volatile int loopIndex;
    volatile int leaderId;
    volatile @Nullable ShardRoute route;
    volatile boolean isRemoved;
    volatile boolean isBeingCreated;
    volatile boolean isDamaged;
    volatile boolean hasDiscardedLog;

    /** The other loop that last received entries for the shard, and how often any did. */
    volatile int receivingLoopIndex;

    final AtomicInteger handOffCount = new AtomicInteger();

    Entry(int loopIndex, int leaderId) {
      this.loopIndex = loopIndex;
      this.leaderId = leaderId;
    }
  }

  private final int loopCount;
  private final Map<Integer, Entry> entries = new ConcurrentHashMap<>();

  /** The end key of each reserved range by its start key. Guarded by this object's monitor. */
  private final NavigableMap<Long, Long> reservedRanges = new TreeMap<>();

  /** Guarded by this object's monitor. */
  private long releaseCount;

  /** Guarded by this object's monitor. */
  private final Map<Integer, ShardLoad> loadsByShard = new HashMap<>();

  /** The load of a shard that the controller has not reported. Guarded by this object's monitor. */
  private float meanOperationsPerS = 1;

  ShardDirectory(int loopCount) {
    this.loopCount = loopCount;
  }

  /** Returns the index of a shard's loop, or of an arbitrary loop if it has none. */
  int getLoopIndex(int shardId) {
    Entry entry = entries.get(shardId);
    return entry != null ? entry.loopIndex : Math.floorMod(shardId, loopCount);
  }

  /** Returns the index of a shard's loop, choosing one first if it has none. */
  int assignLoop(int shardId, int expectedLeaderId) {
    Entry entry = entries.get(shardId);
    return (entry != null ? entry : addEntry(shardId, expectedLeaderId)).loopIndex;
  }

  void setLoopIndex(int shardId, int loopIndex) {
    getEntry(shardId).loopIndex = loopIndex;
  }

  /**
   * Records that the loop with {@code loopIndex} has passed entries to an assigned shard's loop.
   */
  void recordHandOff(int shardId, int loopIndex) {
    Entry entry = getEntry(shardId);
    entry.receivingLoopIndex = loopIndex;
    entry.handOffCount.incrementAndGet();
  }

  /** Returns the loop of the last hand-off, if there were {@code minCount} since the last call. */
  OptionalInt takeReceivingLoopIndex(int shardId, int minCount) {
    Entry entry = getEntry(shardId);
    return entry.handOffCount.getAndSet(0) >= minCount
        ? OptionalInt.of(entry.receivingLoopIndex)
        : OptionalInt.empty();
  }

  synchronized void setShardLoads(List<ShardLoad> loads) {
    loadsByShard.clear();
    loads.forEach(load -> loadsByShard.put(load.shardId(), load));
    meanOperationsPerS =
        (float)
            Math.max(1, loads.stream().mapToDouble(ShardLoad::operationsPerS).average().orElse(0));
  }

  /** Returns the load that the controller expects of a shard, or 0 if it has reported none. */
  synchronized double getPlannedOperationsPerS(int shardId) {
    ShardLoad load = loadsByShard.get(shardId);
    return load == null ? 0 : load.operationsPerS();
  }

  /** Reserves {@code range} unless it overlaps a reserved one. */
  synchronized boolean reserveRange(KeyRange range) {
    Map.Entry<Long, Long> previous = reservedRanges.lowerEntry(range.end());
    if (range.start() >= range.end() || (previous != null && previous.getValue() > range.start())) {
      return false;
    }
    reservedRanges.put(range.start(), range.end());
    return true;
  }

  /** Returns how often a range was freed. */
  synchronized long getReleaseCount() {
    return releaseCount;
  }

  /**
   * Returns whether no part of {@code range} is reserved, or was freed after {@code lastRelease}.
   */
  synchronized boolean isFreeSince(KeyRange range, long lastRelease) {
    Map.Entry<Long, Long> previous = reservedRanges.lowerEntry(range.end());
    return releaseCount == lastRelease
        && (previous == null || previous.getValue() <= range.start());
  }

  /** Does {@link #extendRange} if {@link #isFreeSince} holds for the added route keys. */
  synchronized boolean extendRangeIfFreeSince(KeyRange range, long endKey, long lastRelease) {
    return isFreeSince(new KeyRange(range.end(), endKey), lastRelease)
        && extendRange(range, endKey);
  }

  /** Moves the end of a reserved range up to {@code endKey}, unless that overlaps another. */
  synchronized boolean extendRange(KeyRange range, long endKey) {
    if (!reserveRange(new KeyRange(range.end(), endKey))) {
      return false;
    }
    reservedRanges.remove(range.end());
    reservedRanges.put(range.start(), endKey);
    return true;
  }

  /** Records that an assigned shard has left a tombstone, so that no split may create it. */
  void markLogDiscarded(int shardId) {
    getEntry(shardId).hasDiscardedLog = true;
  }

  boolean hasDiscardedLog(int shardId) {
    Entry entry = entries.get(shardId);
    return entry != null && entry.hasDiscardedLog;
  }

  /** Frees a range. The deletion of its rows must have been submitted to the checkpoint writer. */
  synchronized void releaseRange(KeyRange range) {
    if (!reservedRanges.remove(range.start(), range.end())) {
      throw new IllegalStateException(range + " is not reserved");
    }
    releaseCount++;
  }

  /** Replaces a reserved range by {@code parts} of it, and frees any remainder. */
  synchronized void replaceRange(KeyRange range, List<KeyRange> parts) {
    releaseRange(range);
    parts.forEach(part -> reservedRanges.put(part.start(), part.end()));
  }

  /** Records whether an assigned shard's first checkpoint is being written. */
  void setBeingCreated(int shardId, boolean isBeingCreated) {
    getEntry(shardId).isBeingCreated = isBeingCreated;
  }

  boolean isBeingCreated(int shardId) {
    return getEntry(shardId).isBeingCreated;
  }

  /**
   * Returns whether a local replica has yet to apply one of {@code ancestors}. It would write the
   * descendant's rows until then, also if it must first absorb their range, so that the two do not
   * overlap yet. The descendant must therefore not install a snapshot.
   */
  boolean hasLaggingAncestor(List<AncestorSplit> ancestors) {
    for (AncestorSplit split : ancestors) {
      Entry entry = entries.get(split.getShardId());
      if (entry != null && (entry.isBeingCreated || isBeforeSplit(entry.route, split))) {
        return true;
      }
    }
    return false;
  }

  private static boolean isBeforeSplit(@Nullable ShardRoute route, AncestorSplit split) {
    return route != null
        && (route.getRangeVersion() < split.getRangeVersion()
            || (route.getRangeVersion() == split.getRangeVersion()
                && route.getEndKey() > split.getEndKey()));
  }

  /** Records whether an assigned shard's replica has unreadable rows. */
  void setDamaged(int shardId, boolean isDamaged) {
    getEntry(shardId).isDamaged = isDamaged;
  }

  long countDamagedReplicas() {
    return entries.values().stream().filter(entry -> entry.isDamaged).count();
  }

  /** Publishes a replica's view. The route is null while it has no rows. */
  void publishRoute(int shardId, int leaderId, @Nullable ShardRoute route) {
    Entry entry = getEntry(shardId);
    entry.leaderId = leaderId;
    entry.route = route;
    entry.isRemoved = false;
  }

  void publishRemoval(int shardId) {
    publishRoute(shardId, 0, null);
    getEntry(shardId).isRemoved = true;
  }

  int getLeaderHint(int shardId, int localBrokerId) {
    Entry entry = entries.get(shardId);
    return entry == null || (entry.isBeingCreated && entry.leaderId == localBrokerId)
        ? 0
        : entry.leaderId;
  }

  List<ShardRoute> listRoutes() {
    return entries.values().stream()
        .map(entry -> entry.route)
        .filter(Objects::nonNull)
        .sorted(Comparator.comparingInt(ShardRoute::getShardId))
        .toList();
  }

  private ShardLoad getShardLoad(int shardId, int defaultLeaderId) {
    float defaultLoad = shardId == RouteKeys.CONTROLLER_SHARD_ID ? 0 : meanOperationsPerS;
    return loadsByShard.getOrDefault(shardId, new ShardLoad(shardId, defaultLeaderId, defaultLoad));
  }

  private Entry getEntry(int shardId) {
    return Objects.requireNonNull(entries.get(shardId));
  }

  /**
   * Spreads the load of each leader over the loops, and with less weight all load. That evens out
   * this broker's own leaderships, which cost the most, and brokers that create the same shards in
   * the same order choose the same loops, so their frames need no hand-off between threads.
   */
  private synchronized Entry addEntry(int shardId, int expectedLeaderId) {
    int leaderId = getShardLoad(shardId, expectedLeaderId).leaderId();
    double[] weights = new double[loopCount];
    entries.forEach(
        (otherShardId, other) -> {
          if (!other.isRemoved) {
            ShardLoad load = getShardLoad(otherShardId, other.leaderId);
            weights[other.loopIndex] +=
                load.operationsPerS() * (load.leaderId() == leaderId ? 1 : ShardLoad.FOLLOWER_COST);
          }
        });
    int bestIndex = 0;
    for (int index = 1; index < loopCount; index++) {
      if (weights[index] < weights[bestIndex]) {
        bestIndex = index;
      }
    }
    entries.putIfAbsent(shardId, new Entry(bestIndex, expectedLeaderId));
    return getEntry(shardId);
  }
}
