package dev.tiller.storage.checkpoint;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TableFileBatchTest {
  private static final ByteString VALUE = copyFromUtf8("x".repeat(4000));
  private static final ByteString OTHER_KEY = copyFromUtf8("other");
  private static final List<ByteString> KEYS =
      IntStream.range(10_000, 15_000).mapToObj(index -> copyFromUtf8("key" + index)).toList();

  @TempDir Path directory;
  private CheckpointStore store;

  @BeforeEach
  void createStore() {
    RocksDbCheckpointStore.create(directory);
    openStore();
  }

  @AfterEach
  void closeStore() {
    store.close();
  }

  @Test
  void isNotDurableWithoutEarlierBatches() {
    writeOtherRow();
    writeBulkRows();

    store.close();
    openStore();

    assertThat(store.multiGet(KEYS)).containsOnly(VALUE);
    assertThat(store.multiGet(List.of(OTHER_KEY))).containsExactly(VALUE);
  }

  @Test
  void countsInTheSizeAfterTheNextFlushedWrite() {
    writeBulkRows();
    writeOtherRow();
    store.flush();

    store.close();
    openStore();

    assertThat(store.estimateRangeBytes(KEYS.get(0), OTHER_KEY))
        .isBetween(12_000_000L, 28_000_000L);
  }

  @Test
  void unwrittenBatchIsDeletedByTheNextOpen() {
    try (BulkBatch batch = store.createBulkBatch()) {
      batch.put(OTHER_KEY, VALUE);
      batch.finish();
      assertThat(directory.resolve("bulk")).isNotEmptyDirectory();

      store.close();
      openStore();

      assertThat(directory.resolve("bulk")).doesNotExist();
      assertThat(store.multiGet(List.of(OTHER_KEY))).containsOnlyNulls();
    }
  }

  private void openStore() {
    store =
        RocksDbCheckpointStore.open(directory, RocksDbSettings.DEFAULTS, new SimpleMeterRegistry());
  }

  private void writeOtherRow() {
    CheckpointBatch batch = new CheckpointBatch();
    batch.put(OTHER_KEY, VALUE);
    store.write(batch);
  }

  private void writeBulkRows() {
    try (BulkBatch batch = store.createBulkBatch()) {
      KEYS.forEach(key -> batch.put(key, VALUE));
      batch.finish();
      batch.write();
    }
  }
}
