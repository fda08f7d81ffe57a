package dev.tiller.examples;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tiller.localcluster.ChildProcess;
import dev.tiller.localcluster.Ports;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SecuritySettingsTest {
  @ParameterizedTest
  @ValueSource(classes = {FreightPipeline.class, LedgerWriter.class, OutboxRelay.class})
  void exampleReadsItsCertificateAuthorityFromTheEnvironment(
      Class<?> example, @TempDir Path directory) {
    String caFile = directory.resolve("missing.pem").toString();
    Path logFile = directory.resolve("example.log");
    List<String> arguments = List.of("127.0.0.1:" + Ports.reserveFreePair(), "jdbc:unused");
    List<String> command =
        ChildProcess.buildJavaCommand(List.of("-Xmx128m"), example.getName(), arguments);

    try (ChildProcess process =
        ChildProcess.start(command, Map.of("TILLER_TLS_CA", caFile), logFile)) {
      await().atMost(Duration.ofMinutes(1)).until(() -> !process.isAlive());
    }

    assertThat(logFile).content().contains(caFile);
  }
}
