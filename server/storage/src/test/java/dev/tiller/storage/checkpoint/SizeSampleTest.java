package dev.tiller.storage.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SizeSampleTest {
  private static final int CHUNK_KEY_BYTES = 17;
  private static final ByteString VALUE =
      ByteString.copyFrom(new byte[SizeSample.MIN_INTERVAL_BYTES]);

  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void estimateFollowsARangeDeletionInsideAList(boolean reopens) {
    RocksDbCheckpointStore.create(directory);
    try (CheckpointStore store = openStore()) {
      CheckpointBatch batch = new CheckpointBatch();
      IntStream.range(0, 10).forEach(position -> batch.put(createChunkKey(position), VALUE));
      store.write(batch);
      store.flush();
      if (!reopens) {
        verifyDeletion(store);
      }
    }
    if (reopens) {
      try (CheckpointStore store = openStore()) {
        verifyDeletion(store);
      }
    }
  }

  private static void verifyDeletion(CheckpointStore store) {
    CheckpointBatch deletion = new CheckpointBatch();
    deletion.deleteRange(createChunkKey(1), createChunkKey(8));
    store.write(deletion);

    assertThat(store.estimateRangeBytes(ByteString.fromHex("1f"), ByteString.fromHex("20")))
        .isEqualTo(3L * (CHUNK_KEY_BYTES + VALUE.size()));
  }

  /** The keys differ only in their last three bytes, as those of a list's chunks do. */
  private static ByteString createChunkKey(int position) {
    ByteBuffer key = ByteBuffer.allocate(CHUNK_KEY_BYTES).put((byte) 0x1f);
    return ByteString.copyFrom(key.putInt(CHUNK_KEY_BYTES - Integer.BYTES, position << 8).array());
  }

  private CheckpointStore openStore() {
    return RocksDbCheckpointStore.open(
        directory, RocksDbSettings.DEFAULTS, new SimpleMeterRegistry());
  }
}
