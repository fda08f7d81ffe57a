package dev.tiller.cli.broker;

import static dev.tiller.cli.broker.InProcessCluster.BROKER_IDS;
import static dev.tiller.cli.broker.InProcessCluster.TIMEOUT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import dev.tiller.cli.Tiller;
import dev.tiller.client.Delivery;
import dev.tiller.client.LowLevelClient;
import dev.tiller.client.Producer;
import dev.tiller.client.ReceiveOptions;
import dev.tiller.client.StateChange;
import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.BrokerDescription;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.localcluster.Directories;
import dev.tiller.localcluster.Waiting;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Damages real files. There is one queue per broker, and each queue is in a different shard. */
class DamagedDiskTest {
  private static final int MESSAGES_PER_QUEUE = 80;
  private static final Map<String, String> NO_CHECKPOINTS =
      Map.of("replication.checkpoints.interval-ms", "3600000");
  private static final Map<String, String> NO_DEMOTION =
      Map.of(
          "replication.checkpoints.interval-ms",
          "3600000",
          "replication.raft.demotion-ticks",
          "1000000");
  private static final Map<String, String> EARLY_CHECKPOINTS =
      Map.of("replication.checkpoints.interval-ms", "100");

  private record CommandResult(int exitCode, String text) {}

  private final List<String> sentBodies = new ArrayList<>();
  private InProcessCluster cluster;

  @BeforeEach
  void startCluster(@TempDir Path directory) {
    cluster = new InProcessCluster(directory, NO_CHECKPOINTS);
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
    assertThat(cluster.getFatalErrors()).isEmpty();
  }

  /** The block of a queue's first message also covers keys of other shards. */
  @ParameterizedTest
  @CsvSource({".sst, 500, 0", ".blob, 2000, 40"})
  void flippedBitInADifferentShardOfEachStoreCostsNoMessage(
      String fileType, int bodyBytes, int messageIndex) throws IOException {
    checkpointMessages(bodyBytes);

    flipBitsAndRestart(fileType, messageIndex);

    assertEachMessageIsDeliveredOnce();
    awaitMetric("stores.replaced");
    cluster.awaitReadiness();
  }

  /** Agreement alone would accept the altered body, so this also needs the block's checksum. */
  @Test
  void sameFlippedBitInEachStoreCostsNoMessage() throws IOException {
    checkpointMessages(500);
    cluster.stopBrokers();
    for (int brokerId : BROKER_IDS) {
      flipBit(cluster.getDataDirectory(brokerId), ".sst", createLabel(1, 40));
    }

    cluster.startBrokers(EARLY_CHECKPOINTS);

    assertEachMessageIsDeliveredOnce();
    awaitMetric("stores.replaced");
  }

  /** Each store has other damaged bytes in one message, so no block has an intact copy of it. */
  @Test
  void severalFlippedBitsInTheSameBlockOfEachStoreCostNoMessage() throws IOException {
    checkpointMessages(500);
    cluster.stopBrokers();
    for (int brokerId : BROKER_IDS) {
      damageLabel(
          cluster.getDataDirectory(brokerId),
          ".sst",
          createLabel(1, 40),
          (content, offset) ->
              Arrays.fill(
                  content, offset + 100 * brokerId, offset + 100 * brokerId + 20, (byte) 0));
    }

    cluster.startBrokers(EARLY_CHECKPOINTS);

    assertEachMessageIsDeliveredOnce();
    awaitMetric("stores.replaced");
  }

  @Test
  void statusNamesTheDamageThatStopsAShard() throws IOException {
    checkpointMessages(2000);
    cluster.stopBrokers();
    for (int brokerId : BROKER_IDS) {
      flipBit(cluster.getDataDirectory(brokerId), ".blob", createLabel(1, 40));
    }

    cluster.startBrokers(EARLY_CHECKPOINTS);

    List<String> reasons =
        BROKER_IDS.stream().map(id -> "broker " + id + " has damaged rows").toList();
    try (TillerClient client = cluster.connect()) {
      AdminClient admin = client.getAdminClient();
      Waiting.requireWithin(
          "a shard without a leader and with the reasons " + reasons,
          TIMEOUT,
          () ->
              admin.getClusterStatus(true).join().shards().stream()
                  .filter(shard -> shard.reason().startsWith("no leader"))
                  .anyMatch(shard -> reasons.stream().allMatch(shard.reason()::contains)));
      assertThat(admin.describeBroker(cluster.getAddress(1)).join().replicas())
          .extracting(BrokerDescription.Replica::waitReason)
          .contains("the replica has damaged rows");
    }
  }

