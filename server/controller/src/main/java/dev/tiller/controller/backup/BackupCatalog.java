package dev.tiller.controller.backup;

import dev.tiller.backup.BackupReader;
import dev.tiller.backup.InvalidBackupException;
import dev.tiller.backup.ShardReader;
import dev.tiller.backup.format.BackupManifest;
import dev.tiller.controller.metadata.RecordKeys;
import dev.tiller.controller.wire.ClusterRecord;
import dev.tiller.controller.wire.MetadataRecord;
import dev.tiller.protocol.FeatureLevel;
import dev.tiller.shard.Row;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The rows of the controller's shard in a backup.
 *
 * @param records those that a restore keeps, such as queues and tokens, in order of version
 * @param maxVersion the highest version of any record
 * @param otherRows those of tables other than {@link RecordKeys#TABLE}
 */
public record BackupCatalog(
    ClusterRecord cluster, List<MetadataRecord> records, long maxVersion, List<Row> otherRows) {

  /** Reads the catalog, and refuses a backup that this release cannot restore. It blocks. */
  public static BackupCatalog readCatalog(BackupReader backup) throws IOException {
    BackupManifest manifest = backup.getManifest();
    if (manifest.getDataFormat() > FeatureLevel.MAX) {
      throw new InvalidBackupException(
          "backup %s has data format %d, but this release reads formats up to %d"
              .formatted(manifest.getBackupId(), manifest.getDataFormat(), FeatureLevel.MAX));
    }
    List<MetadataRecord> records = new ArrayList<>();
    List<Row> otherRows = new ArrayList<>();
    try (ShardReader reader = backup.openShard(manifest.getShards(0))) {
      for (Row row = reader.readRow(); row != null; row = reader.readRow()) {
        if (row.key().table() == RecordKeys.TABLE) {
          records.add(MetadataRecord.parseFrom(row.value()));
        } else {
          otherRows.add(row);
        }
      }
    }
    records.sort(Comparator.comparingLong(MetadataRecord::getVersion));
    MetadataRecord cluster =
        records.stream()
            .filter(MetadataRecord::hasCluster)
            .findFirst()
            .orElseThrow(
                () ->
                    new InvalidBackupException(
                        "backup " + manifest.getBackupId() + " has no cluster record"));
    return new BackupCatalog(
        cluster.getCluster(),
        records.stream()
            .filter(record -> !record.hasCluster() && !record.hasBroker() && !record.hasShard())
            .toList(),
        records.get(records.size() - 1).getVersion(),
        otherRows);
  }
}
