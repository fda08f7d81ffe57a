package dev.tiller.simulator.scenario;

import static dev.tiller.simulator.scenario.Pipeline.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.TillerClient;
import java.io.IOException;
import java.util.Map;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Test;

/**
 * Restores a backup that release 0.4.0 wrote. Never regenerate it. The producer {@code ledger} had
 * sent a, b and c, of which a was committed. Another message was delayed, and an idempotent one
 * leased.
 */
class StoredBackupScenarioTest {
  @Test
  void backupOfFormat4IsRestoredWhole() throws IOException {
    Pipeline copy = Pipeline.createPipelines().findFirst().orElseThrow().startEmptyCopy(3);
    try (ZipInputStream archive =
        new ZipInputStream(getClass().getResourceAsStream("backup-format-4.zip"))) {
      for (ZipEntry entry = archive.getNextEntry(); entry != null; entry = archive.getNextEntry()) {
        if (!entry.isDirectory()) {
          copy.getCluster().getBackups().getFiles().put(entry.getName(), archive.readAllBytes());
        }
      }
    }

    copy.awaitResult(copy.getCluster().restoreBackup(""));

    TillerClient client = copy.getCluster().getOperatorClient();
    assertThat(copy.awaitResult(client.getLowLevelClient().openProducer("ledger")).nextSequence())
        .isEqualTo(4);
    assertThat(copy.awaitResult(copy.getAdmin().getTopicAdmin().getTopic("events")).subscriptions())
        .hasSize(1);
    copy.runForMs(2000);
    copy.verifyEffects(Map.of(KEY, "abc", "delayed", "d", "idempotent", "i"));
  }
}
