package dev.tiller.recovery;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Iterables;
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
import dev.tiller.shard.RowKey;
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
import java.util.stream.IntStream;

/** One choice of replicas, and their reconciliation. It is usable while its recovery is open. */
public final class RecoveryPlan {
  private final ShardLayout layout;
  private final CatalogRepair catalog;
  private final RecoveryReport report;

  /** Takes a {@code replicaCount} of 0 for the default. */
  RecoveryPlan(Survey survey, int replicaCount) throws IOException {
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
        });
    catalog.finishCluster(replicaCount);
    report = createReport(survey);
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
    entries.add(writeShard(backup, layout.getController(), catalog.listRows()));
    ShardLayout.readShards(
        layout.getQueueShards(),
        shard -> shard.source,
        (shard, rows) -> {
          progressListener.accept(
              "Writing shard %d of %d".formatted(entries.size(), layout.getQueueShards().size()));
          ShardRepair repair = new ShardRepair(layout, shard, rows);
          List<Integer> tables = IntStream.rangeClosed(1, RowKey.MAX_TABLE).boxed().toList();
          entries.add(
              writeShard(
                  backup, shard, Iterables.concat(Iterables.transform(tables, repair::scanTable))));
        });
    backup.writeManifest(report.oldClusterId(), nowMs, FeatureLevel.MAX, entries);
    return backupId;
  }

  /** Passes the rows of each {@link LaggingShard#exported} shard's replica to {@code sink}. */
  public void exportRows(RowExporter.Sink sink) throws IOException {
    RowExporter exporter = new RowExporter(catalog.getMetadata(), sink);
    ShardLayout.readShards(
        layout.getQueueShards(),
        shard -> shard.staleReplica,
        (shard, rows) -> exporter.exportRows(rows, shard.range));
  }

  private static ShardBackup writeShard(BackupWriter backup, ShardPlan shard, Iterable<Row> rows)
      throws IOException {
    try (ShardWriter writer = backup.createShardWriter(shard.shardId, shard.range, 0)) {
      for (Row row : rows) {
        writer.writeRow(row);
      }
      return writer.commit();
    }
  }

  private RecoveryReport createReport(Survey survey) {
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
            .filter(broker -> !survey.brokerIds.contains(broker.getBrokerId()))
            .map(BrokerRecord::getAddress)
            .toList(),
        describeDamage(survey),
        layout.getRollbackEvidence(),
        laggingShards,
        layout.getController().lagReason != null,
        catalog.getCreatedQueueNames(),
        affectedQueues);
  }

  /** Returns one line per directory, since one damaged file usually affects many shards. */
  private static List<String> describeDamage(Survey survey) {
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
