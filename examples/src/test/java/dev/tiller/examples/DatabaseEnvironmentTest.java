package dev.tiller.examples;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tiller.client.NamedProducer;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.client.admin.QueueStats;
import dev.tiller.junit.EmbeddedBroker;
import dev.tiller.junit.TillerExtension;
import dev.tiller.localcluster.ChildProcess;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the examples against servers that are copied, silent or unusually configured. */
@ExtendWith(TillerExtension.class)
class DatabaseEnvironmentTest {
  private static final String QUEUE = "payments";
  private static final String INSERT_ROW =
      "INSERT INTO outbox (queue, key, body) VALUES ('payments', gen_random_uuid(), '1')";

  @AutoClose private static PostgresServer postgres;
  private EmbeddedBroker broker;

  @BeforeAll
  static void startPostgres() throws IOException, SQLException {
    postgres = new PostgresServer();
  }

  @BeforeEach
  void createTablesAndQueue(EmbeddedBroker embeddedBroker) throws IOException, SQLException {
    broker = embeddedBroker;
    broker.getClient().getAdminClient().createQueue(QUEUE, QueueOptions.DEFAULT).join();
    postgres.executeSql("DROP SCHEMA public CASCADE; CREATE SCHEMA public");
    postgres.executeSql(Files.readString(Path.of("sql/outbox.sql")));
    postgres.executeSql(Files.readString(Path.of("sql/ledger.sql")));
  }

  @Test
  void copyThatIsRenamedBeforeAnyEpochHoldsOnlyTheCopiedRows() throws SQLException {
    postgres.executeSql(INSERT_ROW);
    postgres.executeSql("BEGIN; " + INSERT_ROW + "; PREPARE TRANSACTION 'payment'");
    postgres.backUpFiles("unused");
    postgres.executeSql("UPDATE outbox_counter SET producer_name = 'copy', epoch = 0");
    postgres.executeSql("COMMIT PREPARED 'payment'");
    postgres.resumeStoppedRelay();
    postgres.executeSql(INSERT_ROW);

    try (ChildProcess relay = postgres.startExample(OutboxRelay.class, broker)) {
      assertFinalCounts(1, 2);
    }
  }

  @Test
  void preparedRowIsHeldAfterAFailoverToAServerWithASlowClock() throws SQLException {
    postgres.executeSql("BEGIN; " + INSERT_ROW + "; PREPARE TRANSACTION 'payment'");
    postgres.backUpFiles("prepared");
    postgres.executeSql("COMMIT PREPARED 'payment'");
    try (ChildProcess relay = postgres.startExample(OutboxRelay.class, broker)) {
      assertFinalCounts(1, 0);
    }
    postgres.restoreFiles("prepared");
    postgres.executeSql(
        "CREATE FUNCTION public.now() RETURNS timestamptz LANGUAGE sql AS $$ SELECT pg_catalog.now() - interval '1 day' $$");

    String jdbcUrl = postgres.getJdbcUrl() + "&currentSchema=public,pg_catalog";
    try (ChildProcess relay = postgres.startExample(OutboxRelay.class, broker, jdbcUrl)) {
      postgres.awaitNumber("SELECT sign(epoch) FROM outbox_counter", 1);
      postgres.executeSql("COMMIT PREPARED 'payment'");
      postgres.resumeStoppedRelay();

      assertFinalCounts(1, 1);
    }
  }

  @Test
  void examplesUseReadCommittedWhateverTheDefault() throws SQLException {
    postgres.executeSql(
        """
        ALTER TABLE outbox_counter ADD CHECK (current_setting('transaction_isolation') = 'read committed');
        ALTER TABLE accounts ADD CHECK (current_setting('transaction_isolation') = 'read committed');
        """);
    postgres.executeSql(INSERT_ROW);

    String jdbcUrl =
        postgres.getJdbcUrl() + "&options=-c%20default_transaction_isolation=serializable";
    try (ChildProcess relay = postgres.startExample(OutboxRelay.class, broker, jdbcUrl);
        ChildProcess writer = postgres.startExample(LedgerWriter.class, broker, jdbcUrl)) {
      await().atMost(PostgresServer.TIMEOUT).until(() -> getStats().committedTotal() == 1);
    }
  }

