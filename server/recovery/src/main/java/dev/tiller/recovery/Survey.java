package dev.tiller.recovery;

import static com.google.common.base.Preconditions.checkArgument;

import dev.tiller.controller.metadata.ClusterMetadata;
import dev.tiller.controller.wire.SavedMembership;
import dev.tiller.protocol.FeatureLevel;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.queue.rows.ShardRow;
import dev.tiller.queue.runtime.RowCodec;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.replication.recovery.StoppedReplica;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.Row;
import dev.tiller.shard.mutation.Split;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The result of one pass over all directories. Its size depends only on shards and metadata. */
final class Survey {
  final List<SurvivingReplica> replicas = new ArrayList<>();

  /** The route keys at which some directory shows that a shard starts. */
  final NavigableSet<Long> startKeys = new TreeSet<>();

  final Set<Integer> brokerIds = new HashSet<>();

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
  }

  ClusterMetadata getNewestCache() {
    return newestCache;
  }

  private void addBroker(BrokerData broker) throws IOException {
    SavedMembership membership = broker.readMembership();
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
    brokerIds.add(membership.getBrokerId());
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
    startKeys.add(replica.log.range().start());
    startKeys.add(replica.log.range().end());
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
    KeyRange range = replica.log.range();
    for (Row row : content.rows().scanTable(Tables.SHARD, range)) {
      replica.shardRowsByStartKey.put(
          row.key().routeKey(), RowCodec.parseRow(ShardRow.parser(), row.value()));
    }
    for (Row row : content.rows().scanTable(Tables.WATERMARK, range)) {
      startKeys.add(Tables.getLeadingNumber(row.key()));
    }
  }
}
