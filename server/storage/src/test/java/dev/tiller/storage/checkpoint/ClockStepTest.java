package dev.tiller.storage.checkpoint;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A child process reads a wall clock that is an hour ahead of the kernel's, and then the kernel's
 * own. Its earlier deadlines are then an hour away, as after a backward step.
 */
class ClockStepTest {
  private static final String MARKER_VARIABLE = "FAST_CLOCK_FILE";

  @Test
  void throttledFlushEndsAfterABackwardStep(@TempDir Path directory)
      throws IOException, InterruptedException {
    Path outputFile = directory.resolve("output");
    ProcessBuilder builder =
        new ProcessBuilder(
                System.getProperty("java.home") + "/bin/java",
                "-cp",
                System.getProperty("java.class.path"),
                ClockStepTest.class.getName(),
                directory.resolve("store").toString())
            .redirectErrorStream(true)
            .redirectOutput(outputFile.toFile());
    builder.environment().put("LD_PRELOAD", compileLibrary(directory).toString());
    builder.environment().put(MARKER_VARIABLE, directory.resolve("fast-clock").toString());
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

  /** Steps the clock back during a flush of a new store in the directory {@code arguments[0]}. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    Path directory = Path.of(arguments[0]);
    RocksDbCheckpointStore.create(directory);
    Path markerFile = Files.createFile(Path.of(System.getenv(MARKER_VARIABLE)));
    try (CheckpointStore store =
        RocksDbCheckpointStore.open(
            directory, RocksDbSettings.DEFAULTS, new SimpleMeterRegistry())) {
      CheckpointBatch batch = new CheckpointBatch();
      batch.put(copyFromUtf8("key"), ByteString.copyFrom(new byte[1 << 20]));
      store.write(batch);
      store.limitWriteRate(1 << 20);
      CompletableFuture<Void> flush = CompletableFuture.runAsync(store::flush);
      long previousBytes;
      do {
        previousBytes = store.limitWriteRate(1 << 20);
        Thread.sleep(200);
      } while (previousBytes == 0 || store.limitWriteRate(1 << 20) != previousBytes);

      Files.delete(markerFile);

      flush.join();
    }
  }
}