  @Test
  void examplesReconnectIfTheServerIsSilent() throws IOException {
    broker.getClient().openProducer().send(QUEUE, "account", "1".getBytes(UTF_8)).join();

    try (ServerSocket relayServer = openSilentServer();
        ServerSocket writerServer = openSilentServer();
        ChildProcess relay = startExample(OutboxRelay.class, relayServer);
        ChildProcess writer = startExample(LedgerWriter.class, writerServer);
        Socket firstRelayConnection = relayServer.accept();
        Socket firstWriterConnection = writerServer.accept();
        Socket secondRelayConnection = relayServer.accept();
        Socket secondWriterConnection = writerServer.accept()) {
      assertThat(relay.isAlive()).isTrue();
      assertThat(writer.isAlive()).isTrue();
    }
  }

  @Test
  void lockTimeoutsAfterASendHoldNoRow() throws SQLException {
    postgres.executeSql(
        """
        CREATE TRIGGER block_delete AFTER DELETE ON outbox
          FOR EACH ROW EXECUTE FUNCTION faults.wait_for_lock();
        CREATE TRIGGER block_epoch AFTER UPDATE OF epoch ON outbox_counter
          FOR EACH ROW WHEN (OLD.last_sequence > 0) EXECUTE FUNCTION faults.wait_for_lock();
        """);
    postgres.executeSql(INSERT_ROW);

    try (ChildProcess relay =
        postgres.interruptAtTrigger(
            OutboxRelay.class, broker, child -> awaitLockAttempts(child, 3))) {
      assertFinalCounts(1, 0);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"outbox", "outbox_held"})
  void relayOpensNoEpochWhileTheOutboxIsLocked(String table) throws SQLException {
    postgres.executeSql(INSERT_ROW);
    postgres.executeSql("BEGIN; LOCK " + table + " IN SHARE MODE");

    try (ChildProcess relay = postgres.startExample(OutboxRelay.class, broker)) {
      try {
        awaitLockAttempts(1);
        assertThat(postgres.queryNumber("SELECT count(relay_id) FROM outbox_counter")).isZero();
      } finally {
        postgres.executeSql("COMMIT");
      }
      assertFinalCounts(1, 0);
    }
  }

  /** The trigger stands for a wait of over 3 s, after which a new lease has already expired. */
  @Test
  void relaysThatWaitedForTheCounterOpenOneEpoch() throws SQLException {
    postgres.executeSql(
        """
        CREATE FUNCTION expire_lease() RETURNS trigger LANGUAGE plpgsql
          AS $$ BEGIN NEW.lease_expires_at := '-infinity'; RETURN NEW; END $$;
        CREATE TRIGGER expire_lease BEFORE UPDATE OF relay_id ON outbox_counter
          FOR EACH ROW EXECUTE FUNCTION expire_lease();
        TRUNCATE outbox_counter;
        INSERT INTO outbox_counter VALUES (0, 'relay');
        """);
    postgres.executeSql(INSERT_ROW);
    postgres.executeSql("BEGIN; SELECT FROM outbox_counter FOR UPDATE");

    try (ChildProcess firstRelay = postgres.startExample(OutboxRelay.class, broker);
        ChildProcess secondRelay = postgres.startExample(OutboxRelay.class, broker);
        ChildProcess thirdRelay = postgres.startExample(OutboxRelay.class, broker)) {
      try {
        postgres.awaitNumber("SELECT count(*) FROM pg_locks WHERE NOT granted", 3);
      } finally {
        postgres.executeSql("COMMIT");
      }

      assertFinalCounts(1, 0);
      assertThat(
              broker
                  .getClient()
                  .getAdminClient()
                  .getProducerAdmin()
                  .describeProducer("relay")
                  .join()
                  .epoch())
          .isEqualTo(1);
    }
  }