  /** The bits flip after the scrub's first pass, and nothing but a compaction reads them. */
  @Test
  void flippedBitThatACompactionFindsStopsNoBroker() {
    sendMessages(500);
    cluster.stopBrokers();
    cluster.startBrokers(Map.of("replication.checkpoints.interval-ms", "1000"));
    awaitMetric("checkpoints");
    cluster.awaitReadiness();
    awaitMetric("scrub.passes");

    Map<Integer, Path> damagedFiles = new HashMap<>();
    try (TillerClient client = cluster.connect();
        Producer producer = client.openProducer()) {
      client.getAdminClient().createQueue("traffic", QueueOptions.DEFAULT).join();
      Waiting.requireWithin(
          "the replacement of every store",
          TIMEOUT,
          () -> {
            assertThat(cluster.getFatalErrors()).isEmpty();
            producer.send("traffic", "key", new byte[1]);
            List<Integer> remainingIds =
                BROKER_IDS.stream()
                    .filter(id -> readMetric(client, id, "stores.replaced") == 0)
                    .toList();
            remainingIds.forEach(id -> damagedFiles.compute(id, this::ensureDamagedTableFile));
            return remainingIds.isEmpty();
          });
    }

    assertEachMessageIsDeliveredOnce();
  }

  @Test
  void flippedBitInADifferentShardOfEachWalCostsNoMessage() throws IOException {
    sendMessages(500);

    flipBitsAndRestart("segment-", 40);

    assertEachMessageIsDeliveredOnce();
    awaitMetric("wal.batches.damaged");
    cluster.awaitReadiness();
  }

