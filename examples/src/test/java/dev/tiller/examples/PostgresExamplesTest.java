package dev.tiller.examples;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tiller.client.Delivery;
import dev.tiller.client.LowLevelClient;
import dev.tiller.client.Producer;
import dev.tiller.client.ReceiveOptions;
import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.MessageAdmin;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.junit.EmbeddedBroker;
import dev.tiller.junit.TillerExtension;
import dev.tiller.verifier.cluster.ChildProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/**
 * Kills each example between its write to one system and its write to the other. A trigger stops it
 * there by waiting for a lock that the test holds.
 */
@ExtendWith(TillerExtension.class)
class PostgresExamplesTest {
  private static final String QUEUE = "payments";
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @AutoClose private static PostgresServer postgres;
  @TempDir private Path directory;
  private EmbeddedBroker broker;
  private MessageAdmin messages;

  @BeforeAll
  static void startPostgres() throws IOException, SQLException {
    postgres = new PostgresServer();
    postgres.executeSql(Files.readString(Path.of("sql/outbox.sql")));
    postgres.executeSql(Files.readString(Path.of("sql/ledger.sql")));
    postgres.executeSql(
        """
        CREATE FUNCTION wait_for_lock() RETURNS trigger LANGUAGE plpgsql
          AS 'BEGIN PERFORM pg_advisory_xact_lock_shared(1); RETURN NULL; END';
        CREATE TRIGGER before_delete BEFORE DELETE ON outbox EXECUTE FUNCTION wait_for_lock();
        CREATE CONSTRAINT TRIGGER during_commit AFTER INSERT ON applied_messages
          INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION wait_for_lock();
        """);
  }

  @BeforeEach
  void createQueue(EmbeddedBroker embeddedBroker) {
    broker = embeddedBroker;
    AdminClient admin = broker.getClient().getAdminClient();
    admin.createQueue(QUEUE, QueueOptions.DEFAULT.withLeaseDuration(Duration.ofSeconds(1))).join();
    messages = admin.getMessageAdmin();
  }

  @Test
  void relayKilledAfterSendingStoresEachRowOnce() throws SQLException {
    String insert =
        "INSERT INTO outbox (queue, key, body) SELECT 'payments', 'key', n::text::bytea FROM generate_series(%d, %d) n;";
    postgres.executeSql(insert.formatted(1, 50));
    postgres.executeSql("BEGIN;" + insert.formatted(900, 910) + "ROLLBACK;");
    postgres.executeSql(insert.formatted(51, 250));

    killAtTrigger(OutboxRelay.class);
    assertThat(messages.getQueueStats(QUEUE).join().storedTotal()).isEqualTo(100);
    assertThat(postgres.queryNumber("SELECT count(*) FROM outbox")).isEqualTo(250);

    try (ChildProcess relay = startExample(OutboxRelay.class)) {
      await().atMost(TIMEOUT).until(() -> postgres.queryNumber("SELECT count(*) FROM outbox") == 0);
    }
    assertThat(messages.peekMessages(QUEUE, "key", 1000).join())
        .map(message -> Integer.valueOf(new String(message.body(), UTF_8)))
        .isEqualTo(IntStream.rangeClosed(1, 250).boxed().toList());
  }

  @Test
  void writerKilledAfterWritingAppliesEachPaymentOnce() throws SQLException {
    String balanceQuery = "SELECT sum(balance) FROM accounts WHERE account = 'killed'";
    IntStream.rangeClosed(1, 10).forEach(amount -> sendPayment("killed", amount));

    killAtTrigger(LedgerWriter.class);
    await().atMost(TIMEOUT).until(() -> postgres.queryNumber(balanceQuery) == 1);
    assertThat(messages.getQueueStats(QUEUE).join().committedTotal()).isZero();

    try (ChildProcess writer = startExample(LedgerWriter.class)) {
      await()
          .atMost(TIMEOUT)
          .until(() -> messages.getQueueStats(QUEUE).join().committedTotal() == 10);
    }
    assertThat(postgres.queryNumber(balanceQuery)).isEqualTo(55);
  }

  @Test
  void writerWithExpiredLeaseIsFenced() throws SQLException {
    sendPayment("fenced", 7);
    LowLevelClient operations = broker.getClient().getLowLevelClient();
    ReceiveOptions options = ReceiveOptions.DEFAULT.withWaitTime(TIMEOUT);
    Delivery expired = operations.receive(QUEUE, options).join().get(0);
    LedgerWriter.applyPayment(
        postgres.getJdbcUrl(), operations.receive(QUEUE, options).join().get(0));

    assertThatThrownBy(() -> LedgerWriter.applyPayment(postgres.getJdbcUrl(), expired))
        .hasMessageContaining("is stale");
    assertThat(postgres.queryNumber("SELECT balance FROM accounts WHERE account = 'fenced'"))
        .isEqualTo(7);
  }

  private void sendPayment(String account, int amount) {
    try (Producer producer = broker.getClient().openProducer()) {
      producer.send(QUEUE, account, Integer.toString(amount).getBytes(UTF_8)).join();
    }
  }

  private void killAtTrigger(Class<?> example) throws SQLException {
    postgres.executeSql("SELECT pg_advisory_lock(1)");
    try (ChildProcess process = startExample(example)) {
      await()
          .atMost(TIMEOUT)
          .until(
              () ->
                  postgres.queryNumber(
                          "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND NOT granted")
                      > 0);
    } finally {
      postgres.executeSql("SELECT pg_advisory_unlock(1)");
    }
  }

  private ChildProcess startExample(Class<?> example) {
    List<String> command =
        ChildProcess.buildJavaCommand(
            List.of("-Xmx128m", "-XX:TieredStopAtLevel=1"),
            example.getName(),
            List.of(broker.getBootstrap(), postgres.getJdbcUrl()));
    return ChildProcess.start(command, Map.of(), directory.resolve("example.log"));
  }
}
