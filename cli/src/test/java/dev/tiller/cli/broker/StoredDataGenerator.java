package dev.tiller.cli.broker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tiller.broker.BrokerIdentity;
import dev.tiller.broker.BrokerSettings;
import dev.tiller.broker.config.SettingOverrides;
import dev.tiller.broker.security.ClusterCredential;
import dev.tiller.broker.server.BrokerServer;
import dev.tiller.client.Delivery;
import dev.tiller.client.LowLevelClient;
import dev.tiller.client.Message;
import dev.tiller.client.ReceiveOptions;
import dev.tiller.client.StateChange;
import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.ClusterOptions;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.client.admin.TokenGrant;
import dev.tiller.transport.netty.TlsContexts;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiConsumer;

/**
 * Writes the data directory that {@link StoredDataTest} checks: that of a single broker with one
 * data set in its checkpoint store, and an equal one that is only in its WAL.
 */
final class StoredDataGenerator {
  /** The prefixes of the names in the two data sets. */
  static final String CHECKPOINT_PREFIX = "checkpoint.";

  static final String WAL_PREFIX = "wal.";

  static final String KEY = "container";

  /** Large enough for a blob file. */
  static final String LARGE_BODY = "x".repeat(2000);

  static final long SPLIT_KEY = 1000;

  /** Stored in the data as the broker's identity. */
  private static final String ADDRESS = "127.74.0.1:27390";

  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  /** Outlasts the generation, so that the message is stored as delayed. */
  private static final Duration DELAY = Duration.ofSeconds(10);

  private StoredDataGenerator() {}

  static void generateData(Path directory) {
    runBroker(
        directory,
        Duration.ofMillis(200),
        (client, checkpoints) -> {
          AdminClient admin = client.getAdminClient();
          admin.initCluster(List.of(ADDRESS), ClusterOptions.DEFAULT).join();
          writeDataSet(client, CHECKPOINT_PREFIX);
          int shardCount = admin.getClusterStatus(false).join().shardCount();
          admin.splitShard(1, SPLIT_KEY).join();
          await()
              .atMost(TIMEOUT)
              .until(() -> admin.getClusterStatus(false).join().shardCount() > shardCount);
          awaitCheckpoint(admin, checkpoints);
        });
    runBroker(
        directory,
        Duration.ofHours(1),
        (client, checkpoints) -> {
          writeDataSet(client, WAL_PREFIX);
          assertThat(checkpoints.count()).isZero();
        });
  }

  /**
   * Runs a broker during {@code action}, which also gets the counter of its checkpoints. Stopping
   * it writes no checkpoint.
   */
  static void runBroker(
      Path directory, Duration checkpointInterval, BiConsumer<TillerClient, Counter> action) {
    BrokerSettings settings =
        SettingOverrides.applyOverrides(
            BrokerSettings.class,
            BrokerSettings.DEFAULT,
            Map.of(
                "replication.checkpoints.interval-ms",
                Long.toString(checkpointInterval.toMillis())));
    BrokerIdentity identity =
        new BrokerIdentity(ADDRESS, ADDRESS, "", List.of(), ClusterCredential.NONE);
    MeterRegistry meters = new SimpleMeterRegistry();
    List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();
    BrokerServer broker =
        new BrokerServer(
            new BrokerServer.Configuration(directory, identity, settings, TlsContexts.DISABLED),
            meters,
            fatalErrors::add);
    try (broker;
        TillerClient client = TillerClient.builder(ADDRESS).requestTimeout(TIMEOUT).build()) {
      action.accept(client, meters.get("tiller.replication.checkpoints").counter());
    }
    assertThat(fatalErrors).isEmpty();
  }

  static List<Delivery> receiveMessages(LowLevelClient operations, String queue, int maxCount) {
    return operations
        .receive(queue, new ReceiveOptions(maxCount, TIMEOUT, Duration.ZERO, maxCount))
        .join();
  }

  private static void writeDataSet(TillerClient client, String prefix) {
    writeMetadata(client.getAdminClient(), prefix);
    LowLevelClient operations = client.getLowLevelClient();
    long epoch = operations.openProducer(prefix + "producer").join().epoch();
    List<Message> messages =
        List.of(
            createMessage(prefix + "ready", "committed"),
            createMessage(prefix + "ready", LARGE_BODY).withHeader("trace", "7"),
            createMessage(prefix + "ready", "last"),
            createMessage(prefix + "leased", "leased"),
            createMessage(prefix + "delayed", "delayed").withDelay(DELAY),
            createMessage(prefix + "parked", "parked"),
            createMessage(prefix + "failing", "dead letter"));
    operations.send(prefix + "producer", epoch, 1, messages).join();

    // The unkeyed output carries the open lease's handle to the test.
    String openLease = leaseMessage(operations, prefix + "leased");
    operations
        .commit(
            leaseMessage(operations, prefix + "ready"),
            StateChange.set("booked".getBytes(UTF_8)),
            List.of(Message.of(prefix + "outputs", null, openLease.getBytes(UTF_8))))
        .join();
    operations.nack(leaseMessage(operations, prefix + "parked"), null, "invalid").join();
    operations.nack(leaseMessage(operations, prefix + "failing"), null, "invalid").join();
  }

  private static void writeMetadata(AdminClient admin, String prefix) {
    for (String name : List.of("outputs", "delayed", "dead", "deleted")) {
      admin.createQueue(prefix + name, QueueOptions.DEFAULT).join();
    }
    QueueOptions oneAttempt = QueueOptions.DEFAULT.withMaxAttempts(1);
    admin.createQueue(prefix + "ready", QueueOptions.DEFAULT.withMaxAttempts(7)).join();
    admin
        .createQueue(
            prefix + "leased", QueueOptions.DEFAULT.withLeaseDuration(Duration.ofMinutes(10)))
        .join();
    admin.createQueue(prefix + "parked", oneAttempt).join();
    admin.createQueue(prefix + "failing", oneAttempt.withDeadLetterQueue(prefix + "dead")).join();
    admin.deleteQueue(prefix + "deleted").join();
    admin.createToken(prefix + "token", List.of(new TokenGrant(prefix, true, false, false))).join();
  }

  /**
   * The first checkpoint may have started too early, and the second starts only if the WAL grows.
   */
  private static void awaitCheckpoint(AdminClient admin, Counter checkpoints) {
    double expectedCount = checkpoints.count() + 2;
    await()
        .atMost(TIMEOUT)
        .until(
            () -> {
              admin.setBalancingEnabled(false).join();
              return checkpoints.count() >= expectedCount;
            });
  }

  private static String leaseMessage(LowLevelClient operations, String queue) {
    return receiveMessages(operations, queue, 1).get(0).lease();
  }

  private static Message createMessage(String queue, String body) {
    return Message.of(queue, KEY, body.getBytes(UTF_8));
  }
}
