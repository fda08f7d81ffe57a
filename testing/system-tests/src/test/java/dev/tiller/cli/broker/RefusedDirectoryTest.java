package dev.tiller.cli.broker;

import static dev.tiller.cli.broker.StoredDataArchive.extractArchive;
import static dev.tiller.cli.broker.StoredDataArchive.getStartRefusal;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A broker refuses these data directories before it changes any of their files. */
class RefusedDirectoryTest {
  @TempDir private Path directory;

  @Test
  void directoryOfAnotherClusterThanTheConfiguredOneIsRefused() throws IOException {
    extractArchive("data-format-1.zip", directory);

    assertThat(getStartRefusal(directory, "0123456789abcdef"))
        .startsWith("cluster-id is 0123456789abcdef but the data directory belongs to cluster");
  }

  /** {@link StoredDataTest} migrates the same directories. */
  @ParameterizedTest
  @ValueSource(strings = {"checkpoint", "wal"})
  void directoriesOfOneReplicaOnSeveralBrokersAreRefused(String dataSet) throws IOException {
    extractArchive("data-format-2.zip", directory);

    for (String broker : List.of("broker-1", "broker-2", "broker-3")) {
      assertThat(getStartRefusal(directory.resolve(dataSet).resolve(broker), ""))
          .contains("one replica per shard on 3 brokers", "tiller cluster recover --replicas 3");
    }
  }
}
