package dev.tiller.storage.checkpoint;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DescriptorLimitTest {
  private static final int DESCRIPTOR_LIMIT = 320;
  private static final int BLOB_FILE_COUNT = 400;
  private static final ByteString VALUE = copyFromUtf8("x".repeat(4000));
  private static final List<ByteString> KEYS =
      IntStream.range(0, BLOB_FILE_COUNT).mapToObj(index -> copyFromUtf8("key" + index)).toList();

  @Test
  void storeWithMoreFilesThanDescriptorsIsReadable(@TempDir Path directory)
      throws IOException, InterruptedException {
    RocksDbCheckpointStore.create(directory);
    try (CheckpointStore store = openStore(directory)) {
      for (ByteString key : KEYS) {
        CheckpointBatch batch = new CheckpointBatch();
        batch.put(key, VALUE);
        store.write(batch);
        store.flush();
      }
    }

    Process reader =
        new ProcessBuilder(
                "sh",
                "-c",
                "ulimit -n " + DESCRIPTOR_LIMIT + " && exec \"$@\"",
                "sh",
                System.getProperty("java.home") + "/bin/java",
                "-cp",
                System.getProperty("java.class.path"),
                DescriptorLimitTest.class.getName(),
                directory.toString())
            .redirectErrorStream(true)
            .start();
    String output = new String(reader.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

    assertThat(reader.waitFor()).as(output).isZero();
  }

  /** Reads every value of the store in the directory {@code arguments[0]}. */
  public static void main(String[] arguments) {
    try (CheckpointStore store = openStore(Path.of(arguments[0]))) {
      KEYS.forEach(key -> assertThat(store.multiGet(List.of(key))).containsExactly(VALUE));
    }
  }

  private static CheckpointStore openStore(Path directory) {
    return RocksDbCheckpointStore.open(
        directory, RocksDbSettings.DEFAULTS, new SimpleMeterRegistry());
  }
}
