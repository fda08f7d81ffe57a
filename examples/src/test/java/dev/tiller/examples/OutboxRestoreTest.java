package dev.tiller.examples;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.admin.QueueOptions;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Follows "Restores and copies" in README.md. */
class OutboxRestoreTest extends OutboxFixture {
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

    awaitLogLine("stopped because Tiller has sequence 50, but the database only 10");
    assertStoredRows(QUEUE, 50);
    postgres.resumeStoppedRelay();
    postgres.executeFile("sql/release-held.sql");
    awaitOutboxSize(0);
    assertStoredRows(QUEUE, 150);
  }

  /** The reset leaves the name as a restore of Tiller does: a higher sequence, and no old epoch. */
  @Test
  void relayStopsIfItsEpochHasExpiredAndTillerIsAhead() throws Exception {
    startRelay();
    insertRows(QUEUE, 1, 2);
    awaitOutboxSize(0);
    stopRelays();
    admin.getProducerAdmin().deleteProducer(PRODUCER, readEpoch()).join();
    broker.getClient().getLowLevelClient().resetProducer(PRODUCER, 8).join();
    insertRows(QUEUE, 3, 7);

    startRelay();

    awaitLogLine("stopped because Tiller has sequence 7, but the database only 2");
    postgres.resumeStoppedRelay();
    assertThat(countHeldRows()).isEqualTo(5);
    assertStoredRows(QUEUE, 2);
  }

  @Test
  void unsentRowsOfARestoredDumpWaitForTheOperator() throws Exception {
    insertRows(QUEUE, 1, 5);
    postgres.dumpDatabase();
    startRelay();
    awaitOutboxSize(0);
    stopRelays();

    postgres.restoreDatabase();
    startRelay();
    postgres.resumeStoppedRelay();
    insertRows(QUEUE, 6, 20);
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
    postgres.resumeStoppedRelay();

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
    postgres.resumeStoppedRelay();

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
    postgres.executeSql("PREPARE TRANSACTION 'payment'");
    postgres.backUpFiles("prepared");
    postgres.executeSql("COMMIT PREPARED 'payment'");
    startRelay();
    awaitOutboxSize(0);
    stopRelays();
    postgres.restoreFiles("prepared");
    startRelay();
    postgres.awaitNumber("SELECT count(*) FROM outbox_counter WHERE epoch > 0", 1);
    postgres.executeSql("COMMIT PREPARED 'payment'");
    postgres.resumeStoppedRelay();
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
    postgres.resumeStoppedRelay();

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
    postgres.resumeStoppedRelay();

    postgres.awaitNumber("SELECT count(*) FROM outbox_held", 5);
    insertRows(QUEUE, 6, 7);
    awaitOutboxSize(0);
    assertStoredRows(QUEUE, 7);
  }

  @Test
  void rowsWhoseSequencesACopyOfTheDatabaseUsedAreHeld() throws SQLException {
    insertNumberedRows(QUEUE, 2);
    broker.getClient().openProducer(PRODUCER, 0).send(QUEUE, "other", new byte[0]).join();

    startRelay();
    postgres.resumeStoppedRelay();

    awaitOutboxSize(0);
    assertThat(countHeldRows()).isEqualTo(2);
    assertStoredRows(QUEUE, 0);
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
    postgres.resumeStoppedRelay();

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
    insertRows("later", 1, laterRowCount);
    startRelay();
    postgres.resumeStoppedRelay();
    postgres.executeSql("DELETE FROM outbox_held WHERE queue = 'orders'");
    postgres.executeFile("sql/release-held.sql");
    awaitOutboxSize(0);
    assertStoredRows(QUEUE, 1);
    assertStoredRows("later", laterRowCount);
  }

  @Test
  void resumeOfARunningRelayHoldsNoRow() throws SQLException {
    insertRows(QUEUE, 1, 5);

    postgres.executeFile("sql/resume-relay.sql");

    assertThat(countHeldRows()).isZero();
  }

  @Test
  void upgradedTablesKeepTheirRowsAndStopAtANewName() throws SQLException {
    postgres.executeSql("DROP SCHEMA public CASCADE; CREATE SCHEMA public");
    postgres.executeFile("src/test/resources/outbox-format-3.sql");
    insertNumberedRows(QUEUE, 2);
    insertRows(QUEUE, 3, 5);

    postgres.executeFile("sql/upgrade-outbox.sql");
    startRelay();

    awaitOutboxSize(0);
    assertStoredRows(QUEUE, 5);
    postgres.executeSql("BEGIN; SELECT FROM outbox_counter FOR UPDATE");
    insertRows(QUEUE, 6, 6);
    postgres.executeSql("UPDATE outbox_counter SET producer_name = 'copy'; COMMIT");
    awaitLogLine("stopped because the producer name changed");
    assertStoredRows(QUEUE, 5);
  }
}
