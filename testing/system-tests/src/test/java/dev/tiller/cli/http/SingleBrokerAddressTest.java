package dev.tiller.cli.http;

import static dev.tiller.cli.http.GatewayAddressTest.receiveMessage;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tiller.cli.SharedCluster;
import dev.tiller.cli.Tiller;
import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.ClusterOptions;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.localcluster.ChildProcess;
import dev.tiller.localcluster.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No peer can relay the broker's connections to its own advertised address. */
class SingleBrokerAddressTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private final int port = Ports.reserveFreePair();
  private final String address = "localhost:" + port;
  @TempDir private Path directory;

  @Test
  void commitsIfOnlyClientsReachTheAdvertisedAddress() throws IOException {
    try (ChildProcess broker = startBroker("127.0.0.1");
        TillerClient client = TillerClient.builder(address).requestTimeout(TIMEOUT).build()) {
      client.getAdminClient().initCluster(List.of(address), ClusterOptions.DEFAULT).join();
      client.getAdminClient().createQueue("input", QueueOptions.DEFAULT).join();
      client.getAdminClient().createQueue("output", QueueOptions.DEFAULT).join();
      client.openProducer().send("input", "key", new byte[0]).join();
    }

    try (ChildProcess broker = startBroker("127.0.0.2")) {
      HttpCaller http = HttpCaller.forPort(port + 1);
      await().atMost(TIMEOUT).ignoreExceptions().until(() -> http.get("/readyz").status() == 200);
      http.post(
              HttpFixture.formatLeasePath(receiveMessage(http, "input"), "commit"),
              "{'outputs':[{'queue':'output','body':'result'}]}")
          .expectSuccess();

      assertThat(receiveMessage(http, "output").get("body").asText()).isEqualTo("result");
    }
  }

  private ChildProcess startBroker(String resolvedHost) throws IOException {
    Path hostsFile = Files.writeString(directory.resolve("hosts"), resolvedHost + " localhost\n");
    List<String> jvmFlags = new ArrayList<>(SharedCluster.JVM_FLAGS);
    jvmFlags.add("-Djdk.net.hosts.file=" + hostsFile);
    List<String> arguments =
        List.of(
            "broker",
            "run",
            "--data-dir=" + directory.resolve("data"),
            "--listen=127.0.0.1:" + port,
            "--http-listen=127.0.0.1:" + (port + 1),
            "--advertise=" + address,
            "--seeds=" + address);
    return ChildProcess.start(
        ChildProcess.buildJavaCommand(jvmFlags, Tiller.class.getName(), arguments),
        Map.of(),
        directory.resolve(resolvedHost + ".log"));
  }
}
