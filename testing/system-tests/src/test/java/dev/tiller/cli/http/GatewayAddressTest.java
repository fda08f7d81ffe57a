package dev.tiller.cli.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tiller.cli.SharedCluster;
import dev.tiller.cli.Tiller;
import dev.tiller.cli.security.SecurityFiles;
import dev.tiller.localcluster.ChildProcess;
import dev.tiller.localcluster.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each broker has its own hosts file, and the certificate covers no listen address. */
class GatewayAddressTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final List<String> HOSTS = List.of("a.invalid", "b.invalid", "c.invalid");
  private static final String ALL_HOST_ENTRIES = "127.0.0.1 a.invalid b.invalid c.invalid\n";
  private static final List<ChildProcess> PROCESSES = new ArrayList<>();
  private static final List<Integer> PORTS = new ArrayList<>();
  private static final List<String> ADDRESSES = new ArrayList<>();
  private static final List<HttpCaller> CALLERS = new ArrayList<>();

  /** Exceeds the time for which a broker's JVM caches a DNS answer. */
  private static final int DNS_CACHE_EXPIRY_MS = 2000;

  @TempDir private static Path directory;
  private static SecurityFiles files;

  @BeforeAll
  static void startCluster() throws Exception {
    files = new SecurityFiles(directory);
    files.createFiles(HOSTS, Duration.ofDays(1));
    for (String host : HOSTS) {
      int port = Ports.reserveFreePair();
      PORTS.add(port);
      ADDRESSES.add(host + ":" + port);
    }
    startBroker(0, "127.0.0.1", ALL_HOST_ENTRIES);
    startBroker(1, "127.0.0.1", "127.0.0.1 a.invalid c.invalid\n127.0.0.2 b.invalid\n");
    startBroker(2, "0.0.0.0", "127.0.0.1 a.invalid b.invalid\n");
    awaitProbes("/healthz");
    ChildProcess init =
        startProcess(
            "init",
            ALL_HOST_ENTRIES,
            List.of(
                "cluster",
                "init",
                String.join(",", ADDRESSES),
                "--bootstrap=" + ADDRESSES.get(0),
                "--timeout=120s",
                "--tls-ca=" + files.getCaFile(),
                "--token-file=" + files.getRootTokenFile()));
    await().atMost(TIMEOUT).until(() -> !init.isAlive());
    assertThat(init.getExitCode()).as(Files.readString(directory.resolve("init.log"))).hasValue(0);
    awaitProbes("/readyz");
  }

  @AfterAll
  static void stopCluster() {
    PROCESSES.forEach(ChildProcess::kill);
  }

  @Test
  void servesIfDnsFailsBeforeTheFirstRequest() throws Exception {
    Files.writeString(directory.resolve("broker-0.hosts"), "");
    Thread.sleep(DNS_CACHE_EXPIRY_MS);

    checkMessaging(CALLERS.get(0));
  }

  @Test
  void servesIfTheAdvertisedAddressRefusesItsOwnBroker() {
    checkMessaging(CALLERS.get(1));
  }

  @Test
  void servesOnAWildcardAddressIfTheAdvertisedHostIsUnknown() {
    checkMessaging(CALLERS.get(2));
  }

  /** Uses several queues, so that their shards have different leaders. */
  private static void checkMessaging(HttpCaller http) {
    for (int index = 0; index < HOSTS.size(); index++) {
      String queue = "queue-" + UUID.randomUUID();
      http.put("/v1/queues/" + queue, "").expectSuccess();
      http.put("/v1/queues/" + queue + "-out", "").expectSuccess();
      JsonNode producer = http.post("/v1/producers/" + queue + "/open", "").expectSuccess();
      http.post(
              "/v1/producers/" + queue + "/send",
              "{'epoch':%d,'first_sequence':1,'messages':[{'queue':'%s','body':'input'}]}"
                  .formatted(producer.get("epoch").asLong(), queue))
          .expectSuccess();
      http.post(
              HttpFixture.formatLeasePath(receiveMessage(http, queue), "commit"),
              "{'outputs':[{'queue':'%s-out','body':'output'}]}".formatted(queue))
          .expectSuccess();

      assertThat(receiveMessage(http, queue + "-out").get("body").asText()).isEqualTo("output");
    }
  }

  static JsonNode receiveMessage(HttpCaller http, String queue) {
    JsonNode deliveries =
        http.post("/v1/queues/" + queue + "/receive", "{'wait_ms':20000}")
            .expectSuccess()
            .get("deliveries");
    assertThat(deliveries).hasSize(1);
    return deliveries.get(0);
  }

  private static void startBroker(int index, String listenHost, String hostEntries)
      throws IOException {
    int port = PORTS.get(index);
    startProcess(
        "broker-" + index,
        hostEntries,
        List.of(
            "broker",
            "run",
            "--data-dir=" + directory.resolve("data-" + index),
            "--listen=" + listenHost + ":" + port,
            "--http-listen=127.0.0.1:" + (port + 1),
            "--advertise=" + ADDRESSES.get(index),
            "--seeds=" + String.join(",", ADDRESSES),
            "--security-dir=" + files.getBrokerDirectory().path()));
    CALLERS.add(
        HttpCaller.forSecuredPort(port + 1, files.getCaFile())
            .withHeader("Authorization", "Bearer " + files.readRootToken()));
  }

  private static ChildProcess startProcess(String name, String hostEntries, List<String> arguments)
      throws IOException {
    Path hostsFile = Files.writeString(directory.resolve(name + ".hosts"), hostEntries);
    List<String> jvmFlags = new ArrayList<>(SharedCluster.JVM_FLAGS);
    jvmFlags.add("-Djdk.net.hosts.file=" + hostsFile);
    ChildProcess process =
        ChildProcess.start(
            ChildProcess.buildJavaCommand(jvmFlags, Tiller.class.getName(), arguments),
            Map.of(),
            directory.resolve(name + ".log"));
    PROCESSES.add(process);
    return process;
  }

  private static void awaitProbes(String path) {
    for (HttpCaller http : CALLERS) {
      await().atMost(TIMEOUT).ignoreExceptions().until(() -> http.get(path).status() == 200);
    }
  }
}
