package dev.tiller.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class RecoverCrashedClusterTest extends RecoveryScenario {
  @Test
  void twoOfThreeDisksLoseAndRepeatNothing() throws IOException, InterruptedException {
    startClusterUnderLoad(3);
    killBrokers();
    moveData(cluster.getBroker(0), oldDirectory);
    moveData(cluster.getBroker(2), oldDirectory);
    FileTime oldTime = FileTime.from(Instant.now().minus(Duration.ofDays(3)));
    for (Path path : MoreFiles.fileTraverser().breadthFirst(oldDirectory.resolve("broker-0"))) {
      Files.setLastModifiedTime(path, oldTime);
    }
    assertThat(RecoverCommandRun.runCommand(oldDirectory, "--dry-run").output())
        .contains("Nothing is lost or repeated")
        .containsPattern("broker-0 +20\\S+Z +3d")
        .containsPattern("broker-2 +20\\S+Z +[0-9.]+(ms|s|m)");

    JsonNode result = recoverAndVerify();

    assertThat(result.get("queues")).isEmpty();
    assertThat(result.get("last_modified")).hasSize(2);
  }
}
