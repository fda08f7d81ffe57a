package dev.tiller.storage.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class SpaceAllocatorTest {
  private static final int FILE_BYTES = 1 << 20;

  @TempDir private Path directory;

  @Test
  void allocatedFileHasOnlyZeros() throws IOException {
    assumeTrue(
        Set.of("ext4", "xfs", "tmpfs", "overlay").contains(Files.getFileStore(directory).type()),
        "the file system may lack fallocate");
    Path path = Files.createFile(directory.resolve("segment"));

    assertThat(SpaceAllocator.allocateSpace(path, FILE_BYTES)).isTrue();

    assertThat(Files.readAllBytes(path)).hasSize(FILE_BYTES).containsOnly(0);
  }

  @Test
  void failureOtherThanLackOfSpaceLeavesTheFileToTheCaller() throws IOException {
    assertThat(SpaceAllocator.allocateSpace(directory.resolve("absent"), FILE_BYTES)).isFalse();
  }
}
