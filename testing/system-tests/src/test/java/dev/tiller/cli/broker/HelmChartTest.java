package dev.tiller.cli.broker;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HelmChartTest {
  private static final Path TEMPLATE =
      Path.of("../../cli/src/main/distribution/deploy/helm/tiller/templates/brokers.yaml");

  @ParameterizedTest
  @ValueSource(strings = {"startupProbe", "livenessProbe"})
  void failedProbeHasItsOwnGracePeriod(String probe) throws IOException {
    assertThat(Files.readString(TEMPLATE))
        .containsPattern(probe + ":\n( {12}.*\n)* {12}terminationGracePeriodSeconds: 30\n");
  }

  @Test
  void stopHookEndsAtTheMarkerFile(@TempDir Path directory) throws Exception {
    String template = Files.readString(TEMPLATE);
    Path markerFile = directory.resolve("stop-now");
    String command =
        template
            .substring(template.indexOf("until ["), template.indexOf("; done") + "; done".length())
            .replaceAll("\\{\\{.*?}}|\n", " ")
            .replace("/tmp/stop-now", markerFile.toString());
    Process hook =
        new ProcessBuilder("sh", "-c", "curl() { echo status=503; }; " + command).start();
    try {
      assertThat(hook.waitFor(300, TimeUnit.MILLISECONDS)).isFalse();
      Files.createFile(markerFile);
      assertThat(hook.waitFor(30, TimeUnit.SECONDS)).isTrue();
    } finally {
      hook.destroy();
    }
  }
}