  /** The keys outnumber the ready ones, so the message waits in a tail, and only in the WAL. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void flippedBitInAnArchivedSegmentOfEachWalCostsNoMessage(
      boolean isSameMessage, @TempDir Path spareDirectory) throws IOException {
    // On a busy machine, a broker that falls behind can end up with no archived segment.
    for (int attempt = 1; !tryArchiveBacklog(); attempt++) {
      assertThat(attempt).as("clusters in which a broker archived nothing").isLessThan(8);
      cluster.close();
      cluster = new InProcessCluster(spareDirectory.resolve("attempt-" + attempt), NO_CHECKPOINTS);
      sentBodies.clear();
    }

    cluster.stopBrokers();
    for (int brokerId : BROKER_IDS) {
      // A slow broker copies some messages to its store instead.
      for (int round = 12; round < 24; round += 3) {
        String label = createLabel(round, isSameMessage ? 0 : brokerId);
        flipBit(cluster.getDataDirectory(brokerId), "segment-", label.repeat(10));
      }
    }

    cluster.startBrokers(EARLY_CHECKPOINTS);

    List<String> bodies = new ArrayList<>();
    try (TillerClient client = cluster.connect()) {
      Waiting.requireWithin(
          "the replacement of a store",
          TIMEOUT,
          () -> BROKER_IDS.stream().anyMatch(id -> readMetric(client, id, "stores.replaced") > 0));
      LowLevelClient receiver = client.getLowLevelClient();
      Waiting.waitUntil(
          () -> {
            IntStream.range(0, Math.min(200, sentBodies.size() - bodies.size()))
                .mapToObj(index -> commitMessagesAsync(receiver, "backlog"))
                .toList()
                .forEach(received -> bodies.addAll(received.join()));
            return bodies.size() >= sentBodies.size();
          },
          TIMEOUT);
    }
    assertThat(bodies.size()).isEqualTo(sentBodies.size());
    assertThat(bodies.stream().sorted().toList()).isEqualTo(sentBodies.stream().sorted().toList());
  }

  @Test
  void vouchResumesShardsThatLostOneDiskAndFailsForThoseThatLostTwo() {
    // A demotion of broker 3 would change the quorums, and begins 6 s after it has stopped.
    cluster.stopBrokers();
    cluster.startBrokers(NO_DEMOTION);
    sendMessages(100);
    cluster.stopBroker(3);
    cluster.stopBroker(2);
    cluster.startBroker(2, NO_DEMOTION);

    assertThat(runVouchCommand(2).exitCode()).isZero();
    assertEachMessageIsDeliveredOnce();

    cluster.stopBrokers();
    Directories.deleteRecursively(cluster.getDataDirectory(1));
    Directories.deleteRecursively(cluster.getDataDirectory(3));
    cluster.startBrokers(NO_DEMOTION);

    CommandResult result = runVouchCommand(2);
    assertThat(result.exitCode()).as(result.text()).isNotZero();
    assertThat(result.text()).contains("still wait", "broker 1", "broker 3", "majority");
    assertThat(runVouchCommand(1).text()).contains("holds no replica");
    try (TillerClient client = cluster.connect()) {
      String address = cluster.getAddress(1);
      Waiting.requireWithin(
          "a stateless replica on broker 1",
          TIMEOUT,
          () -> !client.getAdminClient().describeBroker(address).join().replicas().isEmpty());
    }
    assertThat(runVouchCommand(1).text()).contains("holds no replica");
  }

  private void checkpointMessages(int bodyBytes) {
    sendMessages(bodyBytes);
    cluster.stopBrokers();
    cluster.startBrokers(EARLY_CHECKPOINTS);
    awaitMetric("checkpoints");
  }

  private void sendMessages(int bodyBytes) {
    try (TillerClient client = cluster.connect();
        Producer producer = client.openProducer()) {
      // A lease that a failing leader granted must expire before its message is delivered.
      QueueOptions options = QueueOptions.DEFAULT.withLeaseDuration(Duration.ofSeconds(10));
      for (int queueNumber : BROKER_IDS) {
        client.getAdminClient().createQueue("queue-" + queueNumber, options).join();
        List<CompletableFuture<?>> sends = new ArrayList<>();
        for (int index = 0; index < MESSAGES_PER_QUEUE; index++) {
          String label = createLabel(queueNumber, index);
          String body = label.repeat(bodyBytes / label.length());
          sentBodies.add(body);
          sends.add(producer.send("queue-" + queueNumber, "key", body.getBytes(UTF_8)));
          if (index >= MESSAGES_PER_QUEUE - 2) {
            // The last entry lets a restarted broker apply, and so checkpoint, all earlier ones.
            sends.forEach(CompletableFuture::join);
          }
        }
      }
    }
    // A deferred replica receives the entries within a tick.
    Waiting.sleep(Duration.ofMillis(300));
    cluster.awaitReadiness();
  }

  private void flipBitsAndRestart(String fileType, int messageIndex) throws IOException {
    cluster.stopBrokers();
    for (int brokerId : BROKER_IDS) {
      flipBit(cluster.getDataDirectory(brokerId), fileType, createLabel(brokerId, messageIndex));
    }
    cluster.startBrokers(EARLY_CHECKPOINTS);
  }

  /** A compaction that has already read the file can delete it, before or after the bit flips. */
  private Path ensureDamagedTableFile(int brokerId, Path damagedFile) {
    try {
      return damagedFile != null && Files.exists(damagedFile)
          ? damagedFile
          : flipBit(cluster.getDataDirectory(brokerId), ".sst", createLabel(brokerId, 40));
    } catch (IOException | UncheckedIOException concurrentDeletion) {
      return null;
    }
  }

  private void assertEachMessageIsDeliveredOnce() {
    List<String> bodies = new ArrayList<>();
    try (TillerClient client = cluster.connect()) {
      Waiting.waitUntil(
          () -> {
            BROKER_IDS.forEach(
                number ->
                    bodies.addAll(
                        commitMessagesAsync(client.getLowLevelClient(), "queue-" + number).join()));
            return bodies.size() >= sentBodies.size();
          },
          TIMEOUT);
    }
    assertThat(bodies.size()).isEqualTo(240);
    assertThat(bodies).containsExactlyInAnyOrderElementsOf(sentBodies);
  }

