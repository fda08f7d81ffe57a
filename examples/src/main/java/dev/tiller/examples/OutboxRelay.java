package dev.tiller.examples;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.tiller.client.ErrorCode;
import dev.tiller.client.Message;
import dev.tiller.client.NamedProducer;
import dev.tiller.client.SendReceipt;
import dev.tiller.client.TillerClient;
import dev.tiller.client.TillerException;
import dev.tiller.client.admin.QueueOptions;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.logging.Logger;
import org.jspecify.annotations.Nullable;

/**
 * Sends each row of a PostgreSQL outbox table exactly once. The tables are in {@code
 * sql/outbox.sql}, and the operator's procedures in {@code README.md}.
 *
 * <p>Row IDs cannot serve as sequences: a rollback leaves a gap, and a lower ID can commit later.
 * The relay therefore numbers committed rows itself, and commits the numbers before it sends. After
 * any failure it opens the producer again, and resumes from the producer's next sequence.
 *
 * <p>Any number of relays may run. A lease in the database selects the active one, and the producer
 * epoch fences its predecessor in both systems. Each statement is its own transaction, so a paused
 * relay holds no lock.
 *
 * <p>Usage: {@code OutboxRelay BOOTSTRAP JDBC_URL}.
 */
public final class OutboxRelay {
  private static final Logger LOGGER = Logger.getLogger(OutboxRelay.class.getName());
  private static final String PRODUCER_NAME = "postgres-outbox";
  private static final String NOTICE_QUEUE = "outbox.refused";
  private static final long POLL_INTERVAL_MS = 100;
  private static final long RETRY_DELAY_MS = 1000;
  private static final Set<ErrorCode> ROW_REFUSALS =
      Set.of(
          ErrorCode.QUEUE_NOT_FOUND,
          ErrorCode.PERMISSION_DENIED,
          ErrorCode.INVALID_REQUEST,
          ErrorCode.TOO_LARGE);

  private static final String ACQUIRE_LEASE =
      """
      UPDATE outbox_counter SET relay_id = ?, lease_expires_at = now() + interval '3 s'
      WHERE relay_id = ? OR lease_expires_at < now() RETURNING epoch
      """;

  /**
   * Tiller is ahead of the counter only if the database was restored. New rows must then skip the
   * used sequences, and the backup's unnumbered rows may be the ones that used them.
   */
  private static final String START_EPOCH =
      """
      WITH counter AS (
        SELECT greatest(? - last_sequence, 0) AS missing_count
        FROM outbox_counter WHERE relay_id = ? FOR UPDATE
      ), uncertain AS (
        DELETE FROM outbox USING counter
        WHERE missing_count > 0 AND sequence IS NULL AND incarnation <> get_outbox_incarnation()
        RETURNING id, queue, key, body
      ), held AS (
        INSERT INTO outbox_held SELECT *, 'may have been sent before a restore' FROM uncertain
      )
      UPDATE outbox_counter SET epoch = ?, last_sequence = last_sequence + missing_count
      FROM counter RETURNING missing_count
      """;

  private static final String NUMBER_ROWS =
      """
      WITH counter AS (
        SELECT last_sequence FROM outbox_counter WHERE epoch = ? AND last_sequence = ? FOR UPDATE
      ), batch AS (
        SELECT id, row_number() OVER (ORDER BY id) AS position FROM outbox
        WHERE sequence IS NULL AND NOT EXISTS (
          SELECT FROM outbox_held held WHERE held.queue = outbox.queue AND held.key = outbox.key)
        ORDER BY id LIMIT 100
      ), numbered AS (
        UPDATE outbox SET sequence = last_sequence + position
        FROM batch, counter WHERE outbox.id = batch.id
      )
      UPDATE outbox_counter SET last_sequence = counter.last_sequence + (SELECT count(*) FROM batch)
      FROM counter RETURNING outbox_counter.last_sequence
      """;

  /**
   * Holds a refused row and its key's numbered successors. A notice takes the sequence of each, so
   * the other rows keep the sequences that a backup may have recorded.
   */
  private static final String HOLD_ROWS =
      """
      WITH counter AS (
        SELECT FROM outbox_counter WHERE epoch = ? FOR UPDATE
      ), held AS (
        INSERT INTO outbox_held
        SELECT outbox.id, outbox.queue, outbox.key, outbox.body, ? FROM outbox, outbox refused, counter
        WHERE refused.sequence = ? AND outbox.sequence >= refused.sequence
          AND (outbox.id = refused.id OR (outbox.queue, outbox.key) = (refused.queue, refused.key))
        RETURNING id, reason
      )
      UPDATE outbox SET id = DEFAULT, queue = ?, key = NULL,
        body = convert_to(format('row %s is held: %s', held.id, reason), 'UTF8')
      FROM held WHERE outbox.id = held.id
      """;

  private record PendingRow(long sequence, String queue, Future<SendReceipt> receipt) {}

  private final TillerClient client;
  private final Connection database;
  private final UUID relayId;

  private OutboxRelay(TillerClient client, Connection database, UUID relayId) {
    this.client = client;
    this.database = database;
    this.relayId = relayId;
  }

