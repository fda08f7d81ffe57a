package dev.tiller.storage.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Probes a real file that is in the page cache. */
class LocalFileSystemTest {
  private static final String FILE_NAME = "segment";
  private static final int FILE_BYTES = 10_000;

  @TempDir private Path directory;
  private FileSystem fileSystem;

  @BeforeEach
  void writeFile() throws IOException {
    assumeTrue(
        Set.of("ext4", "xfs", "overlay").contains(Files.getFileStore(directory).type()),
        "the file system may lack O_DIRECT");
    fileSystem = new LocalFileSystem(directory, /* directIo= */ false);
    fileSystem.replaceFile(FILE_NAME, new byte[FILE_BYTES]);
  }

  @ParameterizedTest
  @ValueSource(ints = {FILE_BYTES, 2 * FILE_BYTES})
  void probeFailsOnlyBeyondTheLastByte(int offset) throws IOException {
    fileSystem.probeDisk(FILE_NAME, FILE_BYTES - 1, 1);

    assertThatThrownBy(() -> fileSystem.probeDisk(FILE_NAME, offset, 1))
        .isInstanceOf(EOFException.class);
  }

  @Test
  void everyProbeBypassesThePageCache() throws IOException {
    Path counters = Path.of("/proc/thread-self/io");
    assumeTrue(Files.isReadable(counters), "the kernel has no I/O accounting");
    int blockBytes = LocalFileSystem.DIRECT_IO_ALIGNMENT_BYTES;
    try (BlockFile file =
        new LocalFileSystem(directory, /* directIo= */ true).openFile(FILE_NAME)) {
      long initialBytes = getDiskReadBytes(counters);
      file.read(fileSystem.allocateBuffer(blockBytes), 0);
      assumeTrue(getDiskReadBytes(counters) > initialBytes, "direct reads are not counted");
    }
    long startBytes = getDiskReadBytes(counters);

    fileSystem.probeDisk(FILE_NAME, blockBytes + 1, 8);

    assertThat(getDiskReadBytes(counters) - startBytes).isGreaterThanOrEqualTo(8L * blockBytes);
  }

  private static long getDiskReadBytes(Path counters) throws IOException {
    Properties values = new Properties();
    try (var reader = Files.newBufferedReader(counters)) {
      values.load(reader);
    }
    return Long.parseLong(values.getProperty("read_bytes"));
  }
}
