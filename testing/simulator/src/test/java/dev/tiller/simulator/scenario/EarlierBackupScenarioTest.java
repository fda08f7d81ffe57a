package dev.tiller.simulator.scenario;

import static dev.tiller.simulator.scenario.Pipeline.INPUT;
import static dev.tiller.simulator.scenario.Pipeline.KEY;
import static dev.tiller.simulator.scenario.Pipeline.OUTPUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.backup.BackupIds;
import dev.tiller.backup.BackupLocation;
import dev.tiller.backup.BackupReader;
import dev.tiller.backup.BackupWriter;
import dev.tiller.backup.ShardReader;
import dev.tiller.backup.ShardWriter;
import dev.tiller.backup.format.BackupManifest;
import dev.tiller.backup.format.ShardBackup;
import dev.tiller.protocol.FeatureLevel;
import dev.tiller.queue.rows.ShardRow;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.Row;
import dev.tiller.simulator.workload.BackupDuringDrain;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A backup of release 0.4, in which a merge's drain has deleted a watermark after its source's cut.
 */
class EarlierBackupScenarioTest {
  private final Pipeline source =
      BackupScenarioTest.createMergingClusters().findFirst().orElseThrow();

  @Test
  void outputIsRestoredOnceWithItsWatermark() throws IOException {
    verifyRestore(/* deletesWatermarks= */ false);
  }

  @Test
  @ExpectedToFail(
      value = "A restore does not recreate a watermark that release 0.4 has deleted",
      withExceptions = AssertionError.class)
  void outputIsRestoredOnceWithoutItsWatermark() throws IOException {
    verifyRestore(/* deletesWatermarks= */ true);
  }

  private void verifyRestore(boolean deletesWatermarks) throws IOException {
    long destinationKey = source.findShard(OUTPUT).startKey();
    source.saveMessages(KEY, "a");
    BackupDuringDrain fault = new BackupDuringDrain(source.getCluster());
    assertThat(fault.startDrain()).isTrue();
    source.startApplication().client().newWorker(INPUT).start(Pipeline::stageEffects);
    source.awaitResult(
        fault.runBackup(source.getCluster()::createBackup, key -> key == destinationKey));
    copyAsFormat4(
        source.getCluster().getBackups(), deletesWatermarks ? List.of(destinationKey) : List.of());

    Pipeline copy = source.startEmptyCopy(3);
    copy.awaitResult(copy.getCluster().restoreBackup(""));

    copy.verifyEffects(Map.of(KEY, "a"));
  }

  /** The shards that start at {@code drainedKeys} learn of the first drain before their cut. */
  private static void copyAsFormat4(BackupLocation location, List<Long> drainedKeys)
      throws IOException {
    BackupReader backup = BackupReader.openBackup(location, "");
    BackupManifest manifest = backup.getManifest();
    BackupWriter writer =
        new BackupWriter(location, BackupIds.createNextId(location, manifest.getCreatedAtMs(), 0));
    List<ShardBackup> shards = new ArrayList<>();
    for (ShardBackup shard : manifest.getShardsList()) {
      boolean isDrained = drainedKeys.contains(shard.getStartKey());
      KeyRange range = new KeyRange(shard.getStartKey(), shard.getEndKey());
      try (ShardReader input = backup.openShard(shard);
          ShardWriter output = writer.createShardWriter(shard.getShardId(), range, 0)) {
        for (Row row = input.readRow(); row != null; row = input.readRow()) {
          if (isDrained && row.key().table() == Tables.SHARD) {
            ShardRow drained =
                ShardRow.parseFrom(row.value()).toBuilder().setMinSourceGeneration(1).build();
            output.writeRow(new Row(row.key(), drained.toByteString()));
          } else if (!isDrained || row.key().table() != Tables.WATERMARK) {
            output.writeRow(row);
          }
        }
        shards.add(output.commit());
      }
    }
    writer.writeManifest(
        manifest.getClusterId(), manifest.getCreatedAtMs(), FeatureLevel.V4, shards);
  }
}
