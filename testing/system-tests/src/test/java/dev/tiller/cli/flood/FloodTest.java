package dev.tiller.cli.flood;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tiller.cli.SharedCluster;
import dev.tiller.cli.http.HttpCaller;
import dev.tiller.client.TillerClient;
import dev.tiller.localcluster.Leaders;
import dev.tiller.localcluster.LocalBroker;
import dev.tiller.localcluster.LocalCluster;
import dev.tiller.protocol.ProtocolVersion;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.parallel.Isolated;

/** Clients at the limits cannot end a broker with 1 GiB of heap, or starve a small client. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Isolated("A flood saturates the CPUs")
class FloodTest {
  private static final Duration FLOOD_DURATION =
      Duration.ofSeconds(Long.getLong("flood.seconds", 5));
  private static final Duration TIMEOUT = SmallClient.TIMEOUT;
  private static final int DESCRIPTOR_LIMIT = 2048;
  private static final String SMALL_QUEUE = "small";

  private LocalCluster cluster;
  private LocalBroker leader;
  private TillerClient client;
  private List<Flood.Payload> framePayloads;
  private List<Flood.Payload> httpPayloads;
  private SmallClient smallClient;

  @BeforeAll
  void startCluster() throws IOException {
    List<String> limitPrefix =
        List.of("sh", "-c", "ulimit -n " + DESCRIPTOR_LIMIT + " && exec \"$@\"", "sh");
    cluster =
        LocalCluster.builder(3)
            .configureBrokers(
                broker ->
                    broker
                        .addCommandPrefix(limitPrefix)
                        .addJvmFlags(SharedCluster.JVM_FLAGS)
                        .addJvmFlags(List.of("-Xmx1g")))
            .start();
    leader = cluster.getBroker(0);
    client = cluster.createClientBuilder().requestTimeout(TIMEOUT).build();
    client.getAdminClient().createQueue(SMALL_QUEUE, SmallClient.QUEUE_OPTIONS).join();
    smallClient = new SmallClient(cluster, leader, SMALL_QUEUE);
    Leaders.moveAllLeaders(client, leader);
    FloodData data = new FloodData(client);
    framePayloads = FramePayloads.createPayloads(client, data, leader, cluster.getBroker(1));
    httpPayloads = HttpPayloads.createPayloads(client, data, leader);
  }

  @AfterEach
  void verifyThatNoBrokerExited() {
    smallClient.verifyThatNoBrokerExited();
  }

  @AfterAll
  void stopCluster() {
    client.closeAsync(Duration.ZERO).join();
    cluster.close();
  }

  @Test
  @Order(1)
  void coversEveryRequestType() {
    RequestTypes.assertAllCovered(
        Stream.concat(framePayloads.stream(), httpPayloads.stream()).toList(), leader);
  }

  /** It precedes the floods, after which these messages have failed and travel alone. */
  @Test
  @Order(2)
  void receiveIsBoundedInBytes() {
    String request =
        "{'max_messages':10000,'max_messages_per_key':1000,'lease_ms':2000,'wait_ms':60000}";

    JsonNode reply =
        HttpCaller.forBroker(leader)
            .post("/v1/queues/" + FloodData.LARGE_STATES + "/receive", request)
            .expectSuccess();

    assertThat(reply.get("deliveries").size()).isEqualTo(16);
  }

  @Test
  @Order(3)
  void peekIsBoundedInBytes() {
    JsonNode reply =
        HttpCaller.forBroker(leader)
            .get("/v1/queues/" + FloodData.LARGE_BODIES + "/messages?limit=10000")
            .expectSuccess();

    assertThat(reply.get("messages").size()).isBetween(1, 6);
    assertThat(reply.get("truncated").asBoolean()).isTrue();
  }

  @Test
  void servesASmallClientDuringAFloodOfFrames() throws InterruptedException {
    runFlood("frames", framePayloads, Integer.getInteger("flood.copies", 1));
  }

  @Test
  void servesASmallClientDuringAFloodOfHttpRequests() throws InterruptedException {
    runFlood("HTTP", httpPayloads, Integer.getInteger("flood.copies", 1));
  }

  /** The property is a regular expression that selects the types. */
  @Test
  @EnabledIfSystemProperty(named = "flood.types", matches = ".+")
  void servesASmallClientDuringAFloodOfEachTypeAndOfAll() throws InterruptedException {
    List<Flood.Payload> payloads =
        Stream.concat(framePayloads.stream(), httpPayloads.stream())
            .filter(payload -> payload.type().matches(System.getProperty("flood.types")))
            .toList();
    Map<String, List<Flood.Payload>> payloadsByType =
        new TreeMap<>(payloads.stream().collect(Collectors.groupingBy(Flood.Payload::type)));
    for (Map.Entry<String, List<Flood.Payload>> entry : payloadsByType.entrySet()) {
      runFlood(entry.getKey(), entry.getValue(), 60 / entry.getValue().size());
    }
    runFlood("both protocols", payloads, 2);
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void idleConnectionsLockOutNeitherClientsNorBrokers() throws IOException {
    byte[] hello =
        FramePayloads.encodeFrame(ProtocolVersion.createHello("").build().toByteString());
    List<Socket> sockets = new ArrayList<>();
    try {
      for (int count = 0; count < DESCRIPTOR_LIMIT / 2; count++) {
        for (int port :
            List.of(
                URI.create(leader.getHttpUrl()).getPort(), leader.getPort(), leader.getPort())) {
          sockets.add(new Socket(InetAddress.getLoopbackAddress(), port));
        }
        sockets.get(sockets.size() - 1).getOutputStream().write(hello);
      }

      cluster.awaitReady(cluster.addBroker());
      smallClient.processMessages(Duration.ZERO);
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
    assertThat(leader.getLogFile()).content().doesNotContain("Too many open files");
  }

  private void runFlood(String name, List<Flood.Payload> payloads, int copyCount)
      throws InterruptedException {
    Leaders.moveAllLeaders(client, leader);
    try (Flood flood =
        new Flood(
            payloads, EnumSet.complementOf(EnumSet.of(Flood.Behavior.DISCONNECTS)), copyCount)) {
      String summary = smallClient.processMessages(FLOOD_DURATION);
      if (System.getProperty("flood.seconds") != null) {
        System.out.println(name + ": " + summary);
      }
    }
    await("the release of all memory after the flood of " + name)
        .atMost(TIMEOUT)
        .untilAsserted(() -> assertThat(readClientMemoryBytes()).isLessThan(300_000));
  }

  /** The result includes the 256 KiB that this request reserves. */
  private double readClientMemoryBytes() {
    return client
        .getAdminClient()
        .getBrokerMetrics(leader.getAddress())
        .join()
        .values()
        .get("tiller.client.memory.bytes");
  }
}
