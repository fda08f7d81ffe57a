package dev.tiller.examples;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.junit.EmbeddedBroker;
import dev.tiller.junit.TillerExtension;
import dev.tiller.verifier.cluster.ChildProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.logging.Logger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Follows "Operating the outbox relay" in README.md, against a real PostgreSQL server. */
@ExtendWith(TillerExtension.class)
class OutboxRelayTest {
  private static final Logger RELAY_LOGGER = Logger.getLogger(OutboxRelay.class.getName());
  private static final String PRODUCER = "postgres-outbox";
  private static final String QUEUE = "orders";

  @AutoClose private static PostgresServer postgres;
  private final List<String> logLines = new CopyOnWriteArrayList<>();
  private ExecutorService relays = Executors.newCachedThreadPool();
  private EmbeddedBroker broker;
  private AdminClient admin;

  @BeforeAll
  static void startPostgres() throws IOException, SQLException {
    postgres = new PostgresServer();
  }

  @BeforeEach
  void createTablesAndQueue(EmbeddedBroker embeddedBroker) throws IOException, SQLException {
    broker = embeddedBroker;
    admin = broker.getClient().getAdminClient();
    admin.createQueue(QUEUE, QueueOptions.DEFAULT).join();
    postgres.executeSql("DROP SCHEMA public CASCADE; CREATE SCHEMA public");
    postgres.executeSql(Files.readString(Path.of("sql/outbox.sql")));
    RELAY_LOGGER.setFilter(entry -> !logLines.add(entry.getMessage()));
  }

  @AfterEach
  void stopRelays() throws InterruptedException {
    relays.shutdownNow();
    assertThat(relays.awaitTermination(1, TimeUnit.MINUTES)).isTrue();
    relays = Executors.newCachedThreadPool();
  }

  @Test
  void relayKilledAfterSendingStoresEachRowOnce() throws SQLException {
    insertRows(QUEUE, 1, 50);
    postgres.executeSql("BEGIN");
    insertRows(QUEUE, 900, 910);
    postgres.executeSql("ROLLBACK");
    insertRows(QUEUE, 51, 250);
    postgres.executeSql(
        "CREATE TRIGGER stop AFTER DELETE ON outbox FOR EACH ROW EXECUTE FUNCTION faults.wait_for_lock()");

    postgres
        .interruptAtTrigger(OutboxRelay.class, broker, OutboxRelayTest::killWithRollback)
        .close();
    assertStoredRows(QUEUE, 100);
    assertThat(postgres.queryNumber("SELECT count(*) FROM outbox")).isEqualTo(250);
    postgres.executeSql("UPDATE outbox_counter SET lease_expires_at = now()");
    startRelay();

    awaitOutboxSize(0);
    assertStoredRows(QUEUE, 250);
  }

  @Test
  void standbyReplacesAPausedRelayAndThenNeitherFencesTheOther() throws SQLException {
    insertRows(QUEUE, 1, 10);
    postgres.executeSql(
        "CREATE TRIGGER stop AFTER UPDATE ON outbox FOR EACH ROW EXECUTE FUNCTION faults.wait_for_lock()");

    try (ChildProcess paused =
        postgres.interruptAtTrigger(OutboxRelay.class, broker, ChildProcess::pause)) {
      startRelay();
      awaitOutboxSize(0);
      long epoch = readEpoch();
      paused.resume();
      for (int row = 11; row <= 20; row++) {
        insertRows(QUEUE, row, row);
        awaitOutboxSize(0);
      }

      assertThat(paused.isAlive()).isTrue();
      assertThat(readEpoch()).isEqualTo(epoch);
    }
    assertStoredRows(QUEUE, 20);
  }

  @Test
  void rowsInsertedAfterARestoreUnderARunningRelayAllArrive() throws SQLException {
    startRelay();
    insertRows(QUEUE, 1, 10);
    awaitOutboxSize(0);
    postgres.dumpDatabase();
    insertRows(QUEUE, 11, 50);
    awaitOutboxSize(0);

    postgres.restoreDatabase();
    insertRows(QUEUE, 51, 150);

    awaitOutboxSize(0);
    assertStoredRows(QUEUE, 150);
    awaitLogLine("restored to before its last 40 sends");
  }

