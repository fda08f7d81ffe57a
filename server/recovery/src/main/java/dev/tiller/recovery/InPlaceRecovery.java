package dev.tiller.recovery;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.FluentIterable;
import dev.tiller.backup.BackupIds;
import dev.tiller.backup.BackupLocation;
import dev.tiller.backup.BackupWriter;
import dev.tiller.backup.format.ShardBackup;
import dev.tiller.controller.backup.RestoredMetadata;
import dev.tiller.controller.metadata.ClusterMetadata;
import dev.tiller.controller.wire.BrokerRecord;
import dev.tiller.controller.wire.ClusterRecord;
import dev.tiller.controller.wire.MetadataRecord;
import dev.tiller.controller.wire.ShardRecord;
import dev.tiller.protocol.FeatureLevel;
import dev.tiller.protocol.wire.ShardRoute;
import dev.tiller.queue.restore.QueueRowRewriter;
import dev.tiller.shard.Row;
import dev.tiller.shard.RowRewriter;
import java.io.IOException;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * A recovery whose new cluster consists of the surviving brokers. It writes only the catalog and
 * the shards that are not {@link KeptShards kept}, which {@link RecoveryInstaller} then gives to
 * their brokers. It is usable while its {@link ForcedRecovery} is open.
 */
public final class InPlaceRecovery {
  /**
   * What the recovery does to the cluster.
   *
   * @param brokers the addresses of the new cluster's brokers
   * @param removedBrokers those whose directories are missing or damaged
   */
  public record Summary(
      String clusterId,
      List<String> brokers,
      List<String> removedBrokers,
      int keptShardCount,
      int rebuiltShardCount) {}

  private final InstantSource clock;
  private final RandomGenerator random;
  private final String clusterId;
  private final Map<Integer, Long> walEndPositions = new TreeMap<>();
  private final ShardLayout layout;
  private final ClusterMetadata metadata;
  private final List<BrokerRecord> brokers;

  InPlaceRecovery(
      Survey survey,
      ShardLayout layout,
      ClusterMetadata metadata,
      RecoveryEnvironment environment) {
    clock = environment.clock();
    random = environment.random();
    clusterId = HexFormat.of().toHexDigits(random.nextLong());
    this.layout = layout;
    this.metadata = metadata;
    requireCondition(
        layout.getRollbackEvidence() == null, "some directories are older than others");
    requireCondition(
        metadata.getFeatureLevel() >= FeatureLevel.MAX, "the cluster's upgrade was not finalized");
    for (BrokerRecord broker : metadata.getBrokers()) {
      int brokerId = broker.getBrokerId();
      List<OptionalLong> walEnds = survey.walEndsByBroker.get(brokerId);
      requireCondition(
          walEnds.size() <= 1, "broker " + broker.getAddress() + " has several directories");
      if (survey.replicas.stream()
          .noneMatch(replica -> replica.brokerId == brokerId && replica.damage != null)) {
        walEnds.forEach(
            walEnd -> walEnd.ifPresent(position -> walEndPositions.put(brokerId, position)));
      }
    }
    brokers = metadata.getBrokers().stream().filter(this::isRetained).toList();
    int minBrokerCount = Math.max(3, metadata.getCluster().getReplicaCount());
    requireCondition(
        brokers.size() >= minBrokerCount,
        "it needs %d brokers with undamaged directories, but has %d"
            .formatted(minBrokerCount, brokers.size()));
    KeptShards.markShards(survey, layout, metadata, walEndPositions.keySet());
  }

  public Summary getSummary() {
    int rebuiltCount = listRebuiltShards().size();
    return new Summary(
        clusterId,
        brokers.stream().map(BrokerRecord::getAddress).toList(),
        metadata.getBrokers().stream()
            .filter(broker -> !isRetained(broker))
            .map(BrokerRecord::getAddress)
            .toList(),
        layout.getQueueShards().size() - rebuiltCount,
        rebuiltCount);
  }

