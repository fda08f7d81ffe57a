package dev.tiller.protocol.routing;

import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.BrokerRoute;
import dev.tiller.protocol.wire.RouteKeyRange;
import dev.tiller.protocol.wire.Routing;
import dev.tiller.protocol.wire.ShardRoute;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Brokers and shard ranges, merged from views of any age. A shard keeps its start key for ever. Of
 * two that overlap, the one with the higher range version is right, and with equal versions the one
 * that starts later, which a split has created. Owned by one loop.
 */
public final class RoutingTable {
  /** The objects and index entries of one shard or broker. */
  private static final int ENTRY_BYTES = 200;

  private final Map<Integer, String> addresses = new HashMap<>();
  private final Map<Integer, ShardLocation> shardsById = new HashMap<>();
  private ShardLocation[] sortedShards = {};
  private long[] startKeys = {};

  /** Estimates the table's heap. Another thread may call it, and then gets an earlier value. */
  public long estimateHeapBytes() {
    return (long) ENTRY_BYTES * (addresses.size() + shardsById.size());
  }

  /** Returns the shard that holds {@code routeKey}, or null if it is not known. */
  public @Nullable ShardLocation findShard(long routeKey) {
    int searchResult = Arrays.binarySearch(startKeys, routeKey);
    int index = searchResult >= 0 ? searchResult : -searchResult - 2;
    return index >= 0 && routeKey < sortedShards[index].getEndKey() ? sortedShards[index] : null;
  }

  /** Returns the shards that cover a range, in order, or null if one of them is not known. */
  public @Nullable List<ShardLocation> findShards(long startKey, long endKey) {
    List<ShardLocation> shards = new ArrayList<>();
    long routeKey = startKey;
    while (routeKey < endKey) {
      ShardLocation shard = findShard(routeKey);
      if (shard == null) {
        return null;
      }
      shards.add(shard);
      routeKey = shard.getEndKey();
    }
    return shards;
  }

  /** Returns the address of each broker by its ID. */
  public Map<Integer, String> getAddresses() {
    return Collections.unmodifiableMap(addresses);
  }

  @Nullable ShardLocation findShardById(int shardId) {
    return shardsById.get(shardId);
  }

  @Nullable String findAddress(int brokerId) {
    return addresses.get(brokerId);
  }

  /** Merges a view and returns whether any range changed. */
  boolean merge(Routing routing) {
    if (routing.getBrokersCount() > 0 && !routing.getPartial()) {
      addresses.clear();
    }
    for (BrokerRoute broker : routing.getBrokersList()) {
      addresses.put(broker.getBrokerId(), broker.getAddress());
    }
    boolean isChanged = false;
    for (ShardRoute route : routing.getShardsList()) {
      ShardLocation shard =
          shardsById.computeIfAbsent(route.getShardId(), shardId -> new ShardLocation(route));
      long endKey = shard.getEndKey();
      long rangeVersion = shard.getRangeVersion();
      shard.applyRoute(route);
      isChanged |= shard.getEndKey() != endKey || shard.getRangeVersion() != rangeVersion;
    }
    if (!isChanged && shardsById.size() == sortedShards.length) {
      return false;
    }
    ShardLocation[] previousShards = sortedShards;
    sortedShards = resolveOverlaps();
    startKeys = Arrays.stream(sortedShards).mapToLong(ShardLocation::getStartKey).toArray();
    return isChanged || !Arrays.equals(sortedShards, previousShards);
  }

  /** Returns the ranges between known shards that no known shard holds. */
  List<RouteKeyRange> listGaps() {
    List<RouteKeyRange> gaps = new ArrayList<>();
    for (int index = 0; index < sortedShards.length; index++) {
      long startKey = sortedShards[index].getEndKey();
      long endKey = index + 1 < startKeys.length ? startKeys[index + 1] : RouteKeys.END_KEY;
      if (startKey < endKey) {
        gaps.add(RouteKeyRange.newBuilder().setStartKey(startKey).setEndKey(endKey).build());
      }
    }
    return gaps;
  }

  /** Shortens the parents of splits, removes retired shards, and returns the others in order. */
  private ShardLocation[] resolveOverlaps() {
    List<ShardLocation> candidates = new ArrayList<>(shardsById.values());
    candidates.sort(
        Comparator.comparingLong(ShardLocation::getStartKey)
            .thenComparingLong(shard -> -shard.getRangeVersion()));
    List<ShardLocation> shards = new ArrayList<>(candidates.size());
    ShardLocation previous = null;
    for (ShardLocation shard : candidates) {
      if (previous != null && shard.getStartKey() < previous.getEndKey()) {
        if (shard.getRangeVersion() < previous.getRangeVersion()) {
          shard.limitEndKey(shard.getStartKey());
          shardsById.remove(shard.getShardId());
          continue;
        }
        previous.limitEndKey(shard.getStartKey());
      }
      shards.add(shard);
      previous = shard;
    }
    return shards.toArray(ShardLocation[]::new);
  }
}
