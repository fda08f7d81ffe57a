package dev.tiller.recovery;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.TreeRangeMap;
import dev.tiller.controller.agent.SavedMemberships;
import dev.tiller.controller.metadata.ClusterMetadata;
import dev.tiller.controller.wire.SavedMembership;
import dev.tiller.protocol.FeatureLevel;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.queue.rows.ShardRow;
import dev.tiller.queue.rows.WatermarkRow;
import dev.tiller.queue.runtime.RowCodec;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.replication.recovery.StoppedReplica;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.Row;
import dev.tiller.shard.mutation.Merge;
import dev.tiller.shard.mutation.Split;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The result of one pass over all directories. Its size depends only on shards and metadata. */
final class Survey {
  final List<SurvivingReplica> replicas = new ArrayList<>();

  /** By the start key of each source: the highest positions and epoch of any watermark. */
  final NavigableMap<Long, WatermarkRow> watermarks = new TreeMap<>();

  /** The route keys at which some replica shows that a shard starts. */
  final NavigableSet<Long> startKeys = new TreeSet<>();

  /** By broker ID: the result of {@link BrokerData#findWalEnd} for each of its directories. */
  final ListMultimap<Integer, OptionalLong> walEndsByBroker = ArrayListMultimap.create();

  private final RangeMap<Long, Long> rangeVersions = TreeRangeMap.create();
  private ClusterMetadata newestCache = new ClusterMetadata();
  private @Nullable BrokerData firstMember;

  Survey(List<? extends BrokerData> brokers, Consumer<String> progressListener) throws IOException {
    for (BrokerData broker : brokers) {
      progressListener.accept("Reading " + broker);
      addBroker(broker);
      broker.releaseResources();
    }
    if (replicas.isEmpty()) {
      throw new IllegalArgumentException("no replica is in " + brokers);
    }
    removeRetiredReplicas();
    for (SurvivingReplica replica : replicas) {
      LongStream.of(replica.range.start(), replica.range.end())
          .filter(key -> !isSuperseded(key, replica.rangeVersion))
          .forEach(startKeys::add);
    }
  }

  ClusterMetadata getNewestCache() {
    return newestCache;
  }

  /** Returns whether a replica shows a merge over {@code routeKey} after {@code rangeVersion}. */
  boolean isSuperseded(long routeKey, long rangeVersion) {
    return requireNonNullElse(rangeVersions.get(routeKey), 0L) > rangeVersion;
  }

  private void removeRetiredReplicas() {
    Map<Integer, Long> versionsByShard = new HashMap<>();
    replicas.stream()
        .sorted(Comparator.comparingLong(replica -> replica.rangeVersion))
        .forEachOrdered(
            replica -> {
              rangeVersions.put(
                  Range.closedOpen(replica.range.start(), replica.range.end()),
                  replica.rangeVersion);
              versionsByShard.put(replica.log.shardId(), replica.rangeVersion);
            });
    replicas.removeIf(
        replica ->
            isSuperseded(
                replica.range.start(), requireNonNull(versionsByShard.get(replica.log.shardId()))));
  }

  private void addBroker(BrokerData broker) throws IOException {
    SavedMembership membership = broker.readMembership();
    SavedMemberships.checkRecoveryFinished(membership, broker.toString());
    List<StoppedReplica> logs = broker.listReplicas();
    if (membership.getRecordsCount() == 0) {
      checkArgument(logs.isEmpty(), "%s has replicas but no cluster ID", broker);
      return;
    }
    ClusterMetadata cache = ClusterMetadata.fromRecords(membership.getRecordsList());
    checkCluster(broker, cache.getCluster().getClusterId());
    if (cache.getVersion() > newestCache.getVersion()) {
      newestCache = cache;
    }
    walEndsByBroker.put(membership.getBrokerId(), broker.findWalEnd());
    int featureLevel = FeatureLevel.decodeLevel(cache.getCluster().getFeatureLevel());
    for (StoppedReplica log : logs) {
      addReplica(new SurvivingReplica(broker, membership.getBrokerId(), log, featureLevel));
    }
  }

  private void checkCluster(BrokerData broker, String clusterId) {
    if (firstMember == null) {
      firstMember = broker;
    } else {
      String expectedId = newestCache.getCluster().getClusterId();
      checkArgument(
          clusterId.equals(expectedId),
          "%s belongs to cluster %s, but %s to cluster %s",
          broker,
          clusterId,
          firstMember,
          expectedId);
    }
  }

  private void addReplica(SurvivingReplica replica) throws IOException {
    replicas.add(replica);

    if (replica.log.shardId() != RouteKeys.CONTROLLER_SHARD_ID) {
      try {
        replica.readContent(content -> readShardRows(replica, content));
      } catch (DamagedReplicaException e) {
        // The replica has recorded its damage, which the report lists.
      }
    }
  }

  private void readShardRows(SurvivingReplica replica, BrokerData.Content content) {
    for (Split split : content.splits()) {
      int childId = split.firstChildShardId();
      for (long splitKey : split.splitKeys()) {
        replica.shardIdsByStartKey.put(splitKey, childId++);
      }
    }
    Merge merge = content.lastMerge();
    if (merge != null) {
      replica.range = new KeyRange(replica.range.start(), merge.endKey());
      replica.rangeVersion = merge.rangeVersion();
    }
    KeyRange range = replica.range;
    for (Row row : content.rows().scanTable(Tables.SHARD, range)) {
      replica.shardRowsByStartKey.put(
          row.key().routeKey(), RowCodec.parseRow(ShardRow.parser(), row.value()));
    }
    for (Row row : content.rows().scanTable(Tables.WATERMARK, range)) {
      watermarks.merge(
          Tables.getLeadingNumber(row.key()),
          RowCodec.parseRow(WatermarkRow.parser(), row.value()),
          Survey::combineWatermarks);
    }
  }

  private static WatermarkRow combineWatermarks(WatermarkRow first, WatermarkRow second) {
    return WatermarkRow.newBuilder()
        .setPosition(Math.max(first.getPosition(), second.getPosition()))
        .setCompletedBelow(Math.max(first.getCompletedBelow(), second.getCompletedBelow()))
        .setMinEpoch(Math.max(first.getMinEpoch(), second.getMinEpoch()))
        .build();
  }
}