  /**
   * Writes the new catalog and the rebuilt shards, and returns their ID in {@code location}.
   *
   * @throws DamagedReplicaException if a replica has been damaged since the plan's check
   */
  public String writeFiles(BackupLocation location, Consumer<String> progressListener)
      throws IOException {
    long nowMs = clock.millis();
    RowRewriter.Parameters parameters =
        new RowRewriter.Parameters(nowMs, nowMs, random.nextLong(), random.nextLong());
    String recoveryId = BackupIds.createNextId(location, nowMs, random.nextInt());
    BackupWriter writer = new BackupWriter(location, recoveryId);
    List<ShardBackup> entries = new ArrayList<>();
    entries.add(
        RecoveryPlan.writeShard(
            writer, layout.getController(), CatalogRepair.toRows(createRecords(parameters))));
    List<ShardPlan> rebuiltShards = listRebuiltShards();
    ShardLayout.readShards(
        rebuiltShards,
        shard -> shard.source,
        (shard, rows) -> {
          progressListener.accept(
              "Writing shard %d of %d".formatted(entries.size(), rebuiltShards.size()));
          // The repair always gives a shard row, so the rewriter has no missing rows to create.
          RowRewriter rewriter = new QueueRowRewriter(shard.range, parameters);
          Iterable<Row> repairedRows = new ShardRepair(layout, shard, rows).scanTables();
          entries.add(
              RecoveryPlan.writeShard(
                  writer,
                  shard,
                  FluentIterable.from(repairedRows)
                      .transformAndConcat(
                          row ->
                              Optional.ofNullable(rewriter.rewriteRow(row))
                                  .map(List::of)
                                  .orElse(List.of()))));
        });
    for (ShardPlan shard : layout.getQueueShards()) {
      if (shard.isKept) {
        entries.add(
            ShardBackup.newBuilder()
                .setShardId(shard.shardId)
                .setStartKey(shard.range.start())
                .setEndKey(shard.range.end())
                .build());
      }
    }
    writer.writeManifest(
        metadata.getCluster().getClusterId(), nowMs, FeatureLevel.MAX, entries, walEndPositions);
    return recoveryId;
  }

  private static void requireCondition(boolean condition, String failureReason) {
    checkArgument(
        condition, "cannot recover in place: %s; recover on empty brokers instead", failureReason);
  }

  private boolean isRetained(BrokerRecord broker) {
    return walEndPositions.containsKey(broker.getBrokerId());
  }

  private List<ShardPlan> listRebuiltShards() {
    return layout.getQueueShards().stream().filter(shard -> !shard.isKept).toList();
  }

  /** The new versions exceed those that a lost controller has issued, as after a restore. */
  private List<MetadataRecord> createRecords(RowRewriter.Parameters parameters) {
    ClusterRecord.Builder cluster =
        RestoredMetadata.advanceCluster(metadata.getCluster(), parameters);
    cluster
        .setClusterId(clusterId)
        .clearInitFingerprint()
        .setLastShardId(
            layout.getShards().stream()
                .mapToInt(shard -> shard.shardId)
                .reduce(cluster.getLastShardId(), Math::max));
    if (cluster.getControllerReplicaCount() > brokers.size()) {
      cluster.clearControllerReplicaCount();
    }
    List<MetadataRecord.Builder> newRecords = new ArrayList<>();
    newRecords.add(MetadataRecord.newBuilder().setCluster(cluster));
    brokers.forEach(broker -> newRecords.add(MetadataRecord.newBuilder().setBroker(broker)));
    placeShards(cluster.build())
        .forEach(shard -> newRecords.add(MetadataRecord.newBuilder().setShard(shard)));

    List<MetadataRecord> records = new ArrayList<>(metadata.listRecords());
    records.removeIf(record -> record.hasCluster() || record.hasBroker() || record.hasShard());
    long version = parameters.raiseCounter(metadata.getVersion() + 1);
    for (MetadataRecord.Builder record : newRecords) {
      records.add(record.setVersion(version++).build());
    }
    return records;
  }

  private List<ShardRecord> placeShards(ClusterRecord cluster) {
    RebuiltPlacement placement = new RebuiltPlacement(brokers);
    metadata
        .getShards()
        .forEach(shard -> placement.addReplicas(shard.getRoute().getReplicaIdsList()));
    List<ShardRecord> records = new ArrayList<>();
    for (ShardPlan shard : layout.getShards()) {
      ShardRecord previous = metadata.getShardAt(shard.range.start());
      if (shard.isKept) {
        records.add(previous);
        continue;
      }
      int voterCount =
          shard.isController()
              ? ClusterMetadata.chooseControllerReplicaCount(cluster, brokers)
              : cluster.getReplicaCount();
      List<Integer> voterIds =
          placement.chooseVoters(voterCount, previous.getRoute().getReplicaIdsList());
      ShardRoute.Builder route =
          ShardRoute.newBuilder()
              .setShardId(shard.shardId)
              .setStartKey(shard.range.start())
              .setEndKey(shard.range.end())
              .addAllReplicaIds(voterIds)
              .setLeaderId(voterIds.get(0));
      records.add(ShardRecord.newBuilder().setRoute(route).build());
    }
    return records;
  }
}
