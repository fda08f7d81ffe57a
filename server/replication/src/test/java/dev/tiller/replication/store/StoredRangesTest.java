package dev.tiller.replication.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.protobuf.ByteString;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.mutation.RowKeys;
import dev.tiller.storage.checkpoint.CheckpointBatch;
import dev.tiller.storage.checkpoint.CheckpointStore;
import dev.tiller.storage.checkpoint.RocksDbCheckpointStore;
import dev.tiller.storage.checkpoint.RocksDbSettings;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoredRangesTest {
  private static final KeyRange LARGE_ROWS = new KeyRange(0, 20);
  private static final KeyRange SMALL_ROWS = new KeyRange(20, 50_000);
  private static final int LARGE_VALUE_BYTES = 1_000_000;

  @Test
  void sizesAndSplitKeyFollowTheBytesOfMixedValueSizes(@TempDir Path directory) {
    CheckpointBatch batch = new CheckpointBatch();
    for (long routeKey = 0; routeKey < SMALL_ROWS.end(); routeKey++) {
      byte[] value = new byte[LARGE_ROWS.contains(routeKey) ? LARGE_VALUE_BYTES : 1];
      batch.put(RowKeys.encodeBound(1, routeKey), ByteString.copyFrom(value));
    }
    RocksDbCheckpointStore.create(directory);
    try (CheckpointStore store =
        RocksDbCheckpointStore.open(
            directory, RocksDbSettings.DEFAULTS, new SimpleMeterRegistry())) {
      store.write(batch);
      store.flush();

      assertThat(StoredRanges.estimateBytes(store, LARGE_ROWS))
          .isCloseTo(LARGE_ROWS.end() * LARGE_VALUE_BYTES, withinPercentage(1));
      assertThat(StoredRanges.estimateBytes(store, SMALL_ROWS)).isLessThan(2L * LARGE_VALUE_BYTES);
      assertThat(StoredRanges.findMedian(store, new KeyRange(0, SMALL_ROWS.end())).routeKey())
          .isBetween(9L, 11L);
    }
  }
}
