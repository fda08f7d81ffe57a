package dev.tiller.controller.backup;

import dev.tiller.backup.BackupReader;
import dev.tiller.backup.format.BackupManifest;
import dev.tiller.backup.format.ShardBackup;
import dev.tiller.controller.metadata.ClusterMetadata;
import dev.tiller.controller.planner.InitialPlacement;
import dev.tiller.controller.wire.BrokerRecord;
import dev.tiller.controller.wire.ClusterRecord;
import dev.tiller.controller.wire.MetadataRecord;
import dev.tiller.controller.wire.RestoreRecord;
import dev.tiller.controller.wire.ShardRecord;
import dev.tiller.protocol.FeatureLevel;
import dev.tiller.protocol.wire.ShardRoute;
import dev.tiller.shard.RowRewriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Creates the records of the cluster, brokers and shards with which a restored cluster starts. */
public final class RestoredMetadata {
  /** Exceeds the generations of epochs that a forced recovery's controller may have lost. */
  private static final int SKIPPED_GENERATION_COUNT = 1 << 16;

  private RestoredMetadata() {}

  /** Returns what the queue shards need of {@code restore}. */
  public static RowRewriter.Parameters toParameters(RestoreRecord restore) {
    return new RowRewriter.Parameters(
        restore.getBackupCreatedAtMs(),
        restore.getRestoredAtMs(),
        restore.getSecretHigh(),
        restore.getSecretLow());
  }

  /**
   * Returns the records that follow those of {@code catalog}. Their versions exceed those that the
   * old cluster has used since the backup, because tokens take their IDs from versions.
   *
   * @param identity holds the cluster's ID, fingerprint, replica count and restore record
   * @param brokers with the IDs 1, 2, ...
   */
  public static List<MetadataRecord> createRecords(
      ClusterRecord identity,
      List<BrokerRecord> brokers,
      BackupManifest manifest,
      BackupCatalog catalog) {
    RowRewriter.Parameters parameters = toParameters(identity.getRestore());
    ClusterRecord stored = catalog.cluster();
    ClusterRecord.Builder cluster =
        advanceCluster(stored, parameters)
            .mergeFrom(identity)
            .setFeatureLevel(FeatureLevel.MAX)
            .setRequiredVersion(FeatureLevel.MAX)
            .setLastBackupCreatedAtMs(manifest.getCreatedAtMs())
            .setLastBrokerId(brokers.size())
            .setLastShardId(
                manifest.getShardsList().stream()
                    .mapToInt(ShardBackup::getShardId)
                    .reduce(stored.getLastShardId(), Math::max));
    if (stored.getReplicaCount() != identity.getReplicaCount()
        || stored.getControllerReplicaCount() > brokers.size()) {
      cluster.clearControllerReplicaCount();
    }

    List<MetadataRecord.Builder> records = new ArrayList<>();
    records.add(MetadataRecord.newBuilder().setCluster(cluster));
    brokers.forEach(broker -> records.add(MetadataRecord.newBuilder().setBroker(broker)));
    for (ShardRoute route : placeShards(cluster.build(), brokers, manifest.getShardsList())) {
      ShardRecord.Builder shard =
          ShardRecord.newBuilder().setRoute(route).setAwaitingBootstrap(true);
      records.add(MetadataRecord.newBuilder().setShard(shard));
    }
    long firstVersion = parameters.raiseCounter(catalog.maxVersion());
    return IntStream.range(0, records.size())
        .mapToObj(index -> records.get(index).setVersion(firstVersion + index).build())
        .toList();
  }

  /** Returns {@code stored} with counters above those that its cluster may have reached since. */
  public static ClusterRecord.Builder advanceCluster(
      ClusterRecord stored, RowRewriter.Parameters parameters) {
    return stored.toBuilder()
        .clearRestore()
        .clearDowntimesMs()
        .clearDrainedGeneration()
        .setLastGeneration(stored.getLastGeneration() + SKIPPED_GENERATION_COUNT)
        .setMinFencingToken(parameters.raiseCounter(stored.getMinFencingToken()));
  }

  /**
   * Gives each shard, largest first, to the next replica set of the broker that leads the least.
   */
  private static List<ShardRoute> placeShards(
      ClusterRecord cluster, List<BrokerRecord> brokers, List<ShardBackup> shards) {
    List<ShardRoute> initialRoutes =
        InitialPlacement.placeShards(
            brokers,
            cluster.getReplicaCount(),
            ClusterMetadata.chooseControllerReplicaCount(cluster, brokers),
            InitialPlacement.STRIDE_COUNT);
    List<ShardRoute> replicaSets = initialRoutes.subList(1, initialRoutes.size());
    List<ShardBackup> queueShards = new ArrayList<>(shards.subList(1, shards.size()));
    queueShards.sort(Comparator.<ShardBackup>comparingLong(BackupReader::getSizeBytes).reversed());
    // A shard without rows may still have a high load, so it weighs a part of the mean size.
    long baseWeight =
        1 + queueShards.stream().mapToLong(BackupReader::getSizeBytes).sum() / shards.size() / 4;
    long[] weights = new long[brokers.size()];
    int[] shardCounts = new int[brokers.size()];
    List<ShardRoute> routes = new ArrayList<>(List.of(initialRoutes.get(0)));
    for (ShardBackup shard : queueShards) {
      int bestIndex = 0;
      for (int index = 1; index < weights.length; index++) {
        bestIndex = weights[index] < weights[bestIndex] ? index : bestIndex;
      }
      weights[bestIndex] += baseWeight + BackupReader.getSizeBytes(shard);
      int strideIndex = shardCounts[bestIndex]++ % InitialPlacement.STRIDE_COUNT;
      routes.add(
          replicaSets.get(bestIndex * InitialPlacement.STRIDE_COUNT + strideIndex).toBuilder()
              .setShardId(shard.getShardId())
              .setStartKey(shard.getStartKey())
              .setEndKey(shard.getEndKey())
              .build());
    }
    return routes;
  }
}
