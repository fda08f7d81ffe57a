package dev.tiller.broker.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProcessIoTest {
  @Test
  void readsOnlyTheNamedField(@TempDir Path directory) throws IOException {
    Path path = directory.resolve("io");
    Files.writeString(path, "read_bytes: 1\nwrite_bytes: 4096\ncancelled_write_bytes: 7\n");
    assertThat(new ProcessIo(path).readField("write_bytes")).isEqualTo(4096);
  }

  @Test
  void reportsZeroWithoutTheFile(@TempDir Path directory) {
    assertThat(new ProcessIo(directory.resolve("io")).readField("write_bytes")).isZero();
  }
}
