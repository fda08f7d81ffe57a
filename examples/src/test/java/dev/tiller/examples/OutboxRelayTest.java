package dev.tiller.examples;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tiller.client.NamedProducer;
import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.junit.EmbeddedBroker;
import dev.tiller.junit.TillerExtension;
import dev.tiller.verifier.cluster.ChildProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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
    postgres.executeSql("UPDATE outbox_counter SET producer_name = '" + PRODUCER + "'");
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

  @ParameterizedTest
  @CsvSource({
    "DELETE FROM outbox_counter, --table=outbox*, --data-only",
    "DELETE FROM outbox_counter, --table=outbox*, --disable-triggers",
    "TRUNCATE outbox, --table=outbox, --disable-triggers",
    "DELETE FROM outbox, --table=outbox, --inserts"
  })
  void rowsOfADataOnlyRestoreBesideARunningRelayAreHeld(
      String deletion, String tables, String option) throws SQLException {
    insertRows(QUEUE, 1, 5);
    postgres.dumpDatabase("--data-only", tables, option);
    startRelay();
    awaitOutboxSize(0);

    postgres.executeSql(deletion);
    postgres.restoreDatabase();

    awaitOutboxSize(0);
    assertStoredRows(QUEUE, 5);
    assertThat(countHeldRows()).isEqualTo(5);
  }

  @Test
  void rowsThatReturnAfterTheCounterAreHeld() throws SQLException {
    insertRows(QUEUE, 1, 5);
    postgres.dumpDatabase("--data-only", "--table=outbox");
    startRelay();
    awaitOutboxSize(0);
    postgres.executeSql(
        "TRUNCATE outbox, outbox_counter; INSERT INTO outbox_counter VALUES (0, '"
            + PRODUCER
            + "')");
    awaitLogLine("restored to before its last 5 sends");

    postgres.restoreDatabase();

    awaitOutboxSize(0);
    assertStoredRows(QUEUE, 5);
    assertThat(countHeldRows()).isEqualTo(5);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoredRowsWhoseSequencesWentToNoticesAreHeld(boolean restoresFiles) throws Exception {
    insertNumberedRows("unknown", 2);
    if (restoresFiles) {
      postgres.backUpFiles("numbered");
    } else {
      postgres.dumpDatabase();
    }
    startRelay();
    awaitOutboxSize(0);
    stopRelays();

    if (restoresFiles) {
      postgres.restoreFiles("numbered");
    } else {
      postgres.restoreDatabase();
    }
    startRelay();

    awaitOutboxSize(0);
    assertThat(countHeldRows()).isEqualTo(2);
    admin.createQueue("unknown", QueueOptions.DEFAULT).join();
    postgres.executeSql(Files.readString(Path.of("sql/release-held.sql")));
    awaitOutboxSize(0);
    assertStoredRows("unknown", 2);
  }

  @Test
  void rowOfARestoredPreparedTransactionIsHeld() throws Exception {
    postgres.executeSql("BEGIN");
    insertRows(QUEUE, 1, 1);
    postgres.executeSql("UPDATE outbox SET server_started_at = now() + '8 s'"); // As in a failover.
    postgres.executeSql("PREPARE TRANSACTION 'payment'");
    postgres.backUpFiles("prepared");
    postgres.executeSql("COMMIT PREPARED 'payment'");
    startRelay();
    awaitOutboxSize(0);
    stopRelays();
    postgres.restoreFiles("prepared");
    postgres.executeSql("SELECT pg_sleep(8)");
    startRelay();
    postgres.awaitNumber("SELECT count(*) FROM outbox_counter WHERE epoch > 0", 1);
    postgres.executeSql("COMMIT PREPARED 'payment'");
    awaitOutboxSize(0);
    assertThat(countHeldRows()).isEqualTo(1);
    assertStoredRows(QUEUE, 1);
  }

  @Test
  void rowsOfARestoreThatLeavesNoTraceAreHeld() throws Exception {
    startRelay();
    postgres.awaitNumber("SELECT sign(epoch) FROM outbox_counter", 1);
    stopRelays();
    insertRows(QUEUE, 1, 5);
    // This is what the lost time after a snapshot of the running machine leaves in Tiller.
    broker.getClient().openProducer(PRODUCER, 0).send(QUEUE, "key", "1".getBytes(UTF_8)).join();

    startRelay();

    awaitOutboxSize(0);
    assertStoredRows(QUEUE, 1);
    assertThat(countHeldRows()).isEqualTo(5);
  }

  @Test
  void copyFromATemplateHasAnotherOrigin() throws SQLException {
    postgres.executeSql("CREATE DATABASE copy TEMPLATE postgres");

    try (Connection copy =
            DriverManager.getConnection(postgres.getJdbcUrl().replace("/postgres?", "/copy?"));
        ResultSet origin =
            copy.createStatement().executeQuery("SELECT hashtext(get_outbox_origin())")) {
      assertThat(origin.next()).isTrue();
      assertThat(origin.getLong(1))
          .isNotEqualTo(postgres.queryNumber("SELECT hashtext(get_outbox_origin())"));
    }
  }

  @Test
  void restoreInTheReplicaRoleIsNoticedAfterTheTriggersWereReenabled() throws Exception {
    postgres.executeSql("ALTER TABLE outbox ENABLE TRIGGER ALL");
    insertRows(QUEUE, 1, 5);
    postgres.executeSql("CREATE TABLE backup AS TABLE outbox");
    startRelay();
    awaitOutboxSize(0);
    postgres.executeSql("DELETE FROM outbox_held");

    postgres.executeSql(
        "BEGIN; SET LOCAL session_replication_role = replica; INSERT INTO outbox TABLE backup; COMMIT");

    awaitOutboxSize(0);
    assertThat(admin.getMessageAdmin().getQueueStats(QUEUE).join().storedTotal())
        .isLessThanOrEqualTo(5);
    assertThat(countHeldRows()).isEqualTo(5);
  }

  @Test
  void copyWithANewProducerNameHoldsTheCopiedRowsAndSendsNewOnes() throws Exception {
    insertRows(QUEUE, 1, 5);
    startRelay();
    awaitOutboxSize(0);
    stopRelays();
    insertRows("copied", 6, 10);
    postgres.executeSql("UPDATE outbox SET sequence = id WHERE id < 8");

    postgres.executeSql("UPDATE outbox_counter SET producer_name = 'copy', epoch = 0");
    startRelay();

    postgres.awaitNumber("SELECT count(*) FROM outbox_held", 5);
    insertRows(QUEUE, 6, 7);
    awaitOutboxSize(0);
    assertStoredRows(QUEUE, 7);
  }

  @Test
  void rowThatIsDeletedWhileItIsNumberedLeavesNoGap() throws SQLException {
    insertRows(QUEUE, 0, 5);
    postgres.executeSql("BEGIN; DELETE FROM outbox WHERE id = 1");
    try {
      startRelay();
      postgres.awaitNumber("SELECT count(*) FROM pg_locks WHERE NOT granted", 1);
    } finally {
      postgres.executeSql("COMMIT");
    }

    awaitOutboxSize(0);
    assertStoredRows(QUEUE, 5);
  }

  @Test
  void twoOutboxesShareACluster() throws IOException, SQLException {
    for (String schema : List.of("billing", "dispatch")) {
      admin.createQueue(schema, QueueOptions.DEFAULT).join();
      postgres.executeSql(
          "DROP SCHEMA IF EXISTS %s CASCADE; CREATE SCHEMA %<s; SET search_path = %<s"
              .formatted(schema));
      try {
        postgres.executeSql(Files.readString(Path.of("sql/outbox.sql")));
        insertNumberedRows(schema, 3);
        startRelay(postgres.getJdbcUrl() + "&currentSchema=" + schema);
        awaitOutboxSize(0);
      } finally {
        postgres.executeSql("RESET search_path");
      }

      assertStoredRows(schema, 3);
    }
  }

  @Test
  void rowsWhoseSequencesACopyOfTheDatabaseUsedAreHeld() throws SQLException {
    insertNumberedRows(QUEUE, 2);
    broker.getClient().openProducer(PRODUCER, 0).send(QUEUE, "other", new byte[0]).join();

    startRelay();

    awaitOutboxSize(0);
    assertThat(postgres.queryNumber("SELECT id FROM outbox_held")).isEqualTo(1);
  }

  @Test
  void rowsThatACopyOfTheDatabaseMayHaveNumberedDifferentlyAreHeld() throws Exception {
    startRelay();
    postgres.awaitNumber("SELECT sign(epoch) FROM outbox_counter", 1);
    stopRelays();
    insertNumberedRows(QUEUE, 2);
    insertRows(QUEUE, 3, 3);
    postgres.executeSql("UPDATE outbox SET key = id");
    broker.getClient().openProducer(PRODUCER, 0).send(QUEUE, "2", "2".getBytes(UTF_8)).join();

    startRelay();

    awaitOutboxSize(0);
    assertThat(admin.getMessageAdmin().getQueueStats(QUEUE).join().storedTotal()).isEqualTo(1);
    assertThat(countHeldRows()).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void rowThatACopySentBeforeTheFirstEpochSinceTheServersStartIsHeld(int laterRowCount)
      throws SQLException {
    insertRows(QUEUE, 1, 1);
    broker.getClient().openProducer(PRODUCER, 0).send(QUEUE, "key", "1".getBytes(UTF_8)).join();
    admin.createQueue("later", QueueOptions.DEFAULT).join();
    postgres.executeSql("SELECT pg_sleep(0.002)"); // The time of a send has whole milliseconds.
    insertRows("later", 1, laterRowCount);
    startRelay();
    awaitOutboxSize(0);
    assertStoredRows(QUEUE, 1);
    assertStoredRows("later", laterRowCount);
  }

  @Test
  void numberingThatOutlastsTheLeaseCausesNoTakeover() throws SQLException {
    insertRows(QUEUE, 1, 5);
    postgres.executeSql("BEGIN; SELECT FROM outbox FOR UPDATE");
    try {
      startRelay();
      postgres.awaitNumber("SELECT count(*) FROM pg_locks WHERE NOT granted", 1);
      startRelay();
      postgres.awaitNumber("SELECT count(*) FROM pg_locks WHERE NOT granted", 2);
    } finally {
      postgres.executeSql("COMMIT");
    }

    awaitOutboxSize(0);
    assertStoredRows(QUEUE, 5);
    assertThat(readEpoch()).isEqualTo(1);
  }

  @Test
  void anotherRoleInsertsIntoAnOutboxInItsOwnersSchema() throws Exception {
    postgres.executeSql("CREATE SCHEMA test; CREATE ROLE writer SUPERUSER");
    try {
      postgres.executeSql(Files.readString(Path.of("sql/outbox.sql")));
      postgres.executeSql(
          "SET ROLE writer; INSERT INTO test.outbox (queue, key, body) VALUES ('orders', 'key', '1'); RESET ROLE");
      startRelay();
      awaitOutboxSize(0);
      assertStoredRows(QUEUE, 1);
    } finally {
      stopRelays();
      postgres.executeSql("DROP SCHEMA test CASCADE; DROP ROLE writer");
    }
  }

  @Test
  void restartOfTheServerHoldsNoRow() throws SQLException {
    insertNumberedRows(QUEUE, 2);
    insertRows(QUEUE, 3, 5);
    NamedProducer crashed = broker.getClient().openProducer(PRODUCER, 0);
    crashed.send(QUEUE, "key", "1".getBytes(UTF_8)).join();
    postgres.executeSql("UPDATE outbox_counter SET epoch = " + crashed.getEpoch());
    postgres.backUpFiles("unused");
    postgres.executeSql("BEGIN; SAVEPOINT nested");
    insertRows(QUEUE, 6, 6);
    postgres.executeSql("COMMIT");
    postgres.executeSql("VACUUM FULL");

    startRelay();

    awaitOutboxSize(0);
    assertStoredRows(QUEUE, 6);
    assertThat(countHeldRows()).isZero();
  }

  @Test
  void unusedEpochsOfANewNameHoldNoRow() throws SQLException {
    insertRows(QUEUE, 1, 5);
    postgres.backUpFiles("unused");
    broker.getClient().openProducer(PRODUCER, 0);

    startRelay();

    awaitOutboxSize(0);
    assertStoredRows(QUEUE, 5);
  }

  @Test
  void sequencesAreDurableWhateverTheServersDefault() throws SQLException {
    postgres.executeSql(
        "CREATE TRIGGER record AFTER UPDATE ON outbox FOR EACH ROW EXECUTE FUNCTION faults.record_durability()");
    insertRows(QUEUE, 1, 1);
    startRelay();

    awaitOutboxSize(0);
    postgres.assertDurableWrites();
  }

  @Test
  void relayDoesNotSendInAnEpochThatItCouldNotRecord() throws SQLException {
    insertNumberedRows(QUEUE, 1);
    postgres.executeSql(
        """
        CREATE FUNCTION skip_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
        CREATE TRIGGER skip BEFORE UPDATE ON outbox_counter
          FOR EACH ROW WHEN (NEW.epoch <> OLD.epoch) EXECUTE FUNCTION skip_row();
        """);
    startRelay();

    await().atMost(PostgresServer.TIMEOUT).ignoreExceptions().until(() -> readEpoch() > 1);
    assertStoredRows(QUEUE, 0);
  }

  @Test
  void largeRowsAreSentInSmallBatchesAndOneBeyondTheHeapIsHeld() throws SQLException {
    postgres.executeSql(
        """
        INSERT INTO outbox (queue, key, body) VALUES ('orders', 'huge', repeat('x', 150000000)::bytea);
        INSERT INTO outbox (queue, key, body)
          SELECT 'orders', 'large', repeat('x', 1000000)::bytea FROM generate_series(1, 10);
        CREATE TABLE batch_sizes (row_count bigint);
        CREATE FUNCTION record_batch() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          INSERT INTO batch_sizes VALUES (NEW.last_sequence - OLD.last_sequence);
          RETURN NULL;
        END $$;
        CREATE TRIGGER record AFTER UPDATE ON outbox_counter
          FOR EACH ROW EXECUTE FUNCTION record_batch();
        """);

    try (ChildProcess relay = postgres.startExample(OutboxRelay.class, broker)) {
      awaitOutboxSize(0);
    }

    assertThat(countHeldRows()).isEqualTo(1);
    assertThat(admin.getMessageAdmin().getQueueStats(QUEUE).join().storedTotal()).isEqualTo(10);
    assertThat(postgres.queryNumber("SELECT max(row_count) FROM batch_sizes")).isEqualTo(1);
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

  private void startRelay() {
    startRelay(postgres.getJdbcUrl());
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A relay ends only when it is interrupted.
  private void startRelay(String jdbcUrl) {
    relays.submit(
        () -> {
          OutboxRelay.main(new String[] {broker.getBootstrap(), jdbcUrl});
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

  /** Inserts the first rows as a relay leaves them that is killed before it sends. */
  private static void insertNumberedRows(String queue, int rowCount) throws SQLException {
    insertRows(queue, 1, rowCount);
    postgres.executeSql("UPDATE outbox SET sequence = id");
    postgres.executeSql("UPDATE outbox_counter SET last_sequence = " + rowCount);
  }

  private static long countHeldRows() throws SQLException {
    return postgres.queryNumber("SELECT count(*) FROM outbox_held");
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
