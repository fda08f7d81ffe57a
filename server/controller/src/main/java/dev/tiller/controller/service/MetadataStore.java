package dev.tiller.controller.service;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.tiller.controller.ControlSettings;
import dev.tiller.controller.RefusalException;
import dev.tiller.controller.metadata.ClusterMetadata;
import dev.tiller.controller.metadata.MetadataUpdate;
import dev.tiller.controller.metadata.RecordKeys;
import dev.tiller.controller.wire.BrokerRecord;
import dev.tiller.controller.wire.ClusterRecord;
import dev.tiller.controller.wire.MetadataRecord;
import dev.tiller.controller.wire.QueueRecord;
import dev.tiller.controller.wire.ShardRecord;
import dev.tiller.controller.wire.TokenRecord;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Quota;
import dev.tiller.shard.Row;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.RowStore;
import dev.tiller.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The controller's copy of the metadata and its rows. A write is visible in memory at once, so
 * whatever is derived from the copy may leave the controller only after a commit. Owned by the
 * shard's loop.
 */
final class MetadataStore {
  private static final int MAX_SCAN_BYTES = 1 << 20;
  private static final int MAX_RECORDS_PER_TASK = 1024;

  private record ClusterWrite(long batch, ClusterRecord cluster) {}

  private final RowStore rows;
  private final ControlSettings settings;
  private final ClusterMetadata metadata = new ClusterMetadata();
  private final ArrayDeque<ClusterWrite> uncommittedClusters = new ArrayDeque<>();
  private ClusterRecord committedCluster = ClusterRecord.getDefaultInstance();
  private long lastWrittenBatch;

  MetadataStore(RowStore rows, ControlSettings settings) {
    this.rows = rows;
    this.settings = settings;
  }

  ClusterMetadata getMetadata() {
    return metadata;
  }

  void loadRecords(EventLoop loop, Runnable onLoaded) {
    NavigableMap<Long, MetadataRecord> recordsByVersion = new TreeMap<>();
    scanRecords(
        RowKey.of(RecordKeys.TABLE, RouteKeys.CONTROLLER_KEY),
        recordsByVersion,
        () -> applyRecords(recordsByVersion.values().iterator(), loop, onLoaded));
  }

  /**
   * Runs {@code action} once every write so far is committed, which needs no log entry of its own.
   */
  void runWhenDurable(Runnable action) {
    if (rows.getCommittedBatch() >= lastWrittenBatch) {
      action.run();
    } else {
      rows.afterCommit(action);
    }
  }

  /** Returns the cluster's record without the writes that have yet to commit. */
  ClusterRecord getCommittedCluster() {
    removeCommittedWrites();
    return committedCluster;
  }

  void putCluster(ClusterRecord.Builder cluster) {
    writeRecord(MetadataRecord.newBuilder().setCluster(cluster));
    removeCommittedWrites();
    uncommittedClusters.add(new ClusterWrite(lastWrittenBatch, metadata.getCluster()));
  }

  void putBroker(BrokerRecord.Builder broker) {
    writeRecord(MetadataRecord.newBuilder().setBroker(broker));
  }

  void putShard(ShardRecord.Builder shard) {
    writeRecord(MetadataRecord.newBuilder().setShard(shard));
  }

  void putQueue(QueueRecord queue) {
    writeWithinLimit(MetadataRecord.newBuilder().setQueue(queue));
  }

  /** Throws unless the metadata has room for a queue's further tags or tasks. */
  void checkGrowth(QueueRecord existing, QueueRecord updated) {
    checkLimit(
        ClusterMetadata.estimateHeapBytes(MetadataRecord.newBuilder().setQueue(updated).build())
            - ClusterMetadata.estimateHeapBytes(
                MetadataRecord.newBuilder().setQueue(existing).build()));
  }

  void putQuota(Quota quota) {
    writeWithinLimit(MetadataRecord.newBuilder().setQuota(quota));
  }

