package dev.tiller.recovery;

import static com.google.common.base.Preconditions.checkArgument;

import dev.tiller.backup.BackupIds;
import dev.tiller.backup.BackupLocation;
import dev.tiller.backup.BackupWriter;
import dev.tiller.backup.ShardWriter;
import dev.tiller.backup.format.ShardBackup;
import dev.tiller.controller.metadata.ClusterMetadata;
import dev.tiller.controller.wire.BrokerRecord;
import dev.tiller.controller.wire.QueueRecord;
import dev.tiller.protocol.FeatureLevel;
import dev.tiller.recovery.RecoveryReport.AffectedQueue;
import dev.tiller.recovery.RecoveryReport.LaggingShard;
import dev.tiller.recovery.RecoveryReport.Loss;
import dev.tiller.shard.Row;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** One choice of replicas, and their reconciliation. It is usable while its recovery is open. */
public final class RecoveryPlan {
  private final Survey survey;
  private final ShardLayout layout;
  private final CatalogRepair catalog;
  private final RecoveryReport report;

  /** Takes a {@code replicaCount} of 0 for the default. */
  RecoveryPlan(Survey survey, int replicaCount) throws IOException {
    this.survey = survey;
    ShardPlan controller = ReplicaChooser.planController(survey);
    catalog = new CatalogRepair(controller, survey.getNewestCache());
    ClusterMetadata metadata = catalog.getMetadata();
    layout = ReplicaChooser.planShards(survey, controller, metadata);
    catalog.inspectVersions(layout);
    ShardLayout.readShards(
        layout.getQueueShards(),
        shard -> shard.source,
        (shard, rows) -> {
          TransferRepair.inspectWatermarks(layout, shard, rows);
          catalog.addUnknownQueues(layout, shard, rows);
          QueueRowRepair.inspectCounts(shard, rows);
        });
    catalog.finishCluster(replicaCount);
    report = createReport();
  }

  public RecoveryReport getReport() {
    return report;
  }

  /**
   * Writes the backup from which the new cluster is restored, and returns its ID.
   *
   * @throws DamagedReplicaException if another plan is needed
   */
  public String writeBackup(BackupLocation location, Consumer<String> progressListener)
      throws IOException {
    long nowMs = System.currentTimeMillis();
    String backupId = BackupIds.createId(nowMs, new SecureRandom().nextInt());
    BackupWriter backup = new BackupWriter(location, backupId);
    List<ShardBackup> entries = new ArrayList<>();
    entries.add(
        writeShard(
            backup,
            layout.getController(),
            CatalogRepair.toRows(catalog.getMetadata().listRecords())));
    ShardLayout.readShards(
        layout.getQueueShards(),
        shard -> shard.source,
        (shard, rows) -> {
          progressListener.accept(
              "Writing shard %d of %d".formatted(entries.size(), layout.getQueueShards().size()));
          entries.add(writeShard(backup, shard, new ShardRepair(layout, shard, rows).scanTables()));
        });
    backup.writeManifest(report.oldClusterId(), nowMs, FeatureLevel.MAX, entries);
    return backupId;
  }

  /**
   * Converts this plan to one that leaves the intact shards on their brokers. {@link #writeBackup}
   * must not follow.
   *
   * @throws IllegalArgumentException if the directories need a recovery on empty brokers
   */
  public InPlaceRecovery planInPlace() {
    return new InPlaceRecovery(survey, layout, catalog.getMetadata());
  }

  /** Passes the rows of each {@link LaggingShard#exported} shard's replica to {@code sink}. */
  public void exportRows(RowExporter.Sink sink) throws IOException {
    RowExporter exporter = new RowExporter(catalog.getMetadata(), sink);
    ShardLayout.readShards(
        layout.getQueueShards(),
        shard -> shard.staleReplica,
        (shard, rows) -> exporter.exportRows(rows, shard.range));
  }

  static ShardBackup writeShard(BackupWriter backup, ShardPlan shard, Iterable<Row> rows)
      throws IOException {
    try (ShardWriter writer = backup.createShardWriter(shard.shardId, shard.range, 0)) {
      for (Row row : rows) {
        writer.writeRow(row);
      }
      return writer.commit();
    }
  }

  private RecoveryReport createReport() {
    ClusterMetadata metadata = catalog.getMetadata();
    List<LaggingShard> laggingShards = new ArrayList<>();
    for (ShardPlan shard : layout.getShards()) {
      if (shard.lagReason != null) {
        String directory = shard.source == null ? null : shard.source.broker.toString();
        boolean isExported = shard.staleReplica != null && !shard.isController();
        laggingShards.add(new LaggingShard(shard.shardId, directory, shard.lagReason, isExported));
      }
    }
    laggingShards.sort(Comparator.comparingInt(LaggingShard::shardId));
    List<AffectedQueue> affectedQueues = new ArrayList<>();
    for (QueueRecord queue : metadata.getQueues().values()) {
      Collection<ShardPlan> shards = layout.listShardsOfQueue(queue.getQueue().getQueueId());
      Loss loss = Collections.max(shards.stream().map(RecoveryPlan::getLoss).toList());
      if (loss != Loss.NONE || shards.stream().anyMatch(shard -> shard.mayStoreRepeats)) {
        affectedQueues.add(new AffectedQueue(queue.getQueue().getName(), loss));
      }
    }
    return new RecoveryReport(
        metadata.getCluster().getClusterId(),
        metadata.getBrokers().stream()
            .filter(broker -> !survey.walEndsByBroker.containsKey(broker.getBrokerId()))
            .map(BrokerRecord::getAddress)
            .toList(),
        describeDamage(),
        layout.getRollbackEvidence(),
        laggingShards,
        layout.getController().lagReason != null,
        catalog.getCreatedQueueNames(),
        affectedQueues);
  }

  /** Returns one line per directory, since one damaged file usually affects many shards. */
  private List<String> describeDamage() {
    Map<BrokerData, List<SurvivingReplica>> replicasByBroker =
        survey.replicas.stream()
            .filter(replica -> replica.damage != null)
            .collect(
                Collectors.groupingBy(
                    replica -> replica.broker, LinkedHashMap::new, Collectors.toList()));
    return replicasByBroker.values().stream()
        .map(
            replicas ->
                replicas.get(0).damage
                    + (replicas.size() == 1
                        ? ""
                        : "; also damaged there: shards "
                            + replicas.stream()
                                .skip(1)
                                .map(replica -> replica.log.shardId())
                                .toList()))
        .toList();
  }

  /**
   * Refuses a restore of this plan on {@code brokerCount} brokers that would need more of them.
   *
   * @throws IllegalArgumentException if the plan's replica count is above {@code brokerCount}
   */
  public void checkBrokerCount(int brokerCount) {
    int replicaCount = catalog.getMetadata().getCluster().getReplicaCount();
    checkArgument(
        replicaCount <= brokerCount,
        "the cluster has %s replicas, but --brokers has %s addresses; add brokers, or lower the count with --replicas",
        replicaCount,
        brokerCount);
  }

  private static Loss getLoss(ShardPlan shard) {
    if (shard.source == null) {
      return Loss.WHOLE_SHARD;
    }
    return shard.lagReason == null ? Loss.NONE : Loss.RECENT;
  }
}
