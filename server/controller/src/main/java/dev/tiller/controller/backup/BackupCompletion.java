package dev.tiller.controller.backup;

import dev.tiller.backup.BackupLocation;
import dev.tiller.backup.BackupWriter;
import dev.tiller.backup.ShardWriter;
import dev.tiller.backup.format.BackupManifest;
import dev.tiller.backup.format.ShardBackup;
import dev.tiller.controller.metadata.RecordKeys;
import dev.tiller.controller.wire.ClusterRecord;
import dev.tiller.controller.wire.MetadataRecord;
import dev.tiller.protocol.FeatureLevel;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.Row;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * What remains of a backup once the brokers have uploaded the queue shards.
 *
 * @param records all of the metadata, as it was at some time after the cut
 */
public record BackupCompletion(
    String backupId, long createdAtMs, ClusterRecord cluster, List<MetadataRecord> records) {

  /** Writes the catalog and the manifest. It blocks. */
  public BackupManifest writeManifest(BackupLocation location, List<ShardBackup> queueShards)
      throws IOException {
    for (ShardBackup shard : queueShards) {
      checkVisible(location, shard.getFiles(0).getPath());
    }
    BackupWriter backup = new BackupWriter(location, backupId);
    List<ShardBackup> shards = new ArrayList<>(queueShards);
    shards.add(writeCatalog(backup));
    return backup.writeManifest(
        cluster.getClusterId(),
        createdAtMs,
        FeatureLevel.decodeLevel(cluster.getFeatureLevel()),
        shards);
  }

  /** Brokers that each have their own directory of that name would produce a useless backup. */
  private static void checkVisible(BackupLocation location, String path) throws IOException {
    try {
      location.openFile(path).close();
    } catch (NoSuchFileException e) {
      throw new IllegalArgumentException(
          "%s lacks %s, which another broker wrote; all brokers must share that location"
              .formatted(location, path),
          e);
    }
  }

  private ShardBackup writeCatalog(BackupWriter backup) throws IOException {
    List<Row> rows =
        records.stream()
            .map(record -> new Row(RecordKeys.getKey(record), record.toByteString()))
            .sorted(Comparator.comparing(Row::key))
            .toList();
    KeyRange range = new KeyRange(RouteKeys.CONTROLLER_KEY, 0);
    try (ShardWriter writer =
        backup.createShardWriter(RouteKeys.CONTROLLER_SHARD_ID, range, /* writerId= */ 0)) {
      for (Row row : rows) {
        writer.writeRow(row);
      }
      return writer.commit();
    }
  }
}
