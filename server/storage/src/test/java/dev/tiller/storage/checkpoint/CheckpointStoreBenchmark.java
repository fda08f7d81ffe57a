package dev.tiller.storage.checkpoint;

import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.File;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;

/**
 * Measures CPU and written bytes per row, for randomly rewritten state or for a drained backlog.
 *
 * <p>Arguments: {@code DIRECTORY state|backlog ROW_COUNT VALUE_BYTES}.
 */
final class CheckpointStoreBenchmark {
  private static final int BATCH_ROW_COUNT = 5000;
  private static final int CHECKPOINT_BATCH_COUNT = 50;
  private static final long REWRITTEN_ROW_COUNT = 15_000_000;
  private static final long READ_ROW_COUNT = 500_000;
  private static final int QUEUE_COUNT = 100;
  private static final long IDLE_POLL_MS = 300;

  private final MeterRegistry registry = new SimpleMeterRegistry();
  private final Random random = new Random(1);
  private final Path directory;
  private final CheckpointStore store;
  private final ByteString value;

  private CheckpointStoreBenchmark(Path directory, int valueBytes) {
    this.directory = directory;
    RocksDbCheckpointStore.create(directory);
    store = RocksDbCheckpointStore.open(directory, RocksDbSettings.DEFAULTS, registry);
    byte[] bytes = new byte[valueBytes];
    random.nextBytes(bytes);
    value = ByteString.copyFrom(bytes);
  }

  public static void main(String[] args) throws InterruptedException {
    var benchmark = new CheckpointStoreBenchmark(Path.of(args[0]), Integer.parseInt(args[3]));
    if (args[1].equals("state")) {
      benchmark.runStateWorkload(Long.parseLong(args[2]));
    } else {
      benchmark.runBacklogWorkload(Long.parseLong(args[2]));
    }
    benchmark.store.close();
  }

  private void runStateWorkload(long keyCount) throws InterruptedException {
    measurePhase("load", keyCount, index -> putRows(0, getBatchSequences(index)));
    measurePhase("rewrite", REWRITTEN_ROW_COUNT, index -> rewriteBatch(index, keyCount));
    measurePhase(
        "read",
        READ_ROW_COUNT,
        index ->
            store.multiGet(
                random
                    .longs(BATCH_ROW_COUNT, 0, keyCount)
                    .mapToObj(sequence -> createKey(0, sequence))
                    .toList()));
  }

  /** The batches of one checkpoint ascend through the key space. */
  private void rewriteBatch(long batchIndex, long keyCount) {
    long rangeSize = keyCount / CHECKPOINT_BATCH_COUNT;
    long start = batchIndex % CHECKPOINT_BATCH_COUNT * rangeSize;
    if (start == 0) {
      store.flush();
    }
    putRows(0, random.longs(BATCH_ROW_COUNT, start, start + rangeSize).sorted());
  }

  private void runBacklogWorkload(long rowCount) throws InterruptedException {
    measurePhase("load", rowCount, index -> putRows(index % QUEUE_COUNT, getBatchSequences(index)));
    measurePhase("drain", rowCount, this::drainBatch);
  }

  private void drainBatch(long batchIndex) {
    ByteString startKey = createKey(batchIndex % QUEUE_COUNT, batchIndex * BATCH_ROW_COUNT);
    ByteString endKey = createKey(batchIndex % QUEUE_COUNT + 1, 0);
    CheckpointBatch batch = new CheckpointBatch();
    store
        .scan(startKey, endKey, BATCH_ROW_COUNT, Long.MAX_VALUE)
        .rows()
        .forEach(row -> batch.delete(row.key()));
    store.write(batch);
  }

  private void putRows(long routeKey, LongStream sequences) {
    CheckpointBatch batch = new CheckpointBatch();
    sequences.forEach(sequence -> batch.put(createKey(routeKey, sequence), value));
    store.write(batch);
  }

  /** The CPU and byte figures include the compactions that follow the phase. */
  private void measurePhase(String name, long rowCount, LongConsumer batchAction)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    long startCpuMs = getCpuMs();
    double startBytes = getWrittenBytes();
    LongStream.range(0, rowCount / BATCH_ROW_COUNT).forEach(batchAction);
    store.flush();
    long elapsedNanos = System.nanoTime() - startNanos;
    long cpuMs;
    do {
      cpuMs = getCpuMs();
      Thread.sleep(IDLE_POLL_MS);
    } while (getCpuMs() - cpuMs > IDLE_POLL_MS / 10);
    System.out.printf(
        "%s: %.0f rows/s, %.2f us CPU/row, %.0f B written/row, %d MB on disk%n",
        name,
        1e9 * rowCount / elapsedNanos,
        1e3 * (cpuMs - startCpuMs) / rowCount,
        (getWrittenBytes() - startBytes) / rowCount,
        Arrays.stream(directory.toFile().listFiles()).mapToLong(File::length).sum() / 1_000_000);
  }

  private double getWrittenBytes() {
    return registry.get("tiller.checkpoint.bytes").functionCounter().count();
  }

  private static LongStream getBatchSequences(long batchIndex) {
    return LongStream.range(batchIndex * BATCH_ROW_COUNT, (batchIndex + 1) * BATCH_ROW_COUNT);
  }

  private static ByteString createKey(long routeKey, long sequence) {
    return ByteString.copyFrom(
        ByteBuffer.allocate(17).put((byte) 1).putLong(routeKey).putLong(sequence).flip());
  }

  private static long getCpuMs() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toMillis();
  }
}
