package dev.tiller.historychecker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

/** Runs the checker on a short recorded history. README.md says how it was recorded. */
class CorruptedHistoryTest {
  private static final String HISTORY = "src/test/resources/history.jsonl.xz";

  @Test
  void acceptsTheRecordedHistory() throws Exception {
    assertThat(runScript("checker/check.py")).contains("failed=none");
  }

  @Test
  void everyCheckRejectsItsCorruption() throws Exception {
    assertThat(runScript("checker/corrupt.py")).contains("undetected=none");
  }

  private static String runScript(String script) throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder("python3", "-B", script, HISTORY).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    return output;
  }
}
