package dev.tiller.cli.broker;

import static dev.tiller.cli.broker.StoredDataArchive.extractArchive;
import static dev.tiller.cli.broker.StoredDataArchive.getStartRefusal;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A broker refuses these data directories before it changes any of their files. */
class RefusedDirectoryTest {
  @TempDir private Path directory;

  @Test
  void directoryOfAnotherClusterThanTheConfiguredOneIsRefused() throws IOException {
    extractArchive("data-format-1.zip", directory);

    assertThat(getStartRefusal(directory, "0123456789abcdef"))
        .startsWith("cluster-id is 0123456789abcdef but the data directory belongs to cluster");
  }
}