  public static void main(String[] arguments) throws InterruptedException {
    UUID relayId = UUID.randomUUID();
    try (TillerClient client = TillerClient.connect(arguments[0])) {
      while (true) {
        try (Connection database = DriverManager.getConnection(arguments[1])) {
          new OutboxRelay(client, database, relayId).runEpochs();
        } catch (SQLException | TillerException | CompletionException failure) {
          LOGGER.warning("Retrying in " + RETRY_DELAY_MS + " ms after " + failure);
          Thread.sleep(RETRY_DELAY_MS);
        }
      }
    }
  }

  private void runEpochs() throws SQLException, InterruptedException {
    while (true) {
      OptionalLong previousEpoch = acquireLease();
      if (previousEpoch.isEmpty()) {
        Thread.sleep(POLL_INTERVAL_MS);
        continue;
      }
      NamedProducer producer = client.openProducer(PRODUCER_NAME, previousEpoch.getAsLong());
      try {
        relayRows(producer);
      } finally {
        producer.close(Duration.ZERO);
      }
    }
  }

  /**
   * Acquires or renews the lease and returns the recorded epoch, unless another relay is active.
   */
  private OptionalLong acquireLease() throws SQLException {
    return executeSql(ACQUIRE_LEASE, relayId, relayId);
  }

  /** Returns when a row is refused, another relay takes over, or the database is restored. */
  private void relayRows(NamedProducer producer) throws SQLException, InterruptedException {
    long savedSequence = producer.getInitialSequence() - 1;
    long missingCount =
        executeSql(START_EPOCH, savedSequence, relayId, producer.getEpoch()).orElse(0);
    if (missingCount > 0) {
      LOGGER.severe(
          "The database was restored to before its last %d sends; check outbox_held"
              .formatted(missingCount));
    }
    while (acquireLease().isPresent()) {
      List<PendingRow> rows = sendNumberedRows(producer);
      for (PendingRow row : rows) {
        TillerException failure = awaitFailure(row.receipt());
        if (failure != null && row.sequence() > savedSequence) {
          handleFailure(producer, row, failure);
          return;
        }
        savedSequence = Math.max(savedSequence, row.sequence());
      }
      if (!rows.isEmpty()) {
        executeSql("DELETE FROM outbox WHERE sequence <= ?", savedSequence);
      }
      OptionalLong lastSequence = executeSql(NUMBER_ROWS, producer.getEpoch(), savedSequence);
      if (lastSequence.isEmpty()) {
        LOGGER.warning(
            "outbox_counter no longer has epoch %d and last_sequence %d"
                .formatted(producer.getEpoch(), savedSequence));
        Thread.sleep(POLL_INTERVAL_MS);
        return;
      }
      if (lastSequence.getAsLong() == savedSequence) {
        Thread.sleep(POLL_INTERVAL_MS);
      }
    }
  }

  private List<PendingRow> sendNumberedRows(NamedProducer producer) throws SQLException {
    List<PendingRow> pendingRows = new ArrayList<>();
    try (Statement statement = database.createStatement();
        ResultSet rows =
            statement.executeQuery(
                "SELECT * FROM outbox WHERE sequence IS NOT NULL ORDER BY sequence")) {
      while (rows.next()) {
        long sequence = rows.getLong("sequence");
        Message message =
            Message.of(rows.getString("queue"), rows.getString("key"), rows.getBytes("body"));
        pendingRows.add(
            new PendingRow(sequence, message.queue(), producer.send(sequence, message)));
      }
    }
    return pendingRows;
  }

  /** Renews the lease until the send ends, and returns null if it was saved. */
  private @Nullable TillerException awaitFailure(Future<SendReceipt> receipt)
      throws SQLException, InterruptedException {
    while (true) {
      try {
        receipt.get(POLL_INTERVAL_MS, MILLISECONDS);
        return null;
      } catch (ExecutionException failure) {
        return (TillerException) failure.getCause();
      } catch (TimeoutException pending) {
        acquireLease();
      }
    }
  }

  private void handleFailure(NamedProducer producer, PendingRow row, TillerException failure)
      throws SQLException {
    boolean isNotice = row.queue().equals(NOTICE_QUEUE);
    if (isNotice && failure.getCode() == ErrorCode.QUEUE_NOT_FOUND) {
      client.getAdminClient().putQueue(NOTICE_QUEUE, QueueOptions.DEFAULT).join();
    } else if (isNotice || !ROW_REFUSALS.contains(failure.getCode())) {
      throw failure;
    } else if (row.sequence() == producer.getInitialSequence()) {
      // Any other row is tried once more, in case its queue was just deleted and created again.
      LOGGER.severe("Moving sequence " + row.sequence() + " to outbox_held: " + failure.getCode());
      executeSql(HOLD_ROWS, producer.getEpoch(), failure.getDetail(), row.sequence(), NOTICE_QUEUE);
    }
  }

  /** Returns the first column of the first row, if the statement yields one. */
  private OptionalLong executeSql(String sql, Object... parameters) throws SQLException {
    try (PreparedStatement statement = database.prepareStatement(sql)) {
      for (int index = 0; index < parameters.length; index++) {
        statement.setObject(index + 1, parameters[index]);
      }
      return statement.execute() && statement.getResultSet().next()
          ? OptionalLong.of(statement.getResultSet().getLong(1))
          : OptionalLong.empty();
    }
  }
}