  @Test
  void unsentRowsOfARestoredDumpWaitForTheOperator() throws Exception {
    insertRows(QUEUE, 1, 5);
    postgres.dumpDatabase();
    startRelay();
    awaitOutboxSize(0);
    stopRelays();

    postgres.restoreDatabase();
    insertRows(QUEUE, 6, 20);
    startRelay();
    postgres.awaitNumber("SELECT count(*) FROM outbox_held", 5);
    assertStoredRows(QUEUE, 5);
    postgres.executeSql("DELETE FROM outbox_held");

    awaitOutboxSize(0);
    assertStoredRows(QUEUE, 20);
  }

  @Test
  void refusedRowsAreHeldInOrderWhileOthersArrive() throws IOException, SQLException {
    insertRows(QUEUE, 1, 5);
    insertRows("unknown", 1, 150);
    postgres.executeSql(
        "INSERT INTO outbox (queue, body) VALUES ('no spaces', ''), ('orders', repeat('x', 1048577)::bytea)");
    insertRows(QUEUE, 6, 10);
    startRelay();

    postgres.awaitNumber("SELECT count(*) FROM outbox WHERE queue <> 'unknown'", 0);
    assertStoredRows(QUEUE, 10);
    awaitLogLine("QUEUE_NOT_FOUND");
    assertThat(admin.getMessageAdmin().getQueueStats("outbox.refused").join().storedTotal())
        .isEqualTo(postgres.queryNumber("SELECT count(*) FROM outbox_held"));

    admin.createQueue("unknown", QueueOptions.DEFAULT).join();
    postgres.executeSql("DELETE FROM outbox_held WHERE key IS NULL");
    postgres.executeSql(Files.readString(Path.of("sql/release-held.sql")));
    awaitOutboxSize(0);
    assertStoredRows("unknown", 150);
  }

  @Test
  void deletedProducerNameStopsTheRelayUntilItIsReset() throws SQLException {
    startRelay();
    insertRows(QUEUE, 1, 10);
    awaitOutboxSize(0);
    admin.getProducerAdmin().deleteProducer(PRODUCER, readEpoch()).join();
    insertRows(QUEUE, 11, 20);
    awaitLogLine("reset the producer");

    long nextSequence = postgres.queryNumber("SELECT min(sequence) FROM outbox");
    long epoch =
        broker.getClient().getLowLevelClient().resetProducer(PRODUCER, nextSequence).join().epoch();
    postgres.executeSql("UPDATE outbox_counter SET epoch = " + epoch);

    awaitOutboxSize(0);
    assertStoredRows(QUEUE, 20);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A relay ends only when it is interrupted.
  private void startRelay() {
    relays.submit(
        () -> {
          OutboxRelay.main(new String[] {broker.getBootstrap(), postgres.getJdbcUrl()});
          return null;
        });
  }

  private static void killWithRollback(ChildProcess relay) {
    relay.kill();
    postgres.awaitNumber(
        "SELECT count(pg_terminate_backend(pid)) FROM pg_locks WHERE NOT granted", 0);
  }

  private static void insertRows(String queue, int first, int last) throws SQLException {
    postgres.executeSql(
        "INSERT INTO outbox (queue, key, body) SELECT '%s', 'key', n::text::bytea FROM generate_series(%d, %d) n"
            .formatted(queue, first, last));
  }

  private static void awaitOutboxSize(int rowCount) {
    postgres.awaitNumber("SELECT count(*) FROM outbox", rowCount);
  }

  private void awaitLogLine(String text) {
    await()
        .atMost(PostgresServer.TIMEOUT)
        .untilAsserted(() -> assertThat(logLines).anyMatch(line -> line.contains(text)));
  }

  private long readEpoch() {
    return admin.getProducerAdmin().describeProducer(PRODUCER).join().epoch();
  }

  private void assertStoredRows(String queue, int rowCount) {
    assertThat(admin.getMessageAdmin().peekMessages(queue, "key", 1000).join())
        .map(message -> Integer.valueOf(new String(message.body(), UTF_8)))
        .isEqualTo(IntStream.rangeClosed(1, rowCount).boxed().toList());
  }
}
