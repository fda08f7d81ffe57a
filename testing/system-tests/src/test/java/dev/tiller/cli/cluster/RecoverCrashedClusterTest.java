package dev.tiller.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class RecoverCrashedClusterTest extends RecoveryScenario {
  @Test
  void twoOfThreeDisksLoseAndRepeatNothing() throws IOException, InterruptedException {
    startClusterUnderLoad(3);
    killBrokers();
    moveData(cluster.getBroker(0), oldDirectory);
    moveData(cluster.getBroker(2), oldDirectory);
    assertThat(RecoverCommandRun.runCommand(oldDirectory, "--dry-run").output())
        .contains("Nothing is lost or repeated");

    JsonNode result = recoverAndVerify();

    assertThat(result.get("queues")).isEmpty();
  }
}
