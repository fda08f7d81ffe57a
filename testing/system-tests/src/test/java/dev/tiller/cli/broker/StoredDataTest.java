package dev.tiller.cli.broker;

import static dev.tiller.cli.broker.StoredDataArchive.extractArchive;
import static dev.tiller.cli.broker.StoredDataArchive.runBroker;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;
import static org.awaitility.Awaitility.await;

import dev.tiller.client.CommitReceipt;
import dev.tiller.client.Delivery;
import dev.tiller.client.LowLevelClient;
import dev.tiller.client.Message;
import dev.tiller.client.Producer;
import dev.tiller.client.ProducerSession;
import dev.tiller.client.ReceiveOptions;
import dev.tiller.client.SendReceipt;
import dev.tiller.client.StateChange;
import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.KeyInfo;
import dev.tiller.client.admin.MessageAdmin;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.client.admin.TokenGrant;
import dev.tiller.client.admin.TokenInfo;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Every release must open the archived data directories, which earlier releases wrote. They are
 * never regenerated; journal/stored-formats.md describes their contents.
 */
class StoredDataTest {
  private static final String KEY = "container";
  private static final long SPLIT_KEY = 1000;

  @TempDir private Path directory;

  @Test
  void dataOfFormatVersion1OpensWhole() throws IOException {
    extractArchive("data-format-1.zip", directory);

    runBroker(
        directory,
        client -> {
          for (String prefix : List.of("checkpoint.", "wal.")) {
            verifyDescriptions(client.getAdminClient(), prefix, prefix);
            verifyMessages(client.getLowLevelClient(), prefix);
          }
          assertThat(client.getAdminClient().getClusterStatus(true).join().shards())
              .anyMatch(shard -> shard.startKey() == SPLIT_KEY);
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"checkpoint", "wal"})
  void inFlightWorkOfFormatVersion1TakesEffectOnce(String dataSet) throws IOException {
    extractArchive("data-format-1-in-flight.zip", directory);
    Path dataDirectory = directory.resolve(dataSet);
    Properties manifest = readManifest(dataDirectory);

    runBroker(
        dataDirectory,
        client -> {
          LowLevelClient operations = client.getLowLevelClient();
          verifyCommits(operations, manifest);
          verifyAnonymousSession(operations, manifest);
          consumeExactly(operations, "delayed", "immediate", "earlier", "later");
          consumeExactly(operations, "purged", "after the purge");
          // Format 1 does not record the source of a dead letter.
          verifyRedrive(client, "failing");
          consumeExactly(operations, "source", "local2");
          for (String queue : List.of("failing", "recreated", "_dead-letter")) {
            consumeExactly(operations, queue);
          }
          verifyFencingTokens(client, manifest);
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"checkpoint", "wal"})
  void clusterOfFormatVersion2OpensWhole(String dataSet) throws IOException {
    extractArchive("data-format-2-replicated.zip", directory);
    Path clusterDirectory = directory.resolve(dataSet);
    Properties manifest = readManifest(clusterDirectory);
    StoredDataArchive.runBrokers(
        "127.74.0.2",
        listBrokerDirectories(clusterDirectory),
        client -> verifyCluster(client, manifest));
  }

  @ParameterizedTest
  @ValueSource(strings = {"checkpoint", "wal"})
  void clusterOfFormatVersion3OpensWhole(String dataSet) throws IOException {
    extractArchive("data-format-3.zip", directory);
    Path clusterDirectory = directory.resolve(dataSet);
    Properties manifest = readManifest(clusterDirectory);
    StoredDataArchive.runBrokers(
        "127.74.0.3",
        listBrokerDirectories(clusterDirectory),
        client -> {
          AdminClient admin = client.getAdminClient();
          assertThat(admin.getClusterStatus(false).join().featureLevel()).isEqualTo(3);
          verifyCluster(client, manifest);
          await()
              .atMost(StoredDataArchive.TIMEOUT)
              .ignoreExceptions()
              .untilAsserted(() -> admin.upgradeCluster().join());
          StoredBacklog.verifyBacklog(client, manifest, /* areLeasesValid= */ true);
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"checkpoint", "wal"})
  void clusterOfFormatVersion4OpensWhole(String dataSet) throws IOException {
    extractArchive("data-format-4.zip", directory);
    Path clusterDirectory = directory.resolve(dataSet);
    Properties manifest = readManifest(clusterDirectory);
    StoredDataArchive.runBrokers(
        "127.74.0.4",
        listBrokerDirectories(clusterDirectory),
        client -> {
          verifyCluster(client, manifest);
          StoredBacklog.verifyBacklog(client, manifest, /* areLeasesValid= */ true);
          StoredFeatures.verifyFeatures(client, manifest);
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"checkpoint", "wal"})
  void clusterOfFormatVersion5OpensWhole(String dataSet) throws IOException {
    extractArchive("data-format-5.zip", directory);
    Path clusterDirectory = directory.resolve(dataSet);
    Properties manifest = readManifest(clusterDirectory);
    StoredDataArchive.runBrokers(
        "127.74.0.5",
        listBrokerDirectories(clusterDirectory),
        client -> {
          verifyCluster(client, manifest);
          StoredBacklog.verifyBacklog(client, manifest, /* areLeasesValid= */ true);
          StoredFeatures.verifyFeatures(client, manifest);
          StoredFormat5Rows.verifyRows(client, manifest, /* areLeasesValid= */ true);
        });
  }

  private static List<Path> listBrokerDirectories(Path clusterDirectory) {
    return IntStream.rangeClosed(1, 5)
        .mapToObj(id -> clusterDirectory.resolve("broker-" + id))
        .toList();
  }

  private static void verifyCluster(TillerClient client, Properties manifest) {
    LowLevelClient operations = client.getLowLevelClient();
    verifyDescriptions(client.getAdminClient(), "", "ready");
    verifyOutboxCommits(operations, manifest);
    verifyAnonymousSession(operations, manifest);
    assertThat(operations.readState("ready", KEY).join().orElseThrow())
        .asString(UTF_8)
        .isEqualTo("booked");
    consumeExactly(operations, "ready", "x".repeat(2000), "last");
    consumeExactly(operations, "delayed", "immediate", "earlier", "later");
    verifyRedrive(client, null);
    verifySplitQueue(client);
    long nextSequence = Long.parseLong(manifest.getProperty("producer.next-sequence"));
    assertThat(operations.openProducer("producer", 1).join())
        .extracting(ProducerSession::epoch, ProducerSession::nextSequence)
        .containsExactly(2L, nextSequence);
  }

  /** The cluster of format 2 has one replica on three brokers. */
  @ParameterizedTest
  @CsvSource({"2, checkpoint", "2, wal", "3, wal", "4, checkpoint", "5, wal"})
  void clusterIsRecoveredWholeWithThreeReplicas(int formatVersion, String dataSet)
      throws IOException {
    extractArchive("data-format-" + formatVersion + ".zip", directory);
    Path clusterDirectory = directory.resolve(dataSet);
    Properties manifest = readManifest(clusterDirectory);

    StoredDataArchive.runRecoveredCluster(
        clusterDirectory, client -> verifyRestoredCluster(client, manifest, formatVersion));
  }

  /** The release of each format has backed up the archived cluster of that format. */
  @ParameterizedTest
  @ValueSource(ints = {4, 5})
  void backupIsRestoredWhole(int formatVersion) throws IOException {
    extractArchive("backup-format-" + formatVersion + ".zip", directory);
    Properties manifest = readManifest(directory);

    StoredDataArchive.runRestoredCluster(
        directory.resolve("backups"),
        client -> verifyRestoredCluster(client, manifest, formatVersion));
  }

  private static void verifyRestoredCluster(
      TillerClient client, Properties manifest, int formatVersion) {
    LowLevelClient operations = client.getLowLevelClient();
    verifyDescriptions(client.getAdminClient(), "", "ready");
    assertThat(List.of(KEY, "prepared"))
        .map(key -> new String(operations.readState("source", key).join().orElseThrow(), UTF_8))
        .containsExactly("state 2", "prepared");
    consumeExactly(operations, "first", "first 1", "first 2");
    assertThat(consumeMessages(operations, "second", 3))
        .containsSubsequence("second 1", "second 2")
        .contains("y".repeat(2000));
    assertThat(consumeMessages(operations, "source", 1)).hasSize(1);
    consumeExactly(operations, "anonymous", "anonymous 1");
    consumeExactly(operations, "ready", "x".repeat(2000), "last");
    consumeExactly(operations, "delayed", "immediate", "earlier", "later");
    verifyRedrive(client, null);
    verifySplitQueue(client);
    assertThat(operations.openProducer("producer").join().nextSequence())
        .isEqualTo(Long.parseLong(manifest.getProperty("producer.next-sequence")));
    if (formatVersion >= 3) {
      StoredBacklog.verifyBacklog(client, manifest, /* areLeasesValid= */ false);
    }
    if (formatVersion >= 4) {
      StoredFeatures.verifyFeatures(client, manifest);
    }
    if (formatVersion >= 5) {
      StoredFormat5Rows.verifyRows(client, manifest, /* areLeasesValid= */ false);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"checkpoint", "wal"})
  void inFlightWorkOfFormatVersion1IsRecoveredOnce(String dataSet) throws IOException {
    extractArchive("data-format-1-in-flight.zip", directory);
    Path dataDirectory = directory.resolve(dataSet);
    Properties manifest = readManifest(dataDirectory);

    StoredDataArchive.runRecoveredCluster(
        dataDirectory,
        client -> {
          LowLevelClient operations = client.getLowLevelClient();
          verifyFormat1Outputs(operations);
          consumeExactly(operations, "delayed", "immediate", "earlier", "later");
          consumeExactly(operations, "purged", "after the purge");
          verifyRedrive(client, "failing");
          assertThat(consumeMessages(operations, "source", 3)).contains("local2");
          verifyFencingTokens(client, manifest);
        });
  }

  private static Properties readManifest(Path dataDirectory) throws IOException {
    Properties manifest = new Properties();
    try (Reader reader = Files.newBufferedReader(dataDirectory.resolve("manifest.properties"))) {
      manifest.load(reader);
    }
    return manifest;
  }

  /** Commit 1 of the run is complete. Commit 2 and the commit of another key are in the outbox. */
  private static void verifyOutboxCommits(LowLevelClient operations, Properties manifest) {
    assertThat(List.of("source.lease.1", "source.lease.2", "prepared.lease", "source.lease.3"))
        .map(name -> commitLease(operations, manifest.getProperty(name)).duplicate())
        .containsExactly(true, true, true, false);
    assertThat(List.of(KEY, "prepared"))
        .map(key -> new String(operations.readState("source", key).join().orElseThrow(), UTF_8))
        .containsExactly("state 2", "prepared");
    consumeExactly(operations, "first", "first 1", "first 2");
    assertThat(consumeMessages(operations, "second", 3))
        .containsSubsequence("second 1", "second 2")
        .contains("y".repeat(2000));
    consumeExactly(operations, "source");
  }

  private static void verifySplitQueue(TillerClient client) {
    assertThat(client.getAdminClient().getQueue("split").join().shardCount()).isEqualTo(2);
    assertThat(consumeMessages(client.getLowLevelClient(), "split", 16))
        .containsExactlyInAnyOrderElementsOf(
            IntStream.range(0, 16).mapToObj(number -> "message " + number).toList());
  }

  private static void verifyRedrive(TillerClient client, @Nullable String targetQueue) {
    MessageAdmin admin = client.getAdminClient().getMessageAdmin();
    String messageId = admin.peekMessages("dead", null, 1).join().get(0).messageId();
    consumeExactly(client.getLowLevelClient(), "failing");

    assertThat(admin.redriveMessages("dead", targetQueue, 10, count -> {}).join()).isEqualTo(1);

    assertThat(admin.peekMessages("failing", null, 1).join().get(0).messageId())
        .isEqualTo(messageId);
    consumeExactly(client.getLowLevelClient(), "failing", "dead letter");
    consumeExactly(client.getLowLevelClient(), "dead");
  }

  /** Commit 1 of the run is complete. Commit 2 and the commit of another key are in the outbox. */
  private static void verifyCommits(LowLevelClient operations, Properties manifest) {
    verifyFormat1Outputs(operations);
    assertThat(
            List.of(
                "local.lease",
                "source.lease.1",
                "source.lease.2",
                "source.lease.3",
                "source.lease.4"))
        .map(name -> commitLease(operations, manifest.getProperty(name)).duplicate())
        .containsExactly(true, true, true, false, false);
  }

  private static void verifyFormat1Outputs(LowLevelClient operations) {
    for (String queue : List.of("first", "second")) {
      String stored = queue + 1;
      String pending = queue + 2;
      consumeExactly(
          operations, queue, stored.repeat(400), stored, "inline", pending.repeat(400), pending);
    }
    assertThat(operations.readState("source", KEY).join().orElseThrow())
        .asString(UTF_8)
        .isEqualTo("state 2");
  }

  private static void verifyFencingTokens(TillerClient client, Properties manifest) {
    client.getAdminClient().createQueue("deleted", QueueOptions.DEFAULT).join();
    for (String queue : List.of("deleted", "recreated", "source")) {
      try (Producer producer = client.openProducer()) {
        producer.send(queue, KEY, new byte[0]).join();
      }
      assertThat(receiveMessages(client.getLowLevelClient(), queue, 1).get(0).fencingToken())
          .as(queue)
          .isGreaterThan(Long.parseLong(manifest.getProperty(queue + ".fencing-token")));
    }
  }

  private static void verifyAnonymousSession(LowLevelClient operations, Properties manifest) {
    List<Message> messages =
        Stream.of("anonymous 1", "anonymous 2")
            .map(body -> Message.of("anonymous", KEY, body.getBytes(UTF_8)))
            .toList();
    assertThat(operations.send(manifest.getProperty("anonymous.id"), 1, 1, messages).join())
        .map(SendReceipt::duplicate)
        .containsExactly(true, false);
    consumeExactly(operations, "anonymous", "anonymous 1", "anonymous 2");
  }

  private static void verifyDescriptions(AdminClient admin, String prefix, String grantPrefix) {
    assertThat(admin.getQueue(prefix + "ready").join().maxAttempts()).isEqualTo(7);
    assertThatThrownBy(admin.getQueue(prefix + "deleted")::join)
        .hasMessageContaining("does not exist");
    assertThat(admin.listTokens().join())
        .extracting(TokenInfo::name, TokenInfo::grants)
        .contains(
            tuple(prefix + "token", List.of(new TokenGrant(grantPrefix, true, false, false))));
    assertThat(admin.getMessageAdmin().describeKey(prefix + "parked", KEY).join())
        .extracting(KeyInfo::status, KeyInfo::failedAttempts, KeyInfo::lastError)
        .containsExactly(KeyInfo.Status.PARKED, 1, "invalid");
  }

  private static void verifyMessages(LowLevelClient operations, String prefix) {
    List<Delivery> deliveries = receiveMessages(operations, prefix + "ready", 10);
    assertThat(deliveries)
        .map(StoredDataTest::decodeBody)
        .containsExactly("x".repeat(2000), "last");
    assertThat(deliveries.get(0).headers()).containsEntry("trace", "7");
    assertThat(deliveries.get(0).state()).asString(UTF_8).isEqualTo("booked");
    assertThat(operations.readState(prefix + "ready", KEY).join()).isPresent();
    assertThat(receiveMessages(operations, prefix + "dead", 10))
        .map(StoredDataTest::decodeBody)
        .containsExactly("dead letter");
    assertThat(receiveMessages(operations, prefix + "delayed", 10))
        .map(StoredDataTest::decodeBody)
        .containsExactly("delayed");
    String openLease = decodeBody(receiveMessages(operations, prefix + "outputs", 1).get(0));
    assertThat(operations.commit(openLease, StateChange.KEEP, List.of()).join().duplicate())
        .isFalse();
    assertThat(operations.openProducer(prefix + "producer").join())
        .extracting(ProducerSession::epoch, ProducerSession::nextSequence)
        .containsExactly(2L, 8L);
  }

  private static String decodeBody(Delivery delivery) {
    return new String(delivery.body(), UTF_8);
  }

  /** Commits the messages of {@code queue}, which must be {@code expectedBodies} and no others. */
  private static void consumeExactly(
      LowLevelClient operations, String queue, String... expectedBodies) {
    assertThat(consumeMessages(operations, queue, expectedBodies.length))
        .as(queue)
        .containsExactly(expectedBodies);
  }

  /** Commits the messages of {@code queue}, which must be {@code expectedCount}. */
  private static List<String> consumeMessages(
      LowLevelClient operations, String queue, int expectedCount) {
    List<String> bodies = new ArrayList<>();
    while (bodies.size() < expectedCount) {
      Delivery delivery = receiveMessages(operations, queue, 1).get(0);
      bodies.add(decodeBody(delivery));
      commitLease(operations, delivery.lease());
    }
    assertThat(operations.receive(queue, ReceiveOptions.DEFAULT).join()).as(queue).isEmpty();
    return bodies;
  }

  private static CommitReceipt commitLease(LowLevelClient operations, String lease) {
    return operations.commit(lease, StateChange.KEEP, List.of()).join();
  }

  private static List<Delivery> receiveMessages(
      LowLevelClient operations, String queue, int maxCount) {
    return operations
        .receive(
            queue, new ReceiveOptions(maxCount, StoredDataArchive.TIMEOUT, Duration.ZERO, maxCount))
        .join();
  }
}
