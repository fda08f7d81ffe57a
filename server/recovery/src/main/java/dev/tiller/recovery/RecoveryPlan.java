package dev.tiller.recovery;

import static com.google.common.base.Preconditions.checkArgument;

import dev.tiller.backup.BackupIds;
import dev.tiller.backup.BackupLocation;
import dev.tiller.backup.BackupWriter;
import dev.tiller.backup.ShardWriter;
import dev.tiller.backup.format.ShardBackup;
import dev.tiller.controller.metadata.ClusterMetadata;
import dev.tiller.controller.wire.BrokerRecord;
import dev.tiller.protocol.FeatureLevel;
import dev.tiller.recovery.RecoveryReport.AffectedQueue;
import dev.tiller.recovery.RecoveryReport.LaggingShard;
import dev.tiller.shard.Row;
import java.io.IOException;
import java.util.ArrayList;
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
    QueueEffects effects = new QueueEffects(layout, metadata);
    ShardLayout.readShards(
        layout.getQueueShards(),
        shard -> shard.source,
        (shard, rows) -> {
          TransferRepair.inspectWatermarks(layout, shard, rows);
          effects.inspectShard(shard, rows);
          HoldRepair.inspectHolds(layout, shard, rows);
          catalog.addUnknownQueues(layout, shard, rows);
          QueueRowRepair.inspectCounts(shard, rows);
        });
    catalog.finishCluster(replicaCount);
    report = createReport(effects.listQueues(catalog.getSurvivingVersion()));
  }

  /**
   * Returns a plan after reading every row that its execution reads. Damage shows only then, and
   * changes the plan.
   */
  static RecoveryPlan createCheckedPlan(
      Survey survey, int replicaCount, boolean isInPlace, Consumer<String> progressListener)
      throws IOException {
    while (true) {
      try {
        RecoveryPlan plan = new RecoveryPlan(survey, replicaCount);
        if (isInPlace) {
          plan.planInPlace();
        }
        plan.checkRows(progressListener);
        return plan;
      } catch (DamagedReplicaException e) {
        // The replica has recorded its damage, which the next plan lists.
      }
    }
  }

  public RecoveryReport getReport() {
    return report;
  }

  /**
   * Writes the backup from which the new cluster is restored, and returns its ID.
   *
   * @throws DamagedReplicaException if a replica has been damaged since the plan's check
   */
  public String writeBackup(BackupLocation location, Consumer<String> progressListener)
      throws IOException {
    return writeBackup(location, progressListener, RecoveryEnvironment.SYSTEM);
  }

  String writeBackup(
      BackupLocation location, Consumer<String> progressListener, RecoveryEnvironment environment)
      throws IOException {
    long nowMs = environment.clock().millis();
    String backupId = BackupIds.createNextId(location, nowMs, environment.random().nextInt());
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
    return planInPlace(RecoveryEnvironment.SYSTEM);
  }

  InPlaceRecovery planInPlace(RecoveryEnvironment environment) {
    return new InPlaceRecovery(survey, layout, catalog.getMetadata(), environment);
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

  private void checkRows(Consumer<String> progressListener) throws IOException {
    ShardLayout.readShards(
        layout.getQueueShards().stream().filter(shard -> !shard.isKept).toList(),
        shard -> shard.source,
        (shard, rows) -> {
          progressListener.accept("Checking the rows of shard " + shard.shardId);
          new ShardRepair(layout, shard, rows).scanTables().forEach(row -> {});
        });
    exportRows(RowExporter.Sink.DISCARD);
  }

  private RecoveryReport createReport(List<AffectedQueue> affectedQueues) {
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
}
