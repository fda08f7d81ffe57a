package dev.tiller.examples;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tiller.client.admin.QueueOptions;
import dev.tiller.junit.EmbeddedBroker;
import dev.tiller.junit.TillerExtension;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** A row whose timestamp is an hour ahead of the broker's clock has been sent by a copy. */
@ExtendWith(TillerExtension.class)
class OutboxClockTest {
  private static final String QUEUE = "orders";

  @AutoClose private PostgresServer postgres;
  private EmbeddedBroker broker;

  @BeforeEach
  void sendRowFromACopy(EmbeddedBroker embeddedBroker) throws IOException, SQLException {
    broker = embeddedBroker;
    broker.getClient().getAdminClient().createQueue(QUEUE, QueueOptions.DEFAULT).join();
    postgres = new PostgresServer();
    postgres.executeSql(Files.readString(Path.of("sql/outbox.sql")));
    postgres.executeSql("UPDATE outbox_counter SET producer_name = 'relay'");
    insertRow("copied", "1 h");
    broker.getClient().openProducer("relay", 0).send(QUEUE, "copied", new byte[0]).join();
  }

  @Test
  void rowThatACopySentIsHeldIfTheDatabaseClockIsAhead() throws SQLException {
    shiftClock("now", "1 h");
    shiftClock("clock_timestamp", "71 min");
    insertRow("later", "70 min");

    // With this search path, the relay's session calls the functions above.
    drainOutbox(postgres.getJdbcUrl() + "&currentSchema=public,pg_catalog");

    assertThat(countMessages("copied")).isEqualTo(1);
    assertThat(countMessages("later")).isEqualTo(1);
  }

  @Test
  void rowThatACopySentIsHeldAfterTheDatabaseClockWasSetBack() throws SQLException {
    drainOutbox(postgres.getJdbcUrl());

    assertThat(countMessages("copied")).isEqualTo(1);
  }

  @Test
  void rowThatACopySentIsHeldAfterTheClockHasPassedItsTimestampAgain() throws SQLException {
    postgres.executeSql(
        "UPDATE outbox SET inserted_at = (SELECT clock_timestamp() FROM pg_sleep(0.1))");

    drainOutbox(postgres.getJdbcUrl());

    assertThat(countMessages("copied")).isEqualTo(1);
  }

  private void shiftClock(String function, String clockOffset) throws SQLException {
    postgres.executeSql(
        "CREATE FUNCTION public.%s() RETURNS timestamptz LANGUAGE sql AS $$ SELECT pg_catalog.%s() + interval '%s' $$"
            .formatted(function, function, clockOffset));
  }

  private void insertRow(String key, String clockOffset) throws SQLException {
    postgres.executeSql(
        "INSERT INTO outbox (queue, key, body) VALUES ('%s', '%s', '')".formatted(QUEUE, key));
    postgres.executeSql(
        "UPDATE outbox SET inserted_at = inserted_at + interval '%s' WHERE key = '%s'"
            .formatted(clockOffset, key));
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A relay ends only when it is interrupted.
  private void drainOutbox(String jdbcUrl) throws SQLException {
    ExecutorService executor = Executors.newSingleThreadExecutor();
    try {
      executor.submit(
          () -> {
            OutboxRelay.main(new String[] {broker.getBootstrap(), jdbcUrl});
            return null;
          });
      postgres.resumeStoppedRelay();
      assertThat(postgres.queryNumber("DELETE FROM outbox_held WHERE key = 'copied' RETURNING 1"))
          .isOne();
      postgres.executeFile("sql/release-held.sql");
      postgres.awaitNumber("SELECT count(*) FROM outbox", 0);
    } finally {
      executor.shutdownNow();
      await().atMost(PostgresServer.TIMEOUT).until(executor::isTerminated);
    }
  }

  private int countMessages(String key) {
    return broker
        .getClient()
        .getAdminClient()
        .getMessageAdmin()
        .peekMessages(QUEUE, key, 10)
        .join()
        .size();
  }
}
