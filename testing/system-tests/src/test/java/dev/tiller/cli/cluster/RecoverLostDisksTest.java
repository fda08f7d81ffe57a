package dev.tiller.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tiller.localcluster.LocalBroker;
import dev.tiller.localcluster.Waiting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class RecoverLostDisksTest extends RecoveryScenario {
  @Test
  void oneOfThreeDisksFormsAClusterThatRefusesALostBroker()
      throws IOException, InterruptedException {
    startClusterUnderLoad(3);
    assertThat(RecoverCommandRun.runCommand(cluster.getDirectory(), "--dry-run").errorOutput())
        .contains("another process holds its lock; stop its broker");
    LocalBroker lostBroker = cluster.getBroker(0);
    killBrokers();
    moveData(lostBroker, directory.resolve("lost"));
    moveData(cluster.getBroker(2), oldDirectory);

    RecoverCommandRun unconfirmed =
        RecoverCommandRun.runCommand(oldDirectory, "--to", directory.resolve("backup"));
    assertThat(unconfirmed.output())
        .contains("has only 1 of its 3 replicas", "source-0", lostBroker.getAddress());
    assertThat(unconfirmed.exitCode()).isOne();
    assertThat(directory.resolve("backup")).doesNotExist();

    JsonNode result = recoverAndVerify();

    Path lostDirectory =
        directory.resolve("lost").resolve(lostBroker.getDataDirectory().getFileName());
    lostBroker.getProcess().kill();
    moveData(lostBroker, directory.resolve("new"));
    assertThat(
            RecoverCommandRun.runCommand(lostDirectory, directory.resolve("new"), "--dry-run")
                .errorOutput())
        .contains("belongs to cluster " + result.get("cluster_id").asText());
    Files.move(lostDirectory, lostBroker.getDataDirectory());
    lostBroker.start();
    Waiting.requireWithin(
        "the refusal",
        RecordedLoad.TIMEOUT,
        () -> lostBroker.readLogTail().contains(result.get("cluster_id").asText()));
    verifyNewLoad("later-", result);
  }
}
