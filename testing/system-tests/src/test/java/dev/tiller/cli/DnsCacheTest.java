package dev.tiller.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tiller.localcluster.ChildProcess;
import dev.tiller.localcluster.LocalCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** Brokers and other commands share the entry point that configures the JVM's DNS cache. */
@ExtendWith(SharedCluster.class)
class DnsCacheTest {
  private static final int TIMEOUT_MS = 60_000;

  @Test
  void reachesBrokerWhoseAddressChanged(LocalCluster cluster, @TempDir Path directory)
      throws IOException {
    int port = cluster.getBroker(0).getPort();
    Path hostsFile = Files.writeString(directory.resolve("hosts"), "127.0.0.2 broker.invalid\n");
    Path logFile = directory.resolve("output");
    // The timeout is below the 30 s for which the JVM caches an address by default.
    List<String> command =
        ChildProcess.buildJavaCommand(
            List.of("-Djdk.net.hosts.file=" + hostsFile),
            Tiller.class.getName(),
            List.of("queue", "list", "--timeout=28s", "--bootstrap=broker.invalid:" + port));
    ChildProcess process;
    try (ServerSocket oldAddress = new ServerSocket(port, 1, InetAddress.getByName("127.0.0.2"))) {
      oldAddress.setSoTimeout(TIMEOUT_MS);
      process = ChildProcess.start(command, Map.of(), logFile);
      oldAddress.accept().close();
    }

    Files.writeString(hostsFile, "127.0.0.1 broker.invalid\n");

    await().atMost(Duration.ofMillis(TIMEOUT_MS)).until(() -> !process.isAlive());
    assertThat(process.getExitCode()).as(Files.readString(logFile)).hasValue(0);
  }
}
