package dev.tiller.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tiller.localcluster.ChildProcess;
import dev.tiller.localcluster.LocalBroker;
import dev.tiller.localcluster.Waiting;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class RecoverCopiesTest extends RecoveryScenario {
  @Test
  void fiveDirectoriesThatWereCopiedTwoSecondsApartFormACluster()
      throws IOException, InterruptedException {
    startClusterUnderLoad(5);
    for (LocalBroker broker : cluster.getBrokers()) {
      broker.getProcess().pause();
      Waiting.requireWithin("the pause", RecordedLoad.TIMEOUT, broker.getProcess()::isStopped);
      ChildProcess.runUtility(
          "cp", "-R", broker.getDataDirectory().toString(), oldDirectory.toString());
      broker.getProcess().resume();
      Waiting.sleep(Duration.ofSeconds(2));
      oldLoad.awaitProgress(500);
    }
    killBrokers();

    JsonNode result = recoverAndVerify();

    assertThat(result.get("rollback_evidence").isTextual()).isTrue();
  }
}