  /** The trigger delays the record of epoch 2, so that the standby is first to get the row lock. */
  @Test
  void lockOnTheCounterDuringTheFirstOpenAfterARestartHoldsNoRow() throws SQLException {
    restartServerWithPendingRow();
    postgres.executeSql(
        "CREATE TRIGGER block_epoch BEFORE UPDATE OF epoch ON outbox_counter EXECUTE FUNCTION faults.wait_for_lock()");
    String waiterQuery = "SELECT count(*) FROM pg_locks WHERE NOT granted";
    postgres.executeSql("BEGIN; SELECT pg_advisory_lock(1)");

    try (ChildProcess activeRelay = postgres.startExample(OutboxRelay.class, broker)) {
      postgres.awaitNumber(waiterQuery, 1);
      postgres.executeSql("SELECT FROM outbox_counter FOR UPDATE");
      try (ChildProcess standbyRelay = postgres.startExample(OutboxRelay.class, broker)) {
        postgres.awaitNumber(waiterQuery, 2);
        postgres.executeSql("SELECT pg_advisory_unlock(1)");
        postgres.awaitNumber(waiterQuery + " AND locktype <> 'advisory'", 2);
        postgres.executeSql("COMMIT");

        assertFinalCounts(2, 0);
      }
    } finally {
      postgres.executeSql("ROLLBACK; SELECT pg_advisory_unlock_all()");
    }
  }

  /** The trigger stands for a takeover from a relay that is paused before it records epoch 2. */
  @Test
  void takeoverDuringTheFirstOpenAfterARestartHoldsNoRow() throws SQLException {
    restartServerWithPendingRow();
    postgres.executeSql(
        """
        CREATE FUNCTION skip_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
        CREATE TRIGGER skip_epoch BEFORE UPDATE OF epoch ON outbox_counter
          FOR EACH ROW WHEN (NEW.epoch = OLD.epoch + 1) EXECUTE FUNCTION skip_row();
        """);

    try (ChildProcess relay = postgres.startExample(OutboxRelay.class, broker)) {
      assertFinalCounts(2, 0);
    }
  }

  /** The counter shows that sequence 1 went to another row, which was deleted before its send. */
  @Test
  void rowThatACopySentWithTheSequenceOfADeletedRowIsHeld() throws SQLException {
    postgres.executeSql("TRUNCATE outbox_counter; INSERT INTO outbox_counter VALUES (1, 'relay')");
    postgres.executeSql(INSERT_ROW);
    broker.getClient().openProducer("relay", 0).send(QUEUE, "key", "1".getBytes(UTF_8)).join();
    postgres.backUpFiles("deleted");

    try (ChildProcess relay = postgres.startExample(OutboxRelay.class, broker)) {
      postgres.resumeStoppedRelay();
      assertFinalCounts(1, 1);
    }
  }

  /** Sequence 2 went to a deleted row, and the server has not restarted since epoch 1. */
  @Test
  void rowThatACopySentWithTheSequenceOfADeletedRowIsHeldWithoutARestart() throws SQLException {
    postgres.executeSql("TRUNCATE outbox_counter; INSERT INTO outbox_counter VALUES (0, 'relay')");
    postgres.executeSql(INSERT_ROW);
    try (ChildProcess relay = postgres.startExample(OutboxRelay.class, broker)) {
      assertFinalCounts(1, 0);
    }
    postgres.executeSql("UPDATE outbox_counter SET last_sequence = 2");
    postgres.executeSql(INSERT_ROW);
    broker.getClient().openProducer("relay", 0).send(QUEUE, "key", "1".getBytes(UTF_8)).join();

    try (ChildProcess relay = postgres.startExample(OutboxRelay.class, broker)) {
      postgres.resumeStoppedRelay();
      assertFinalCounts(2, 1);
    }
  }

  @Test
  void preparedRowThatACopySentIsHeldWithoutARestart() throws SQLException {
    postgres.executeSql("TRUNCATE outbox_counter; INSERT INTO outbox_counter VALUES (0, 'relay')");
    postgres.executeSql("BEGIN; " + INSERT_ROW + "; PREPARE TRANSACTION 'payment'");
    broker.getClient().openProducer("relay", 0).send(QUEUE, "key", "1".getBytes(UTF_8)).join();

    try (ChildProcess relay = postgres.startExample(OutboxRelay.class, broker)) {
      postgres.awaitNumber("SELECT sign(epoch) FROM outbox_counter", 1);
      assertThatThrownBy(postgres::resumeStoppedRelay).hasMessageContaining("lock timeout");
      postgres.executeSql("ROLLBACK");
      postgres.executeSql("COMMIT PREPARED 'payment'");
      postgres.resumeStoppedRelay();

      assertFinalCounts(1, 1);
    }
  }

