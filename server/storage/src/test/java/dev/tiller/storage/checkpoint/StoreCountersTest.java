package dev.tiller.storage.checkpoint;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoreCountersTest {
  private static final RocksDbSettings SLOW_SETTINGS =
      new RocksDbSettings(1 << 20, 64 << 20, 1024, 2, 2 << 20);

  @Test
  void writeProgressChangesDuringASlowFlush(@TempDir Path directory) {
    RocksDbCheckpointStore.create(directory);
    Set<Long> progressValues = new HashSet<>();
    try (CheckpointStore store =
        RocksDbCheckpointStore.open(directory, SLOW_SETTINGS, new SimpleMeterRegistry())) {
      CheckpointBatch batch = new CheckpointBatch();
      for (int index = 0; index < 1000; index++) {
        batch.put(copyFromUtf8("key" + index), ByteString.copyFrom(new byte[4000]));
      }
      store.write(batch);

      CompletableFuture<Void> flush = CompletableFuture.runAsync(store::flush);
      while (!flush.isDone()) {
        progressValues.add(store.getWriteProgress());
      }
      flush.join();
    }

    // The flush has fewer syncs than this.
    assertThat(progressValues).hasSizeGreaterThan(10);
  }
}
