package dev.tiller.examples;

import dev.tiller.client.Message;
import dev.tiller.client.NamedProducer;
import dev.tiller.client.SendReceipt;
import dev.tiller.client.TillerClient;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Sends each row of a PostgreSQL outbox table exactly once. The tables are in {@code
 * sql/outbox.sql}.
 *
 * <p>Row IDs cannot serve as sequences: a rollback leaves a gap, and a lower ID can commit later.
 * The relay therefore numbers committed rows itself, and commits the numbers before it sends. After
 * a crash it sends the same rows with the same numbers, and Tiller drops the duplicates.
 *
 * <p>Usage: {@code OutboxRelay BOOTSTRAP JDBC_URL}. Starting a second relay fences the first.
 */
public final class OutboxRelay {
  private static final long POLL_INTERVAL_MS = 100;
  private static final String NUMBER_ROWS =
      """
      WITH batch AS (
        SELECT id, row_number() OVER (ORDER BY id) AS position
        FROM outbox WHERE sequence IS NULL ORDER BY id LIMIT 100
      ), numbered AS (
        UPDATE outbox SET sequence = last_sequence + position
        FROM batch, outbox_counter WHERE outbox.id = batch.id
      )
      UPDATE outbox_counter SET last_sequence = last_sequence + (SELECT count(*) FROM batch)
      """;

  private OutboxRelay() {}

  public static void main(String[] arguments) throws SQLException, InterruptedException {
    try (TillerClient client = TillerClient.connect(arguments[0]);
        NamedProducer producer = client.openProducer("postgres-outbox");
        Connection database = DriverManager.getConnection(arguments[1])) {
      database.setAutoCommit(false);
      while (true) {
        numberRows(database);
        long lastSequence = sendNumberedRows(database, producer);
        deleteSentRows(database, lastSequence);
        if (lastSequence == 0) {
          Thread.sleep(POLL_INTERVAL_MS);
        }
      }
    }
  }

  private static void numberRows(Connection database) throws SQLException {
    try (Statement statement = database.createStatement()) {
      statement.execute("LOCK TABLE outbox_counter IN EXCLUSIVE MODE");
      statement.execute(NUMBER_ROWS);
    }
    database.commit();
  }

  /** Waits until the rows are saved, and returns the last sequence, or 0 if there is no row. */
  private static long sendNumberedRows(Connection database, NamedProducer producer)
      throws SQLException {
    List<CompletableFuture<SendReceipt>> receipts = new ArrayList<>();
    long sequence = 0;
    try (Statement statement = database.createStatement();
        ResultSet rows =
            statement.executeQuery(
                "SELECT * FROM outbox WHERE sequence IS NOT NULL ORDER BY sequence")) {
      while (rows.next()) {
        sequence = rows.getLong("sequence");
        Message message =
            Message.of(rows.getString("queue"), rows.getString("key"), rows.getBytes("body"));
        receipts.add(producer.send(sequence, message));
      }
    }
    receipts.forEach(CompletableFuture::join);
    return sequence;
  }

  private static void deleteSentRows(Connection database, long lastSequence) throws SQLException {
    try (PreparedStatement statement =
        database.prepareStatement("DELETE FROM outbox WHERE sequence <= ?")) {
      statement.setLong(1, lastSequence);
      statement.execute();
    }
    database.commit();
  }
}
