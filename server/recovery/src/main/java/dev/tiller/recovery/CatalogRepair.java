package dev.tiller.recovery;

import com.google.common.collect.Iterables;
import dev.tiller.controller.metadata.ClusterMetadata;
import dev.tiller.controller.metadata.InitialMetadata;
import dev.tiller.controller.metadata.MetadataUpdate;
import dev.tiller.controller.metadata.RecordKeys;
import dev.tiller.controller.wire.ClusterRecord;
import dev.tiller.controller.wire.MetadataRecord;
import dev.tiller.controller.wire.QueueRecord;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.QueueDescriptor;
import dev.tiller.queue.idempotency.IdempotencyTables;
import dev.tiller.queue.outbox.OutboxRows;
import dev.tiller.queue.rows.QueueRow;
import dev.tiller.queue.runtime.RowCodec;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.replication.store.Records;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.Row;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Takes the newest metadata that survives, and adds the queues that only the shards know. */
final class CatalogRepair {
  static final String CREATED_QUEUE_PREFIX = "recovered-";

  private final ClusterMetadata metadata;
  private final long survivingVersion;
  private final boolean isFromCache;
  private final List<String> createdQueueNames = new ArrayList<>();

  /** Chooses between the controller's rows and the newest cache of a broker. */
  CatalogRepair(ShardPlan controller, ClusterMetadata newestCache) throws IOException {
    List<MetadataRecord> records = new ArrayList<>();
    ShardLayout.readShards(
        List.of(controller),
        shard -> shard.source,
        (shard, rows) -> {
          for (Row row : rows.scanTable(RecordKeys.TABLE, shard.range)) {
            records.add(Records.parseRecord(MetadataRecord.parser(), row.value()));
          }
        });
    records.sort(Comparator.comparingLong(MetadataRecord::getVersion));
    isFromCache =
        records.isEmpty()
            || records.get(records.size() - 1).getVersion() < newestCache.getVersion();
    metadata = ClusterMetadata.fromRecords(isFromCache ? newestCache.listRecords() : records);
    survivingVersion = metadata.getVersion();
  }

  ClusterMetadata getMetadata() {
    return metadata;
  }

  /** Returns the version before any repair. */
  long getSurvivingVersion() {
    return survivingVersion;
  }

  List<String> getCreatedQueueNames() {
    return createdQueueNames;
  }

  /** Reports the controller as behind if a cache or a shard has a later version than its rows. */
  void inspectVersions(ShardLayout layout) {
    if (isFromCache
        || layout.getQueueShards().stream()
            .anyMatch(shard -> shard.getRow().getMinCatalogVersion() > survivingVersion)) {
      layout.reportLag(layout.getController(), "lacks metadata that a broker or shard knows");
    }
  }

  /**
   * Creates each unknown queue that the shard has rows or outputs for. Otherwise its messages would
   * be unreachable, until a new queue got its ID.
   */
  void addUnknownQueues(ShardLayout layout, ShardPlan shard, RowScanner rows) {
    for (Row row : rows.scanTable(Tables.QUEUE, QueueRowRepair.getStoredRange(shard))) {
      if (isQueueUsed(shard, rows, row)) {
        addQueueIfUnknown(layout, row.key().routeKey());
      }
    }
    for (Row row : rows.scanTable(Tables.OUTBOX, shard.range)) {
      addQueueIfUnknown(layout, OutboxRows.parseValue(row.value()).readRouteKey());
    }
  }

  /**
   * Sets the replica count unless it is 0, and counts the numbers of the created queues as issued.
   */
  void finishCluster(int replicaCount) {
    ClusterRecord.Builder cluster = metadata.getCluster().toBuilder();
    for (int queueId :
        Iterables.transform(
            metadata.getQueues().values(), queue -> queue.getQueue().getQueueId())) {
      cluster.setLastQueueNumber(
          Math.max(cluster.getLastQueueNumber(), RouteKeys.toQueueNumber(queueId)));
    }
    if (replicaCount != 0 && replicaCount != cluster.getReplicaCount()) {
      cluster.setReplicaCount(replicaCount).clearControllerReplicaCount();
    }
    addRecord(MetadataRecord.newBuilder().setCluster(cluster));
  }

  /** Returns the rows of the controller's shard in key order. */
  static List<Row> toRows(List<MetadataRecord> records) {
    return records.stream()
        .map(record -> new Row(RecordKeys.getKey(record), record.toByteString()))
        .sorted(Comparator.comparing(Row::key))
        .toList();
  }

  /** A split writes a row for the ID that contains its key, even if no queue has that ID. */
  private static boolean isQueueUsed(ShardPlan shard, RowScanner rows, Row queueRow) {
    long routeKey = queueRow.key().routeKey();
    long queueEnd = RouteKeys.getQueueEnd(RouteKeys.getQueueId(routeKey));
    KeyRange range = new KeyRange(routeKey, Math.min(queueEnd, shard.range.end()));
    return RowCodec.parseRow(QueueRow.parser(), queueRow.value()).getStoredTotal() > 0
        || IntStream.of(
                Tables.KEY,
                Tables.STATE,
                Tables.DELAYED_MESSAGE,
                Tables.TIMER,
                IdempotencyTables.RECORDS.id())
            .anyMatch(table -> !Iterables.isEmpty(rows.scanTable(table, range)));
  }

  private void addQueueIfUnknown(ShardLayout layout, long routeKey) {
    int queueId = RouteKeys.getQueueId(routeKey);
    // An earlier release has stored outputs with negative route keys.
    if (routeKey < 0 || metadata.findDestination(queueId) != null || metadata.isDeleted(queueId)) {
      return;
    }
    layout.reportLag(layout.getController(), "lacks a queue that a shard knows");
    String name = CREATED_QUEUE_PREFIX + queueId;
    while (metadata.findQueueByName(name) != null) {
      name += "_";
    }
    QueueDescriptor.Builder queue =
        QueueDescriptor.newBuilder()
            .setQueueId(queueId)
            .setName(name)
            .setSettings(InitialMetadata.DEFAULT_QUEUE_SETTINGS);
    addRecord(MetadataRecord.newBuilder().setQueue(QueueRecord.newBuilder().setQueue(queue)));
    createdQueueNames.add(name);
  }

  private void addRecord(MetadataRecord.Builder record) {
    record.setVersion(metadata.getVersion() + 1);
    metadata.applyUpdate(new MetadataUpdate(List.of(record.build()), /* snapshot= */ false));
  }
}
