package dev.tiller.controller.service;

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
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The controller's copy of the metadata and its rows. A write is visible in memory at once, so
 * whatever is derived from the copy may leave the controller only after a commit. Owned by the
 * shard's loop.
 */
final class MetadataStore {
  private static final int MAX_SCAN_BYTES = 1 << 20;

  private final RowStore rows;
  private final ControlSettings settings;
  private final ClusterMetadata metadata = new ClusterMetadata();
  private long lastWrittenBatch;

  MetadataStore(RowStore rows, ControlSettings settings) {
    this.rows = rows;
    this.settings = settings;
  }

  ClusterMetadata getMetadata() {
    return metadata;
  }

  void loadRecords(Runnable onLoaded) {
    scanRecords(RowKey.of(RecordKeys.TABLE, RouteKeys.CONTROLLER_KEY), new ArrayList<>(), onLoaded);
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

  void putCluster(ClusterRecord.Builder cluster) {
    writeRecord(MetadataRecord.newBuilder().setCluster(cluster));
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

  private void scanRecords(RowKey from, List<MetadataRecord> records, Runnable onLoaded) {
    RowKey end = RowKey.of(RecordKeys.TABLE, RouteKeys.CONTROLLER_KEY + 1);
    rows.scan(
        from,
        end,
        settings.metadataPageSize(),
        MAX_SCAN_BYTES,
        page -> {
          page.rows().forEach(row -> records.add(parseRecord(row)));
          RowKey nextKey = page.nextKey();
          if (nextKey != null) {
            scanRecords(nextKey, records, onLoaded);
            return;
          }
          records.sort(Comparator.comparingLong(MetadataRecord::getVersion));
          if (!metadata.applyUpdate(new MetadataUpdate(records, true))) {
            throw new IllegalStateException("the controller's shard has no metadata rows");
          }
          onLoaded.run();
        });
  }

  private static MetadataRecord parseRecord(Row row) {
    try {
      return MetadataRecord.parseFrom(row.value());
    } catch (InvalidProtocolBufferException exception) {
      throw new IllegalStateException("metadata row " + row.key() + " is malformed", exception);
    }
  }
}
