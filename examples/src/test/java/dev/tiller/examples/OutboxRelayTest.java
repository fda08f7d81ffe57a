package dev.tiller.examples;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tiller.client.NamedProducer;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.client.admin.QuotaLimits;
import dev.tiller.localcluster.ChildProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** Follows "Operating the outbox relay" in README.md. */
class OutboxRelayTest extends OutboxFixture {
  @Test
  void relayKilledAfterSendingStoresEachRowOnce() throws SQLException {
    insertRows(QUEUE, 1, 50);
    postgres.executeSql("BEGIN");
    insertRows(QUEUE, 900, 910);
    postgres.executeSql("ROLLBACK");
    insertRows(QUEUE, 51, 250);
    postgres.executeSql(
        "CREATE TRIGGER stop AFTER DELETE ON outbox FOR EACH ROW EXECUTE FUNCTION faults.wait_for_lock()");

    postgres.interruptAtTrigger(OutboxRelay.class, broker, OutboxFixture::killWithRollback).close();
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
  void rowThatAQuotaRefusesIsHeldWhileOthersArrive() throws SQLException {
    admin.createQueue("limited", QueueOptions.DEFAULT).join();
    admin.getQuotaAdmin().setQuota("limited", new QuotaLimits(1L, null, null)).join();
    startRelay();
    // The relay's shard learns of the full quota only from a report.
    await()
        .atMost(Duration.ofMinutes(1))
        .until(
            () -> {
              insertRows("limited", 1, 1);
              return postgres.queryNumber("SELECT count(*) FROM outbox_held") > 0;
            });

    insertRows(QUEUE, 1, 5);

    postgres.awaitNumber("SELECT count(*) FROM outbox WHERE queue <> 'limited'", 0);
    assertStoredRows(QUEUE, 5);
  }

  @Test
  void noticeThatAQuotaRefusesWaitsWhileOtherRowsArrive() throws SQLException {
    admin.createQueue("outbox.refused", QueueOptions.DEFAULT).join();
    admin.getQuotaAdmin().setQuota("outbox.", new QuotaLimits(1L, null, null)).join();
    startRelay();
    // The relay's shard learns of the full quota only from a report.
    String postponedQuery =
        "SELECT count(*) FROM outbox WHERE queue = 'outbox.refused' AND sequence IS NULL";
    await()
        .pollInterval(Duration.ofMillis(500))
        .atMost(Duration.ofMinutes(1))
        .until(
            () -> {
              insertRows("absent-" + countHeldRows(), 1, 1);
              return postgres.queryNumber(postponedQuery) > 0;
            });

    insertRows(QUEUE, 1, 5);

    postgres.awaitNumber("SELECT count(*) FROM outbox WHERE queue = '" + QUEUE + "'", 0);
    assertStoredRows(QUEUE, 5);
  }

  @Test
  void rowsOfAQueueAtItsMaxDepthWaitWhileOthersArrive() throws SQLException {
    admin.createQueue("full", QueueOptions.DEFAULT.withMaxDepth(1)).join();
    broker.getClient().openProducer().send("full", "other-key", new byte[0]).join();
    insertRows(QUEUE, 1, 1);
    startRelay();
    awaitOutboxSize(0);
    postgres.executeSql("BEGIN");
    insertRows(QUEUE, 2, 2);
    insertRows("full", 1, 2);
    insertRows(QUEUE, 3, 4);
    insertRows("full", 3, 3);
    postgres.executeSql("COMMIT");

    // This batch lasts for the relay's send timeout.
    await()
        .atMost(Duration.ofMinutes(3))
        .until(() -> postgres.queryNumber("SELECT count(*) FROM outbox") == 3);
    awaitLogLine("Sending rows singly");
    insertRows(QUEUE, 5, 5);
    awaitOutboxSize(3);
    assertStoredRows(QUEUE, 5);

    // Room for one row ends the postponement, and the others then wait in the producer.
    admin.updateQueue("full", QueueOptions.DEFAULT.withMaxDepth(2)).join();
    awaitLogLine("is full but accepts rows");
    admin.updateQueue("full", QueueOptions.DEFAULT.withMaxDepth(0)).join();
    awaitOutboxSize(0);
    assertStoredRows("full", 3);
    assertThat(countHeldRows()).isZero();
  }

  @Test
  void newRelayPostponesAFullQueueWithoutWaitingForABatch() throws SQLException {
    admin.createQueue("full", QueueOptions.DEFAULT.withMaxDepth(1)).join();
    broker.getClient().openProducer().send("full", "other-key", new byte[0]).join();
    insertNumberedRows(QUEUE, 1);
    insertRows("full", 1, 1);
    insertRows(QUEUE, 2, 2);

    startRelay();

    awaitOutboxSize(1);
    assertStoredRows(QUEUE, 2);
    assertNoLogLine("Sending rows singly");
  }

  @Test
  void otherQueuesOvertakeAFullQueueThatDrainsSlowly() throws SQLException {
    admin.createQueue("full", QueueOptions.DEFAULT.withMaxDepth(1)).join();
    insertRows(QUEUE, 1, 1);
    startRelay();
    awaitOutboxSize(0);
    postgres.executeSql("BEGIN");
    for (int row = 2; row <= 500; row++) {
      insertRows("full", 6 * row - 11, 6 * row - 6);
      insertRows(QUEUE, row, row);
    }
    postgres.executeSql("COMMIT");

    // The full queue gets room only for a batch that has waited from one poll to the next.
    AtomicLong previousSequence = new AtomicLong();
    await()
        .pollInterval(Duration.ofMillis(500))
        .atMost(Duration.ofMinutes(3))
        .until(
            () -> {
              long sequence = postgres.queryNumber("SELECT last_sequence FROM outbox_counter");
              if (previousSequence.getAndSet(sequence) == sequence) {
                admin.getMessageAdmin().purgeQueue("full", count -> {}).join();
              }
              return postgres.queryNumber("SELECT count(*) FROM outbox WHERE queue <> 'full'") == 0;
            });

    assertThat(postgres.queryNumber("SELECT count(*) FROM outbox")).isPositive();
    assertStoredRows(QUEUE, 500);
    admin.updateQueue("full", QueueOptions.DEFAULT.withMaxDepth(0)).join();
    awaitOutboxSize(0);
    assertThat(admin.getMessageAdmin().getQueueStats("full").join().storedTotal())
        .isEqualTo(6 * 499);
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

  @Test
  void relayWorksUnderAPublicationOfAllTables() throws SQLException {
    postgres.executeSql("CREATE PUBLICATION everything FOR ALL TABLES");
    try {
      insertRows("unknown", 1, 1);
      insertRows(QUEUE, 1, 5);
      startRelay();

      awaitOutboxSize(0);
      assertStoredRows(QUEUE, 5);
      postgres.executeSql("DELETE FROM outbox_held");
    } finally {
      postgres.executeSql("DROP PUBLICATION everything");
    }
  }
}
