package dev.tiller.verifier.fault;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import dev.tiller.localcluster.ChildProcess;
import dev.tiller.storage.CorruptionException;
import dev.tiller.storage.OutOfSpaceException;
import dev.tiller.storage.checkpoint.CheckpointBatch;
import dev.tiller.storage.checkpoint.CheckpointStore;
import dev.tiller.storage.checkpoint.RocksDbCheckpointStore;
import dev.tiller.storage.checkpoint.RocksDbSettings;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs RocksDB in a child process whose volume has a quota. */
class ReopenedStoreTest {
  private static final long QUOTA_BYTES = 1L << 30;
  private static final int ROW_COUNT = 1000;
  private static final ByteString VALUE = copyFromUtf8("value");

  @Test
  void storeThatWasReopenedAfterDamageResumesAfterAFullDisk(@TempDir Path directory)
      throws Exception {
    Path volume = directory.resolve("volume");
    FaultInjector faults = new FaultInjector(volume, 1);
    faults.setQuotaBytes(QUOTA_BYTES);
    ProcessBuilder builder =
        new ProcessBuilder(
            ChildProcess.buildJavaCommand(
                List.of(), ReopenedStoreTest.class.getName(), List.of(volume.toString())));
    builder.environment().putAll(faults.getEnvironment());

    Process child = builder.redirectErrorStream(true).start();

    String output = new String(child.getInputStream().readAllBytes(), UTF_8);
    assertThat(child.waitFor()).as(output).isZero();
  }

  /** Fills and frees the volume {@code arguments[0]} under a damaged store. */
  public static void main(String[] arguments) throws IOException {
    Path directory = Files.createDirectory(Path.of(arguments[0], "store"));
    createDamagedStore(directory);
    try (CheckpointStore store = openStore(directory);
        RandomAccessFile filler = new RandomAccessFile(arguments[0] + "/filler", "rw")) {
      writeRows(store);
      assertThatThrownBy(() -> store.reclaimSpace(createKey(0), createKey(ROW_COUNT)))
          .isInstanceOf(CorruptionException.class);
      // This write reopens the database.
      writeRows(store);

      filler.setLength(QUOTA_BYTES);
      await()
          .untilAsserted(
              () ->
                  assertThatThrownBy(() -> writeRows(store))
                      .isInstanceOf(OutOfSpaceException.class));
      filler.setLength(0);

      await()
          .atMost(Duration.ofMinutes(1))
          .ignoreException(OutOfSpaceException.class)
          .untilAsserted(() -> writeRows(store));
    }
  }

  private static void createDamagedStore(Path directory) throws IOException {
    RocksDbCheckpointStore.create(directory);
    try (CheckpointStore store = openStore(directory)) {
      writeRows(store);
    }
    try (Stream<Path> files = Files.list(directory)) {
      Path table = files.filter(file -> file.toString().endsWith(".sst")).findAny().orElseThrow();
      byte[] content = Files.readAllBytes(table);
      content[content.length / 3] ^= 1;
      Files.write(table, content);
    }
  }

  private static void writeRows(CheckpointStore store) {
    CheckpointBatch batch = new CheckpointBatch();
    for (int index = 0; index < ROW_COUNT; index++) {
      batch.put(createKey(index), VALUE);
    }
    store.write(batch);
    store.flush();
  }

  private static ByteString createKey(int index) {
    return copyFromUtf8("key%05d".formatted(index));
  }

  private static CheckpointStore openStore(Path directory) {
    return RocksDbCheckpointStore.open(
        directory, RocksDbSettings.DEFAULTS, new SimpleMeterRegistry());
  }
}
