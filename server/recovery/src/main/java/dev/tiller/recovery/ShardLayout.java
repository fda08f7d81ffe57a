package dev.tiller.recovery;

import static java.util.Objects.requireNonNull;

import dev.tiller.protocol.RouteKeys;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The shards of the recovered cluster, and the evidence that some of them are behind. */
final class ShardLayout {
  private final NavigableMap<Long, ShardPlan> shardsByStartKey = new TreeMap<>();
  private @Nullable String rollbackEvidence;

  void addShard(ShardPlan shard) {
    shardsByStartKey.put(shard.range.start(), shard);
  }

  /** Returns the shards in order of range, the controller's first. */
  Collection<ShardPlan> getShards() {
    return shardsByStartKey.values();
  }

  Collection<ShardPlan> getQueueShards() {
    return shardsByStartKey.tailMap(0L).values();
  }

  ShardPlan getController() {
    return getShardAt(RouteKeys.CONTROLLER_KEY);
  }

  ShardPlan getShardAt(long routeKey) {
    return requireNonNull(shardsByStartKey.floorEntry(routeKey)).getValue();
  }

  /** Returns the shards that hold a part of a queue. */
  Collection<ShardPlan> listShardsOfQueue(int queueId) {
    long startKey = getShardAt(RouteKeys.getQueueStart(queueId)).range.start();
    // The exclusive end of the highest ID overflows.
    return shardsByStartKey
        .subMap(startKey, true, RouteKeys.getQueueEnd(queueId) - 1, true)
        .values();
  }

  /** Returns what shows that some directories are older copies, or null. */
  @Nullable String getRollbackEvidence() {
    return rollbackEvidence;
  }

  /**
   * Records proof that {@code shard} is behind. If a majority of its replicas says otherwise, their
   * directories are older copies. No majority can then be trusted, so every shard may be behind.
   *
   * @param evidence a clause whose subject is the shard
   */
  void reportLag(ShardPlan shard, String evidence) {
    if (shard.lagReason == null) {
      shard.lagReason = evidence;
      rollbackEvidence = "shard " + shard.shardId + " " + evidence;
      for (ShardPlan other : getShards()) {
        if (other.lagReason == null) {
          other.lagReason = "may come from an older copy";
        }
      }
    }
  }

  /**
   * Passes the rows of each shard's selected replica to {@code reader}, one directory at a time.
   */
  static void readShards(
      Collection<ShardPlan> shards,
      Function<ShardPlan, @Nullable SurvivingReplica> replicaSelector,
      ShardReader reader)
      throws IOException {
    Map<BrokerData, List<ShardPlan>> shardsByBroker = new LinkedHashMap<>();
    for (ShardPlan shard : shards) {
      SurvivingReplica replica = replicaSelector.apply(shard);
      if (replica == null) {
        reader.readShard(shard, RowScanner.EMPTY);
      } else {
        shardsByBroker.computeIfAbsent(replica.broker, unused -> new ArrayList<>()).add(shard);
      }
    }
    for (Map.Entry<BrokerData, List<ShardPlan>> entry : shardsByBroker.entrySet()) {
      try {
        for (ShardPlan shard : entry.getValue()) {
          requireNonNull(replicaSelector.apply(shard))
              .readContent(content -> reader.readShard(shard, content.rows()));
        }
      } finally {
        entry.getKey().releaseResources();
      }
    }
  }

  interface ShardReader {
    void readShard(ShardPlan shard, RowScanner rows) throws IOException;
  }
}
