package dev.tiller.storage.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** RocksDB inserts the batches of concurrent writers in a mode of its own. */
class WriteGroupTest {
  @Test
  void batchKeepsItsRowsBesideTheEmptyWritesOfFlushesAndCompactions(@TempDir Path directory)
      throws InterruptedException {
    RocksDbCheckpointStore.create(directory);
    try (RocksDbCheckpointStore store =
        RocksDbCheckpointStore.open(
            directory, RocksDbSettings.DEFAULTS, new SimpleMeterRegistry())) {
      AtomicBoolean isDone = new AtomicBoolean();
      Runnable emptyWriter =
          () -> {
            while (!isDone.get()) {
              store.requireWritable();
            }
          };
      List<Thread> threads = Stream.generate(() -> new Thread(emptyWriter)).limit(2).toList();
      threads.forEach(Thread::start);
      try {
        writeAndReadBatches(store);
      } finally {
        isDone.set(true);
        for (Thread thread : threads) {
          thread.join();
        }
      }
    }
  }

  private static void writeAndReadBatches(CheckpointStore store) {
    Random random = new Random(1);
    for (int round = 0; round < 300; round++) {
      ByteString value = createKey(round);
      List<ByteString> keys = random.ints(3, 0, 500).mapToObj(WriteGroupTest::createKey).toList();
      CheckpointBatch batch = new CheckpointBatch();
      int deletedNumber = random.nextInt(500);
      batch.deleteRange(createKey(deletedNumber), createKey(deletedNumber + 5));
      keys.forEach(key -> batch.put(key, value));
      store.write(batch);

      assertThat(store.multiGet(keys)).as("round %d", round).containsOnly(value);
    }
  }

  private static ByteString createKey(int number) {
    return ByteString.copyFromUtf8("%06d".formatted(number));
  }
}