  /** Sends a backlog, and returns whether every broker has archived segments. */
  private boolean tryArchiveBacklog() {
    cluster.stopBrokers();
    cluster.startBrokers(EARLY_CHECKPOINTS);
    try (TillerClient client = cluster.connect();
        Producer producer = client.openProducer()) {
      QueueOptions options = QueueOptions.DEFAULT.withLeaseDuration(Duration.ofSeconds(10));
      client.getAdminClient().createQueue("backlog", options).join();
      for (int round = 0; round < 36; round++) {
        List<CompletableFuture<?>> sends = new ArrayList<>();
        for (int index = 0; index < MESSAGES_PER_QUEUE; index++) {
          String label = createLabel(round, index);
          sentBodies.add(label.repeat(500));
          sends.add(producer.send("backlog", label, label.repeat(500).getBytes(UTF_8)));
        }
        sends.forEach(CompletableFuture::join);
        Waiting.sleep(Duration.ofMillis(round < 10 ? 100 : 0));
      }
    }
    try (TillerClient client = cluster.connect()) {
      BooleanSupplier hasArchives =
          () ->
              BROKER_IDS.stream().allMatch(id -> readMetric(client, id, "wal.archived.bytes") > 0);
      Waiting.waitUntil(hasArchives, Duration.ofSeconds(10));
      Waiting.sleep(Duration.ofMillis(300));
      return hasArchives.getAsBoolean();
    }
  }

  private void awaitMetric(String name) {
    try (TillerClient client = cluster.connect()) {
      for (int brokerId : BROKER_IDS) {
        Waiting.requireWithin(
            name + " on broker " + brokerId, TIMEOUT, () -> readMetric(client, brokerId, name) > 0);
        assertThat(cluster.getDataDirectory(brokerId).resolve("quarantine")).doesNotExist();
      }
    }
  }

  private double readMetric(TillerClient client, int brokerId, String name) {
    return client
        .getAdminClient()
        .getBrokerMetrics(cluster.getAddress(brokerId))
        .join()
        .values()
        .get("tiller.replication." + name);
  }

  private CommandResult runVouchCommand(int brokerId) {
    StringWriter text = new StringWriter();
    int exitCode =
        Tiller.createCommandLine()
            .setOut(new PrintWriter(text))
            .setErr(new PrintWriter(text))
            .execute(
                "broker",
                "vouch",
                cluster.getAddress(brokerId),
                "--yes",
                "--bootstrap",
                cluster.getBootstrap());
    return new CommandResult(exitCode, text.toString());
  }

  private static CompletableFuture<List<String>> commitMessagesAsync(
      LowLevelClient client, String queue) {
    ReceiveOptions options =
        ReceiveOptions.DEFAULT
            .withMaxMessages(MESSAGES_PER_QUEUE)
            .withMaxMessagesPerKey(MESSAGES_PER_QUEUE);
    return client.receive(queue, options).thenCompose(deliveries -> commitAll(client, deliveries));
  }

  private static CompletableFuture<List<String>> commitAll(
      LowLevelClient client, List<Delivery> deliveries) {
    return CompletableFuture.allOf(
            deliveries.stream()
                .map(delivery -> client.commit(delivery.lease(), StateChange.KEEP, List.of()))
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(
            unused ->
                deliveries.stream().map(delivery -> new String(delivery.body(), UTF_8)).toList());
  }

  private static Path flipBit(Path directory, String fileType, String label) throws IOException {
    return damageLabel(directory, fileType, label, (content, offset) -> content[offset] ^= 1);
  }

  private static Path damageLabel(
      Path directory, String fileType, String label, ObjIntConsumer<byte[]> damage)
      throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path file :
          paths.filter(path -> path.getFileName().toString().contains(fileType)).toList()) {
        byte[] content = Files.readAllBytes(file);
        int offset = Bytes.indexOf(content, label.getBytes(UTF_8));
        if (offset >= 0) {
          damage.accept(content, offset);
          // A running broker must not see the file truncated.
          Files.write(file, content, StandardOpenOption.WRITE);
          return file;
        }
      }
    }
    throw new IOException("no " + fileType + " file in " + directory + " contains " + label);
  }

  private static String createLabel(int queueNumber, int index) {
    return "<%d:%02d>".formatted(queueNumber, index);
  }
}
