package dev.tiller.replication.store;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.mutation.RowKeys;
import dev.tiller.storage.checkpoint.CheckpointBatch;
import dev.tiller.storage.checkpoint.CheckpointStore;
import dev.tiller.storage.checkpoint.RocksDbCheckpointStore;
import dev.tiller.storage.checkpoint.RocksDbSettings;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MetadataMirrorTest {
  private static final ByteString RECORD_KEY = MetadataKind.HARD_STATE.createKey(1);
  private static final ByteString RECORD = copyFromUtf8("record");

  @TempDir Path directory;

  /** The first table file has a record and a row, and the second only a row. */
  @ParameterizedTest
  @ValueSource(strings = {"first row", "second row"})
  void recordsAreReadableDespiteADamagedRowInASmallTableFile(String damagedValue)
      throws IOException {
    RocksDbCheckpointStore.create(directory);
    try (CheckpointStore store = openStore()) {
      MetadataMirror mirror = new MetadataMirror(store);
      CheckpointBatch first = createBatch(1, "first row");
      first.put(RECORD_KEY, RECORD);
      for (CheckpointBatch batch : List.of(first, createBatch(2, "second row"))) {
        mirror.addDuplicates(batch);
        store.write(batch);
        mirror.applyBatch(batch);
        store.flush();
      }
    }

    flipBit(damagedValue);

    try (CheckpointStore store = openStore()) {
      assertThat(new MetadataMirror(store).multiGet(List.of(RECORD_KEY))).containsExactly(RECORD);
      assertThat(store.isDamaged()).isTrue();
    }
  }

  private CheckpointStore openStore() {
    return RocksDbCheckpointStore.open(
        directory, RocksDbSettings.DEFAULTS, new SimpleMeterRegistry());
  }

  private static CheckpointBatch createBatch(long routeKey, String value) {
    CheckpointBatch batch = new CheckpointBatch();
    batch.put(RowKeys.encodeKey(RowKey.of(1, routeKey)), copyFromUtf8(value));
    return batch;
  }

  private void flipBit(String text) throws IOException {
    for (File file : directory.toFile().listFiles((parent, name) -> name.endsWith(".sst"))) {
      byte[] content = Files.readAllBytes(file.toPath());
      int offset = Bytes.indexOf(content, text.getBytes(UTF_8));
      if (offset >= 0) {
        content[offset] ^= 1;
        Files.write(file.toPath(), content);
      }
    }
  }
}
