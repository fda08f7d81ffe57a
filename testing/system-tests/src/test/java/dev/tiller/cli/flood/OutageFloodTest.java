package dev.tiller.cli.flood;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tiller.cli.SharedCluster;
import dev.tiller.cli.http.HttpCaller;
import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.ClusterStatus.Health;
import dev.tiller.client.admin.ClusterStatus.Shard;
import dev.tiller.localcluster.ChildProcess;
import dev.tiller.localcluster.Leaders;
import dev.tiller.localcluster.LocalBroker;
import dev.tiller.localcluster.LocalCluster;
import dev.tiller.protocol.RouteKeys;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.parallel.Isolated;

/**
 * While a shard is down, repeated and abandoned requests cannot end a broker with 1 GiB of heap or
 * stop its other queues, and it keeps nothing of them.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Isolated("A flood saturates the CPUs")
class OutageFloodTest {
  /** Above the timeouts of a shard's waits and of the gateway. */
  private static final Duration FLOOD_DURATION =
      Duration.ofSeconds(Long.getLong("flood.seconds", 10));

  private static final String CALL_CLASS = "dev.tiller.broker.request.ConnectionCall";
  private static final String WATCH_CLASS = "dev.tiller.broker.request.LeaderChangeWatchers$Watch";
  private static final List<String> REQUEST_CLASSES =
      List.of(
          CALL_CLASS,
          "dev.tiller.gateway.http.RequestMemory",
          "dev.tiller.client.internal.StagedMessage");

  private static final String SMALL_MAIN_QUEUE = "small-main";
  private static final String SMALL_SINK_QUEUE = "small-sink";

  private final List<Flood.Payload> payloads = new ArrayList<>();
  private LocalCluster cluster;
  private TillerClient client;
  private AdminClient admin;
  private BlockedWrites blockedWrites;
  private List<Long> sinkBrokerKeys;

  /** Leads the sink and a small client's queue, which have a majority on brokers 2 and 3. */
  private LocalBroker sinkBroker;

  /** Leads everything else, including the controller, which has a majority on brokers 0 and 1. */
  private LocalBroker mainBroker;

  @BeforeAll
  void startCluster() throws IOException {
    cluster =
        LocalCluster.builder(4)
            .configureBrokers(
                broker ->
                    broker.addJvmFlags(SharedCluster.JVM_FLAGS).addJvmFlags(List.of("-Xmx1g")))
            .start();
    mainBroker = cluster.getBroker(0);
    sinkBroker = cluster.getBroker(3);
    Duration outageTimeout = FLOOD_DURATION.plus(SmallClient.TIMEOUT.multipliedBy(3));
    client = cluster.createClientBuilder().requestTimeout(outageTimeout).build();
    admin = client.getAdminClient();
    admin.setBalancingEnabled(false).join();
    for (String queue : List.of(SMALL_MAIN_QUEUE, SMALL_SINK_QUEUE, FloodData.SINK)) {
      admin.createQueue(queue, SmallClient.QUEUE_OPTIONS).join();
    }
    sinkBrokerKeys = List.of(isolateQueue(FloodData.SINK), isolateQueue(SMALL_SINK_QUEUE));
    placeShards();
    FloodData data = new FloodData(client);
    blockedWrites = new BlockedWrites(client, data);
    payloads.addAll(FramePayloads.createPayloads(client, data, mainBroker, sinkBroker));
    payloads.addAll(FramePayloads.createWaitingPayloads(client, mainBroker));
    payloads.addAll(HttpPayloads.createPayloads(client, data, mainBroker));
    payloads.addAll(HttpPayloads.createWaitingPayloads(client, data, mainBroker));
  }

  @AfterEach
  void resumeBrokers() {
    cluster.getBrokers().forEach(broker -> broker.getProcess().resume());
  }

  @AfterAll
  void stopCluster() {
    client.closeAsync(Duration.ZERO).join();
    cluster.close();
  }

  @Test
  @Order(1)
  void coversEveryRequestType() {
    RequestTypes.assertAllCovered(payloads, mainBroker);
  }

  @Test
  @Order(2)
  void releasesRequestsThatWaitForAnotherShard() throws Exception {
    pauseBrokers(2, 3);
    CompletableFuture<?> commit = blockedWrites.startWrites();

    runFlood(mainBroker, SMALL_MAIN_QUEUE);

    assertThat(commit).isNotDone();
    resumeBrokers();
    assertThat(commit).succeedsWithin(SmallClient.TIMEOUT);
    awaitZero(mainBroker, "tiller_outbox_records");
  }

  @Test
  @Order(3)
  void releasesRequestsWhoseOwnShardIsDown() throws Exception {
    pauseBrokers(0, 1);

    runFlood(sinkBroker, SMALL_SINK_QUEUE);

    // The resumed broker reads the abandoned requests from its sockets.
    resumeBrokers();
    new SmallClient(cluster, mainBroker, SMALL_MAIN_QUEUE).processMessages(Duration.ZERO);
    awaitIdleMemory(mainBroker);
  }

  @Test
  @Order(4)
  void httpSendsThatWaitForAnotherShardLeaveMemoryForOtherQueues() {
    HttpCaller waitingCaller = HttpCaller.forBroker(mainBroker);
    HttpCaller healthyCaller = HttpCaller.forBroker(mainBroker);
    String waitingPath = createSendPath();
    String healthyPath = createSendPath();
    String waitingBody = formatLargeSend(FloodData.SINK);
    String healthyBody = formatLargeSend(SMALL_MAIN_QUEUE);
    pauseBrokers(2, 3);

    for (int roundIndex = 0; roundIndex < 20; roundIndex++) {
      waitingCaller.sendRequest("POST", waitingPath, waitingBody);
      waitingCaller.sendRequest("POST", waitingPath, waitingBody);
      assertThat(healthyCaller.post(healthyPath, healthyBody).body())
          .doesNotContain("memory for HTTP requests is full", "wait for the destinations");
    }
  }

  /** Opens a producer on a shard of {@link #mainBroker}. */
  private String createSendPath() {
    return "/v1/producers/%s/send"
        .formatted(client.getLowLevelClient().openAnonymousSession(SMALL_MAIN_QUEUE).join().id());
  }

  private static String formatLargeSend(String queue) {
    String message = "{'queue':'%s','body':'%s'}".formatted(queue, "x".repeat(1_000_000));
    return "{'epoch':1,'first_sequence':1,'messages':%s}"
        .formatted(Collections.nCopies(15, message));
  }

  private void runFlood(LocalBroker broker, String smallQueue) throws Exception {
    SmallClient smallClient = new SmallClient(cluster, broker, smallQueue);
    List<Flood.Payload> redirected =
        payloads.stream().map(payload -> payload.withTarget(broker)).toList();
    // The gateway sees a close behind pipelined requests only once a long poll before them ends.
    List<Flood.Payload> pipelined =
        redirected.stream().filter(payload -> !payload.type().endsWith("/receive")).toList();
    int copyCount = Integer.getInteger("flood.copies", 1);
    try (Flood abandoning =
            new Flood(redirected, EnumSet.of(Flood.Behavior.DISCONNECTS), copyCount);
        Flood repeating =
            new Flood(pipelined, EnumSet.of(Flood.Behavior.READS_SLOWLY), copyCount)) {
      String summary = smallClient.processMessages(FLOOD_DURATION);
      if (System.getProperty("flood.seconds") != null) {
        System.out.println(broker + ": " + summary);
      }
    } finally {
      smallClient.verifyThatNoBrokerExited();
    }
    awaitIdleMemory(broker);
  }

  /** Counts objects too, since a pool does not show what is kept without being charged. */
  private static void awaitIdleMemory(LocalBroker broker) throws ClassNotFoundException {
    awaitZero(broker, "tiller_client_memory_bytes");
    for (String className : REQUEST_CLASSES) {
      Class.forName(className);
    }
    String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
    String pid = Long.toString(broker.getProcess().getPid());
    await()
        .atMost(SmallClient.TIMEOUT)
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofSeconds(1))
        .untilAsserted(
            () -> assertFewRequests(ChildProcess.runUtility(jcmd, pid, "GC.class_histogram")));
  }

  /**
   * Beside each caller's one watch, an idle broker has only the calls of heartbeats and transfers.
   */
  private static void assertFewRequests(String histogram) {
    assertThat(histogram).contains("dev.tiller.broker.Broker");
    for (String className : REQUEST_CLASSES) {
      long watchCount = className.equals(CALL_CLASS) ? countInstances(histogram, WATCH_CLASS) : 0;
      assertThat(countInstances(histogram, className) - watchCount).as(className).isLessThan(8);
    }
    assertThat(countInstances(histogram, WATCH_CLASS)).as(WATCH_CLASS).isLessThan(16);
  }

  private static long countInstances(String histogram, String className) {
    // The columns are rank, instance count, size and class.
    return histogram
        .lines()
        .map(line -> List.of(line.strip().split(" +")))
        .filter(columns -> columns.size() > 3 && columns.get(3).equals(className))
        .mapToLong(columns -> Long.parseLong(columns.get(1)))
        .sum();
  }

  private static void awaitZero(LocalBroker broker, String metricName) {
    HttpCaller http = HttpCaller.forBroker(broker);
    await()
        .atMost(SmallClient.TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(http.get("/metrics").body().lines())
                    .filteredOn(line -> line.startsWith(metricName))
                    .isNotEmpty()
                    .allMatch(line -> line.endsWith(" 0.0")));
  }

  /** Gives a queue a shard of its own, and returns its first route key. */
  private long isolateQueue(String queue) {
    int queueId = admin.getQueue(queue).join().id();
    for (long key : List.of(RouteKeys.getQueueStart(queueId), RouteKeys.getQueueEnd(queueId))) {
      await()
          .atMost(SmallClient.TIMEOUT)
          .ignoreExceptions()
          .until(
              () -> {
                Shard shard = Leaders.awaitLedShard(client, key);
                if (shard.startKey() != key) {
                  admin.splitShard(shard.shardId(), key).join();
                }
                return shard.startKey() == key;
              });
    }
    return RouteKeys.getQueueStart(queueId);
  }

  private void pauseBrokers(int firstIndex, int secondIndex) {
    cluster.getBroker(firstIndex).getProcess().pause();
    cluster.getBroker(secondIndex).getProcess().pause();
  }

  /**
   * Gives each shard its leader, and no replica on the other leader. An outage causes elections.
   */
  @BeforeEach
  void placeShards() {
    int mainId = admin.getBrokerMetrics(mainBroker.getAddress()).join().brokerId();
    int sinkId = admin.getBrokerMetrics(sinkBroker.getAddress()).join().brokerId();
    for (Shard initial : admin.getClusterStatus(true).join().shards()) {
      boolean isSinkShard = sinkBrokerKeys.contains(initial.startKey());
      int leaderId = isSinkShard ? sinkId : mainId;
      int excludedId = isSinkShard ? mainId : sinkId;
      await()
          .atMost(SmallClient.TIMEOUT)
          .pollDelay(Duration.ZERO)
          .ignoreExceptions()
          .until(() -> tryPlaceShard(initial.startKey(), leaderId, excludedId));
    }
  }

  private boolean tryPlaceShard(long startKey, int leaderId, int excludedId) {
    Shard shard = Leaders.awaitLedShard(client, startKey);
    if (shard.replicaIds().contains(excludedId)) {
      int targetId =
          IntStream.rangeClosed(1, 4)
              .filter(id -> !shard.replicaIds().contains(id))
              .findFirst()
              .orElseThrow();
      admin.moveReplica(shard.shardId(), excludedId, targetId).join();
      return false;
    }
    if (shard.leaderId() != leaderId) {
      admin.transferLeader(shard.shardId(), leaderId).join();
      return false;
    }
    return shard.health() == Health.HEALTHY;
  }
}
