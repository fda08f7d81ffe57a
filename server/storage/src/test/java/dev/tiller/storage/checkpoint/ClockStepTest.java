package dev.tiller.storage.checkpoint;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import com.google.protobuf.ByteString;
import dev.tiller.storage.OutOfSpaceException;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * A child process reads a wall clock that is an hour ahead of the kernel's, and then the kernel's
 * own. Its earlier deadlines are then an hour away, as after a backward step.
 */
class ClockStepTest {
  private static final String FAST_CLOCK_VARIABLE = "FAST_CLOCK_FILE";
  private static final String FULL_DISK_VARIABLE = "FULL_DISK_FILE";
  private static final ByteString KEY = copyFromUtf8("key");
  private static final RocksDbSettings SETTINGS = RocksDbSettings.DEFAULTS.scaleToVolume(1 << 30);

  enum Wait {
    RATE_LIMIT,
    FULL_DISK
  }

  @ParameterizedTest
  @EnumSource
  void waitingFlushEndsAfterABackwardStep(Wait wait, @TempDir Path directory)
      throws IOException, InterruptedException {
    Path outputFile = directory.resolve("output");
    ProcessBuilder builder =
        new ProcessBuilder(
                System.getProperty("java.home") + "/bin/java",
                "-cp",
                System.getProperty("java.class.path"),
                ClockStepTest.class.getName(),
                directory.resolve("store").toString(),
                wait.name())
            .redirectErrorStream(true)
            .redirectOutput(outputFile.toFile());
    builder.environment().put("LD_PRELOAD", compileLibrary(directory).toString());
    builder.environment().put(FAST_CLOCK_VARIABLE, directory.resolve("fast-clock").toString());
    builder.environment().put(FULL_DISK_VARIABLE, directory.resolve("full-disk").toString());
    Process writer = builder.start();
    try {
      assertThat(writer.waitFor(2, MINUTES)).as("the flush has ended").isTrue();
      assertThat(writer.exitValue()).as(Files.readString(outputFile)).isZero();
    } finally {
      writer.destroyForcibly().waitFor();
    }
  }

  private static Path compileLibrary(Path directory) throws IOException, InterruptedException {
    Path source = directory.resolve("fast_clock.c");
    Files.write(
        source, Resources.toByteArray(Resources.getResource(ClockStepTest.class, "fast_clock.c")));
    Path library = directory.resolve("fast_clock.so");
    Process compiler =
        new ProcessBuilder("cc", "-shared", "-fPIC", "-o", library.toString(), source.toString())
            .inheritIO()
            .start();
    assertThat(compiler.waitFor()).isZero();
    return library;
  }

  /** Takes the directory of a new store, and the {@link Wait} during which the clock steps back. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    Path directory = Path.of(arguments[0]);
    RocksDbCheckpointStore.create(directory);
    Path fastClockFile = Files.createFile(Path.of(System.getenv(FAST_CLOCK_VARIABLE)));
    try (CheckpointStore store = openStore(directory)) {
      if (Wait.valueOf(arguments[1]) == Wait.RATE_LIMIT) {
        stepDuringThrottledFlush(store, fastClockFile);
      } else {
        stepOnFullDisk(store, fastClockFile);
      }
      assertThat(store.isDamaged()).isFalse();
    }
    try (CheckpointStore store = openStore(directory)) {
      assertThat(store.multiGet(List.of(KEY))).doesNotContainNull();
    }
  }

  private static void stepDuringThrottledFlush(CheckpointStore store, Path fastClockFile)
      throws IOException, InterruptedException {
    writeValue(store, 1 << 20);
    store.limitWriteRate(1 << 20);
    CompletableFuture<Void> flush = CompletableFuture.runAsync(store::flush);
    long previousBytes;
    do {
      previousBytes = store.limitWriteRate(1 << 20);
      Thread.sleep(200);
    } while (previousBytes == 0 || store.limitWriteRate(1 << 20) != previousBytes);

    Files.delete(fastClockFile);

    flush.join();
  }

  private static void stepOnFullDisk(CheckpointStore store, Path fastClockFile)
      throws IOException, InterruptedException {
    Path fullDiskFile = Files.createFile(Path.of(System.getenv(FULL_DISK_VARIABLE)));
    writeValue(store, 100);
    assertThat(tryFlush(store)).isFalse();
    // RocksDB's first attempt to resume fails after about two seconds. A shorter wait only lets
    // the test pass without a step.
    Thread.sleep(4000);

    Files.delete(fullDiskFile);
    Files.delete(fastClockFile);

    while (!tryFlush(store)) {
      Thread.sleep(100);
    }
  }

  private static boolean tryFlush(CheckpointStore store) {
    try {
      store.flush();
      return true;
    } catch (OutOfSpaceException e) {
      return false;
    }
  }

  private static void writeValue(CheckpointStore store, int sizeBytes) {
    CheckpointBatch batch = new CheckpointBatch();
    batch.put(KEY, ByteString.copyFrom(new byte[sizeBytes]));
    store.write(batch);
  }

  private static CheckpointStore openStore(Path directory) {
    return RocksDbCheckpointStore.open(directory, SETTINGS, new SimpleMeterRegistry());
  }
}
