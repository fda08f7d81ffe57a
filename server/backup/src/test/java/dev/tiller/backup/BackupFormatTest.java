package dev.tiller.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.tiller.backup.format.BackupManifest;
import dev.tiller.backup.format.ShardBackup;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.Row;
import dev.tiller.shard.RowKey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupFormatTest {
  private static final KeyRange CONTROLLER_RANGE = new KeyRange(RouteKeys.CONTROLLER_KEY, 0);
  private static final KeyRange QUEUE_RANGE = new KeyRange(0, RouteKeys.END_KEY);

  @TempDir Path directory;
  private BackupLocation location;

  @BeforeEach
  void createLocation() {
    location = new DirectoryLocation(directory);
  }

  @Test
  void returnsRowsOfAnyTableAndSize() throws IOException {
    List<Row> rows = new ArrayList<>();
    for (int index = 0; index < 3000; index++) {
      rows.add(createRow(4, index, index == 1500 ? 3 << 20 : index));
    }
    rows.add(createRow(127, 0, 10));
    BackupManifest manifest = writeBackup(1000, rows);

    BackupReader backup = BackupReader.openBackup(location, "");

    assertThat(backup.getManifest()).isEqualTo(manifest);
    assertThat(readRows(backup, 0)).isEmpty();
    assertThat(readRows(backup, 1)).isEqualTo(rows);
  }

  @Test
  void selectsNewestBackupThatHasManifest() throws IOException {
    BackupManifest oldest = writeBackup(1000, List.of());
    BackupManifest newest = writeBackup(2000, List.of());
    String incompleteId = writeBackup(3000, List.of()).getBackupId();
    Files.delete(directory.resolve(incompleteId).resolve("manifest"));
    Files.createDirectory(directory.resolve("lost+found"));

    assertThat(BackupReader.openBackup(location, "").getManifest()).isEqualTo(newest);
    assertThat(BackupReader.openBackup(location, oldest.getBackupId()).getManifest())
        .isEqualTo(oldest);
    assertThatThrownBy(() -> BackupReader.openBackup(location, incompleteId))
        .isInstanceOf(InvalidBackupException.class)
        .hasMessageContaining("has no complete backup " + incompleteId);
  }

  @Test
  void detectsEveryChangedByteAndEveryLength() throws IOException {
    writeBackup(500, List.of());
    BackupManifest manifest = writeBackup(1000, List.of(createRow(3, 1, 9), createRow(4, 1, 0)));
    for (Path file :
        List.of(getRowFile(manifest), directory.resolve(manifest.getBackupId() + "/manifest"))) {
      byte[] original = Files.readAllBytes(file);
      for (int offset = 0; offset < original.length; offset++) {
        byte[] changed = original.clone();
        changed[offset] ^= 0x10;
        Files.write(file, changed);
        assertInvalid("is damaged");
        Files.write(file, Arrays.copyOf(original, offset));
        assertInvalid("is damaged");
      }
      Files.write(file, Arrays.copyOf(original, original.length + 1));
      assertInvalid("is damaged");
      Files.write(file, original);
    }
  }

  @Test
  void detectsReplacedAndMissingFile() throws IOException {
    BackupManifest older = writeBackup(1000, List.of(createRow(3, 1, 9)));
    BackupManifest newer = writeBackup(2000, List.of(createRow(3, 2, 9)));

    Files.copy(getRowFile(older), getRowFile(newer), StandardCopyOption.REPLACE_EXISTING);
    assertInvalid("not the file that the manifest describes");
    Files.delete(getRowFile(newer));
    assertInvalid("is missing");
  }

  @Test
  void refusesManifestWithGapOrOverlap() throws IOException {
    BackupWriter writer = new BackupWriter(location, BackupIds.createId(1000, 0));
    ShardBackup controller = writeShard(writer, 0, CONTROLLER_RANGE, List.of());
    ShardBackup whole = writeShard(writer, 1, QUEUE_RANGE, List.of());
    ShardBackup lowPart = writeShard(writer, 2, new KeyRange(0, 100), List.of());

    for (List<ShardBackup> shards :
        List.of(
            List.of(whole), List.of(controller, lowPart), List.of(controller, whole, lowPart))) {
      assertThatThrownBy(() -> writer.writeManifest("cluster", 1000, 4, shards))
          .isInstanceOf(InvalidBackupException.class)
          .hasMessageContaining("route key");
    }
  }

  @Test
  void discardsFileAfterUnorderedRow() {
    String backupId = BackupIds.createId(1000, 0);
    List<Row> rows = List.of(createRow(4, 1, 1), createRow(3, 1, 1));

    assertThatThrownBy(() -> writeShard(new BackupWriter(location, backupId), 1, QUEUE_RANGE, rows))
        .hasMessageContaining("is not above");
    assertThat(directory.resolve(backupId)).isEmptyDirectory();
  }

  private void assertInvalid(String expectedMessage) {
    assertThatThrownBy(() -> readRows(BackupReader.openBackup(location, ""), 1))
        .isInstanceOf(InvalidBackupException.class)
        .hasMessageContaining(expectedMessage);
  }

  private Path getRowFile(BackupManifest manifest) {
    return directory.resolve(manifest.getShards(1).getFiles(0).getPath());
  }

  private BackupManifest writeBackup(long createdAtMs, List<Row> rows) throws IOException {
    BackupWriter writer = new BackupWriter(location, BackupIds.createId(createdAtMs, 7));
    List<ShardBackup> shards =
        List.of(
            writeShard(writer, 1, QUEUE_RANGE, rows),
            writeShard(writer, 0, CONTROLLER_RANGE, List.of()));
    return writer.writeManifest("cluster", createdAtMs, 4, shards);
  }

  private static ShardBackup writeShard(
      BackupWriter backup, int shardId, KeyRange range, List<Row> rows) throws IOException {
    try (ShardWriter writer = backup.createShardWriter(shardId, range, 1)) {
      for (Row row : rows) {
        writer.writeRow(row);
      }
      return writer.commit();
    }
  }

  private static List<Row> readRows(BackupReader backup, int shardIndex) throws IOException {
    List<Row> rows = new ArrayList<>();
    try (ShardReader reader = backup.openShard(backup.getManifest().getShards(shardIndex))) {
      for (Row row = reader.readRow(); row != null; row = reader.readRow()) {
        rows.add(row);
      }
    }
    return rows;
  }

  private static Row createRow(int table, long routeKey, int valueBytes) {
    byte[] value = new byte[valueBytes];
    new Random(routeKey).nextBytes(value);
    return new Row(
        new RowKey(table, routeKey, ByteString.copyFromUtf8("key")), ByteString.copyFrom(value));
  }
}