  /** The unused epochs stand for opens that time out while a sent row's shard is unavailable. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unusedEpochsAfterASendHoldRowsOnlyIfACopySent(boolean isSentByCopy) throws SQLException {
    NamedProducer producer = broker.getClient().openProducer("relay", 0);
    postgres.executeSql(
        "TRUNCATE outbox_counter; INSERT INTO outbox_counter VALUES (2, 'relay', 1)");
    postgres.executeSql((INSERT_ROW + ";").repeat(3));
    postgres.executeSql("UPDATE outbox SET sequence = id WHERE id <= 2");
    if (isSentByCopy) {
      producer = broker.getClient().openProducer("relay", 0);
    }
    producer.send(QUEUE, "key", "1".getBytes(UTF_8)).join();
    for (int index = 0; index < 10; index++) {
      broker.getClient().openProducer("relay", 0).close();
    }

    try (ChildProcess relay = postgres.startExample(OutboxRelay.class, broker)) {
      if (isSentByCopy) {
        postgres.resumeStoppedRelay();
      }
      assertFinalCounts(isSentByCopy ? 1 : 3, isSentByCopy ? 3 : 0);
    }
  }

  @Test
  void lockTimeoutCostsAPaymentNoAttempt() throws SQLException {
    broker
        .getClient()
        .getAdminClient()
        .updateQueue(QUEUE, QueueOptions.DEFAULT.withMaxAttempts(1))
        .join();
    postgres.executeSql(
        "CREATE TRIGGER block_insert AFTER INSERT ON accounts EXECUTE FUNCTION faults.wait_for_lock()");
    broker.getClient().openProducer().send(QUEUE, "account", "1".getBytes(UTF_8)).join();

    try (ChildProcess writer =
        postgres.interruptAtTrigger(
            LedgerWriter.class, broker, child -> awaitLockAttempts(child, 2))) {
      postgres.awaitNumber("SELECT sum(balance) FROM accounts", 1);
    }
  }

  /** Sends one row in epoch 1, and inserts another before the restart. */
  private void restartServerWithPendingRow() throws SQLException {
    postgres.executeSql(INSERT_ROW);
    try (ChildProcess relay = postgres.startExample(OutboxRelay.class, broker)) {
      postgres.awaitNumber("SELECT count(*) FROM outbox", 0);
    }
    postgres.executeSql(INSERT_ROW);
    postgres.backUpFiles("restart");
  }

  /** Closes {@code child} after a timeout, since the caller does not own it yet. */
  private static void awaitLockAttempts(ChildProcess child, int attemptCount) {
    try {
      awaitLockAttempts(attemptCount);
    } catch (RuntimeException failure) {
      child.close();
      throw failure;
    }
  }

  private static void awaitLockAttempts(int attemptCount) {
    String startTimeQuery =
        "SELECT coalesce(max(extract(epoch FROM waitstart)), 0)::bigint FROM pg_locks";
    long startTimeSeconds = 0;
    for (int index = 0; index < attemptCount; index++) {
      long previousSeconds = startTimeSeconds;
      startTimeSeconds =
          await()
              .atMost(PostgresServer.TIMEOUT)
              .until(
                  () -> postgres.queryNumber(startTimeQuery), seconds -> seconds > previousSeconds);
    }
  }

  private static ServerSocket openSilentServer() throws IOException {
    ServerSocket server = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    server.setSoTimeout((int) PostgresServer.TIMEOUT.toMillis());
    return server;
  }

  private ChildProcess startExample(Class<?> example, ServerSocket server) {
    return postgres.startExample(
        example,
        broker,
        "jdbc:postgresql://127.0.0.1:"
            + server.getLocalPort()
            + "/postgres?sslmode=disable&gssEncMode=disable");
  }

  private QueueStats getStats() {
    return broker.getClient().getAdminClient().getMessageAdmin().getQueueStats(QUEUE).join();
  }

  private void assertFinalCounts(int storedCount, int heldCount) throws SQLException {
    postgres.awaitNumber("SELECT count(*) FROM outbox", 0);
    assertThat(getStats().storedTotal()).isEqualTo(storedCount);
    assertThat(postgres.queryNumber("SELECT count(*) FROM outbox_held")).isEqualTo(heldCount);
  }
}