  void putToken(TokenRecord token) {
    writeWithinLimit(MetadataRecord.newBuilder().setToken(token));
  }

  /** Replaces a record by a tombstone, and discards the oldest tombstone beyond the bound. */
  void deleteRecord(MetadataRecord.Builder record) {
    writeRecord(record.setDeleted(true));
    if (metadata.getTombstones().size() > settings.maxTombstoneCount()) {
      MetadataRecord oldest = metadata.getTombstones().firstEntry().getValue();
      rows.delete(RecordKeys.getKey(oldest));
      putCluster(metadata.getCluster().toBuilder().setTombstoneHorizon(oldest.getVersion()));
    }
  }

  private void removeCommittedWrites() {
    while (!uncommittedClusters.isEmpty()
        && uncommittedClusters.getFirst().batch() <= rows.getCommittedBatch()) {
      committedCluster = uncommittedClusters.remove().cluster();
    }
  }

  /** Refuses only a new record, so that a cluster above the limit can still be administered. */
  private void writeWithinLimit(MetadataRecord.Builder builder) {
    MetadataRecord record = builder.build();
    if (!metadata.containsKeyOf(record)) {
      checkLimit(ClusterMetadata.estimateHeapBytes(record));
    }
    writeRecord(builder);
  }

  private void checkLimit(long addedBytes) {
    long newBytes = metadata.getHeapBytes() + addedBytes;
    if (newBytes > settings.maxMetadataBytes()) {
      throw new RefusalException(
          FailureCode.QUOTA_EXCEEDED,
          "the cluster's metadata would need %d bytes of heap but control.max-metadata-bytes is %d; delete queues or tokens, or give every broker more heap"
              .formatted(newBytes, settings.maxMetadataBytes()));
    }
  }

  private void writeRecord(MetadataRecord.Builder builder) {
    MetadataRecord record = builder.setVersion(metadata.getVersion() + 1).build();
    metadata.applyUpdate(new MetadataUpdate(List.of(record), false));
    rows.put(RecordKeys.getKey(record), record.toByteString());
    lastWrittenBatch = rows.getOpenBatch();
  }

  private void scanRecords(
      RowKey from, Map<Long, MetadataRecord> recordsByVersion, Runnable onScanned) {
    RowKey end = RowKey.of(RecordKeys.TABLE, RouteKeys.CONTROLLER_KEY + 1);
    rows.scan(
        from,
        end,
        settings.metadataPageSize(),
        MAX_SCAN_BYTES,
        page -> {
          for (Row row : page.rows()) {
            MetadataRecord record = parseRecord(row);
            recordsByVersion.put(record.getVersion(), record);
          }
          RowKey nextKey = page.nextKey();
          if (nextKey != null) {
            scanRecords(nextKey, recordsByVersion, onScanned);
          } else {
            onScanned.run();
          }
        });
  }

  /**
   * Applies one slice per task. Otherwise: (1) a large catalog blocks the loop; (2) the followers
   * elect another leader; (3) its load blocks its own loop in turn.
   */
  private void applyRecords(Iterator<MetadataRecord> records, EventLoop loop, Runnable onLoaded) {
    int sliceSize = Math.min(settings.metadataPageSize(), MAX_RECORDS_PER_TASK);
    List<MetadataRecord> slice = Lists.newArrayList(Iterators.limit(records, sliceSize));
    if (!metadata.applyUpdate(new MetadataUpdate(slice, false))) {
      throw new IllegalStateException("the controller's shard has no metadata rows");
    }
    if (records.hasNext()) {
      loop.scheduleNanos(1, () -> applyRecords(records, loop, onLoaded));
    } else {
      committedCluster = metadata.getCluster();
      onLoaded.run();
    }
  }

  private static MetadataRecord parseRecord(Row row) {
    try {
      return MetadataRecord.parseFrom(row.value());
    } catch (InvalidProtocolBufferException exception) {
      throw new IllegalStateException("metadata row " + row.key() + " is malformed", exception);
    }
  }
}
