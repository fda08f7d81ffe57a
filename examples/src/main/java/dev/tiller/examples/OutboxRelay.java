package dev.tiller.examples;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.tiller.client.ClientBuilder;
import dev.tiller.client.ErrorCode;
import dev.tiller.client.Message;
import dev.tiller.client.NamedProducer;
import dev.tiller.client.SendReceipt;
import dev.tiller.client.TillerClient;
import dev.tiller.client.TillerException;
import dev.tiller.client.admin.QueueOptions;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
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
 * <p>A row that a restore has brought back may have been sent since the backup, and its sequence
 * may have been given to another row. The relay holds the rows of a dump. If Tiller has a send that
 * the database lacks, nothing shows which rows are affected, so the relay stops for the operator.
 *
 * <p>Usage: {@code OutboxRelay BOOTSTRAP JDBC_URL}.
 */
public final class OutboxRelay {
  private static final Logger LOGGER = Logger.getLogger(OutboxRelay.class.getName());
  private static final String NOTICE_QUEUE = "outbox.refused";
  private static final String LOCK_TIMEOUT_SQL_STATE = "55P03";
  private static final long POLL_INTERVAL_MS = 100;
  private static final long RETRY_DELAY_MS = 1000;
  private static final long MIN_TURN_NANOS = 1_000_000_000;
  private static final long STOPPED_LOG_INTERVAL_MS = 60_000;

  /** A queue at its {@code max_depth} holds back the others for this long. */
  private static final Duration SEND_TIMEOUT = Duration.ofSeconds(20);

  private static final Duration POSTPONEMENT = Duration.ofSeconds(10);
  private static final Set<ErrorCode> NOTICE_REFUSALS =
      Set.of(ErrorCode.QUOTA_EXCEEDED, ErrorCode.PERMISSION_DENIED);
  private static final Set<ErrorCode> ROW_REFUSALS =
      Set.of(
          ErrorCode.QUEUE_NOT_FOUND,
          ErrorCode.QUOTA_EXCEEDED,
          ErrorCode.PERMISSION_DENIED,
          ErrorCode.INVALID_REQUEST,
          ErrorCode.TOO_LARGE);

  /**
   * The statements on the counter return its {@code xmin}, which the next one takes as its first
   * parameter. So any other write, such as a takeover or a restore, ends the relay's epoch.
   */
  private static final String ACQUIRE_LEASE =
      """
      UPDATE outbox_counter SET relay_id = ?, lease_expires_at = now() + interval '3 s'
      WHERE (relay_id = ? OR lease_expires_at < now()) AND get_outbox_origin() IS NOT NULL
        AND stop_reason IS NULL
      RETURNING xmin, producer_name, epoch
      """;

  /** Otherwise each standby would open an epoch that it cannot record while a table is locked. */
  private static final String AWAIT_WRITABLE_OUTBOX =
      "DO $$ BEGIN LOCK outbox, outbox_held IN ROW EXCLUSIVE MODE; END $$";

  private static final String RENEW_LEASE =
      """
      UPDATE outbox_counter SET lease_expires_at = now() + interval '3 s'
      WHERE xmin::text = ? RETURNING xmin, lease_expires_at
      """;

  private static final String RELEASE_LEASE =
      "UPDATE outbox_counter SET lease_expires_at = now() WHERE xmin::text = ?";

  /** After {@code pg_restore --disable-triggers}, sessions in the replica role would skip it. */
  private static final String REPAIR_TRIGGER =
      """
      DO $$ BEGIN
        IF EXISTS (
          SELECT FROM pg_trigger
          WHERE tgrelid = 'outbox'::regclass AND tgname = 'set_origin' AND tgenabled IN ('O', 'R'))
        THEN
          ALTER TABLE outbox ENABLE ALWAYS TRIGGER set_origin;
        END IF;
      END $$
      """;

  private static final String READ_LOWER_SEQUENCE =
      "SELECT last_sequence FROM outbox_counter WHERE last_sequence < ?";

  private static final String READ_STOP_REASON =
      "SELECT stop_reason FROM outbox_counter WHERE stop_reason IS NOT NULL";

  /**
   * Records the epoch, holds the rows of a dump, and renews the lease after a scan that may outlast
   * it. It stops all relays if Tiller has a sequence, or an epoch with a send, that the counter
   * lacks. The counter then takes Tiller's position, so only a later send stops them again.
   */
  private static final String START_EPOCH =
      """
      WITH producer AS (
        SELECT opened.*, CASE
          WHEN saved_sequence > last_sequence THEN format(
            'Tiller has sequence %s, but the database only %s', saved_sequence, last_sequence)
          WHEN send_epoch > counter.epoch AND saved_sequence > 0 THEN format(
            'Tiller has a send of epoch %s, but the database only epoch %s', send_epoch, counter.epoch)
          END AS evidence
        FROM (SELECT * FROM outbox_counter WHERE xmin::text = ? FOR UPDATE) counter,
          (SELECT ? AS epoch, ? AS send_epoch, ? AS saved_sequence) opened
      ), restored AS (
        DELETE FROM outbox USING producer WHERE origin <> (SELECT get_outbox_origin())
        RETURNING id, queue, key, body, sequence
      ), held AS (
        INSERT INTO outbox_held
        SELECT id, queue, key, body, 'may have been sent' FROM restored
      )
      UPDATE outbox_counter SET epoch = producer.epoch,
        stop_reason = evidence || ': the database was restored, or a copy uses its producer name',
        lease_expires_at = (SELECT clock_timestamp() FROM (SELECT count(*) FROM restored) scan)
          + interval '3 s',
        last_sequence = greatest(saved_sequence, (
          SELECT max(sequence) FROM (
            SELECT sequence FROM outbox WHERE sequence IS NOT NULL AND evidence IS NULL
            EXCEPT SELECT sequence FROM restored) remaining))
      FROM producer RETURNING outbox_counter.xmin, stop_reason, (SELECT count(*) FROM restored)
      """;

  /** After a restore or a new producer name, the same sequences belong to other rows. */
  private static final String DELETE_SAVED_ROWS =
      """
      DELETE FROM outbox WHERE sequence <= ? AND origin = (SELECT get_outbox_origin())
        AND EXISTS (SELECT FROM outbox_counter WHERE xmin::text = ?)
      """;

  /**
   * Numbers up to 100 rows or about 1 MB, which the relay can read within its lease. It matches
   * nothing if one of them is from a dump. Its scan may outlast the lease, so it locks the counter
   * first and renews the lease last. The last column is whether it has numbered all waiting rows.
   */
  private static final String NUMBER_ROWS =
      """
      WITH locked AS (
        SELECT * FROM outbox_counter WHERE xmin::text = ? AND last_sequence = ? FOR UPDATE
      ), candidates AS (
        SELECT id, origin, octet_length(body) AS byte_count FROM outbox
        WHERE EXISTS (SELECT FROM locked) AND sequence IS NULL AND queue <> ALL (?::text[])
          AND NOT EXISTS (
            SELECT FROM outbox_held held WHERE held.queue = outbox.queue AND held.key = outbox.key)
        ORDER BY id LIMIT 100 FOR UPDATE
      ), batch AS (
        SELECT * FROM (
          SELECT id, row_number() OVER earlier AS position, sum(byte_count) OVER earlier AS end_offset
          FROM candidates WINDOW earlier AS (ORDER BY id)) positions
        WHERE position = 1 OR end_offset <= 1000000
      ), counter AS (
        SELECT last_sequence FROM locked
        WHERE NOT EXISTS (SELECT FROM candidates WHERE origin <> (SELECT get_outbox_origin()))
      ), numbered AS (
        UPDATE outbox SET sequence = last_sequence + position
        FROM batch, counter WHERE outbox.id = batch.id
      )
      UPDATE outbox_counter SET last_sequence = counter.last_sequence + (SELECT count(*) FROM batch),
        lease_expires_at = (SELECT clock_timestamp() FROM (SELECT count(*) FROM batch) scan)
          + interval '3 s'
      FROM counter RETURNING outbox_counter.xmin, outbox_counter.last_sequence,
        (SELECT count(*) < 100 AND count(*) = (SELECT count(*) FROM batch) FROM candidates)::text
      """;

  /** A row that is far above Tiller's limits has a null queue, since it may not fit in memory. */
  private static final String READ_NUMBERED_ROWS =
      """
      SELECT sequence, origin <> (SELECT get_outbox_origin()) AS is_restored, content.*
      FROM outbox LEFT JOIN LATERAL (
        SELECT queue, key, body
        WHERE octet_length(body) <= 1100000 AND octet_length(queue) <= 2000
          AND coalesce(octet_length(key), 0) <= 2000) content ON true
      WHERE sequence IS NOT NULL ORDER BY sequence
      """;

  /** Holds a refused row and its key's numbered successors. A notice takes each sequence. */
  private static final String HOLD_ROWS =
      """
      WITH counter AS (
        SELECT FROM outbox_counter WHERE xmin::text = ? FOR UPDATE
      ), held AS (
        INSERT INTO outbox_held
        SELECT outbox.id, outbox.queue, outbox.key, outbox.body, ? FROM outbox, outbox refused, counter
        WHERE refused.sequence = ? AND outbox.sequence >= refused.sequence
          AND (outbox.id = refused.id OR (outbox.queue, outbox.key) = (refused.queue, refused.key))
          AND refused.origin = (SELECT get_outbox_origin())
        RETURNING id, reason
      )
      UPDATE outbox SET id = DEFAULT, queue = ?, key = NULL,
        body = convert_to(format('row %s is held: %s', held.id, reason), 'UTF8')
      FROM held WHERE outbox.id = held.id
      """;

  /**
   * Takes back the sequences from a refused row on. The epoch must then end, so that a database
   * that is restored to the earlier numbering lacks the epoch of any later send.
   */
  private static final String UNNUMBER_ROWS =
      """
      WITH counter AS (
        UPDATE outbox_counter SET last_sequence = ? WHERE xmin::text = ? RETURNING last_sequence
      )
      UPDATE outbox SET sequence = NULL FROM counter
      WHERE sequence > last_sequence AND origin = (SELECT get_outbox_origin())
      """;

  /** {@code result} sends the row, unless it has been sent in a batch. */
  private record PendingRow(long sequence, String queue, Supplier<CompletableFuture<?>> result) {
    boolean isNotice() {
      return queue.equals(NOTICE_QUEUE);
    }
  }

  private final TillerClient client;
  private final Connection database;
  private final UUID relayId;

  /** The expired epochs that this process has found not to be behind Tiller. */
  private final Set<Long> checkedEpochs;

  /** The {@code xmin} of the relay's last write to the counter. */
  private String counterVersion = "";

  /** The full queues, each with the {@link System#nanoTime} until which its rows are skipped. */
  private final Map<String, Long> retryNanosByQueue = new HashMap<>();

  /** The queues of batches that waited for a full queue. The others get a turn without them. */
  private final List<String> deferredQueues = new ArrayList<>();

  private long turnEndNanos = System.nanoTime();

  /** The numbered rows are sent one at a time, since a batch's refusal does not name its cause. */
  private boolean sendsSingly;

  /** Another relay, or an earlier connection, may have postponed rows that are not yet numbered. */
  private boolean mayHaveUnknownFullQueues = true;

  private OutboxRelay(
      TillerClient client, Connection database, UUID relayId, Set<Long> checkedEpochs) {
    this.client = client;
    this.database = database;
    this.relayId = relayId;
    this.checkedEpochs = checkedEpochs;
  }

  public static void main(String[] arguments) throws InterruptedException {
    UUID relayId = UUID.randomUUID();
    Set<Long> checkedEpochs = new HashSet<>();
    try (TillerClient client = connectClient(arguments[0])) {
      while (true) {
        try (Connection database = connectDatabase(arguments[1])) {
          new OutboxRelay(client, database, relayId, checkedEpochs).runEpochs();
        } catch (SQLException | TillerException | CompletionException failure) {
          LOGGER.warning("Retrying in " + RETRY_DELAY_MS + " ms after " + failure);
          Thread.sleep(RETRY_DELAY_MS);
        }
      }
    }
  }

  private void runEpochs() throws SQLException, InterruptedException {
    // A row's sequence must survive a crash of the database, whatever the server's default is.
    executeSql("SET synchronous_commit = on");
    // The server then responds within the socket timeout, even if a statement awaits several locks.
    executeSql("SET lock_timeout = '5 s'");
    // At a stricter level, the statements conflict with the application's inserts.
    database.setTransactionIsolation(Connection.TRANSACTION_READ_COMMITTED);
    try {
      while (true) {
        waitWhileStopped();
        executeSql(AWAIT_WRITABLE_OUTBOX);
        executeSql(REPAIR_TRIGGER);
        List<String> lease = updateCounter(ACQUIRE_LEASE, relayId, relayId);
        // After a wait for a lock, the lease may have expired before it was granted.
        if (!lease.isEmpty() && renewLease()) {
          runEpoch(lease.get(0), Long.parseLong(lease.get(1)));
        } else {
          mayHaveUnknownFullQueues = true;
          Thread.sleep(POLL_INTERVAL_MS);
        }
      }
    } catch (TillerException | CompletionException failure) {
      // Another relay may be able to reach the brokers.
      executeSql(RELEASE_LEASE, counterVersion);
      throw failure;
    }
  }

  private void waitWhileStopped() throws SQLException, InterruptedException {
    for (long waitedMs = 0; ; waitedMs += RETRY_DELAY_MS) {
      List<String> reason = executeSql(READ_STOP_REASON);
      if (reason.isEmpty()) {
        return;
      }
      if (waitedMs % STOPPED_LOG_INTERVAL_MS == 0) {
        LOGGER.severe(
            "The relay is stopped because "
                + reason.get(0)
                + ". The pending rows may have been sent. Run sql/resume-relay.sql, which moves"
                + " them to outbox_held, delete those that arrived, and run sql/release-held.sql");
      }
      Thread.sleep(RETRY_DELAY_MS);
    }
  }

  private void runEpoch(String name, long previousEpoch) throws SQLException, InterruptedException {
    NamedProducer producer;
    try {
      producer = awaitResult(client.openProducerAsync(name, previousEpoch));
    } catch (TillerException failure) {
      if (failure.getCode() == ErrorCode.SESSION_EXPIRED && stopIfBehind(name, previousEpoch)) {
        return;
      }
      throw failure;
    }
    try {
      if (startEpoch(producer)) {
        relayRows(producer);
      }
    } finally {
      producer.close(Duration.ZERO);
    }
  }

  /**
   * Stops all relays if Tiller has sends that the database lacks, as after a restore of both.
   * Resetting the name would erase that evidence. Each epoch is checked once, because the open
   * would interfere with the operator's reset.
   */
  private boolean stopIfBehind(String name, long expiredEpoch)
      throws SQLException, InterruptedException {
    if (checkedEpochs.contains(expiredEpoch)) {
      return false;
    }
    NamedProducer producer = awaitResult(client.openProducerAsync(name, 0));
    try {
      long savedSequence = producer.getInitialSequence() - 1;
      boolean isBehind =
          (savedSequence > 0 && producer.getPreviousSendEpoch() > expiredEpoch)
              || !executeSql(READ_LOWER_SEQUENCE, savedSequence).isEmpty();
      if (isBehind) {
        startEpoch(producer);
      } else {
        checkedEpochs.add(expiredEpoch);
      }
      return isBehind;
    } finally {
      producer.close(Duration.ZERO);
    }
  }

  /** Records the epoch, and returns whether the relay may send in it. */
  private boolean startEpoch(NamedProducer producer) throws SQLException {
    List<String> result =
        updateCounter(
            START_EPOCH,
            counterVersion,
            producer.getEpoch(),
            producer.getPreviousSendEpoch(),
            producer.getInitialSequence() - 1);
    if (result.isEmpty()) {
      return false;
    }
    if (!result.get(1).equals("0")) {
      LOGGER.severe("Moved " + result.get(1) + " rows that may have been sent to outbox_held");
    }
    return result.get(0) == null;
  }

  /** Returns when a row is refused, another relay takes over, or the database is restored. */
  private void relayRows(NamedProducer producer) throws SQLException, InterruptedException {
    long savedSequence = producer.getInitialSequence() - 1;
    executeSql(DELETE_SAVED_ROWS, savedSequence, counterVersion);
    sendsSingly |= mayHaveUnknownFullQueues;
    while (renewLease()) {
      executeSql(REPAIR_TRIGGER);
      long startNanos = System.nanoTime();
      long refusalCount = producer.getMaxDepthRefusalCount();
      List<PendingRow> rows = sendNumberedRows(producer);
      if (rows == null) {
        return;
      }
      Set<String> savedQueues = new HashSet<>();
      for (PendingRow row : rows) {
        try {
          awaitResult(row.result().get());
          savedSequence = row.sequence();
          savedQueues.add(row.queue());
        } catch (TillerException failure) {
          handleFailure(producer, row, failure, savedQueues.contains(row.queue()));
          return;
        }
      }
      if (!rows.isEmpty()) {
        executeSql(DELETE_SAVED_ROWS, savedSequence, counterVersion);
        sendsSingly = mayHaveUnknownFullQueues;
      }
      mayHaveUnknownFullQueues = false;
      long nowNanos = System.nanoTime();
      if (producer.getMaxDepthRefusalCount() > refusalCount && nowNanos - turnEndNanos >= 0) {
        deferredQueues.addAll(savedQueues);
        turnEndNanos = nowNanos + Math.max(MIN_TURN_NANOS, nowNanos - startNanos);
      }
      sendsSingly |= retryNanosByQueue.values().removeIf(nanos -> nowNanos - nanos >= 0);
      List<String> skippedQueues = new ArrayList<>(deferredQueues);
      skippedQueues.addAll(retryNanosByQueue.keySet());
      String[] queueArray = skippedQueues.toArray(String[]::new);
      List<String> result = updateCounter(NUMBER_ROWS, counterVersion, savedSequence, queueArray);
      if (result.isEmpty()) {
        LOGGER.warning("Ending epoch " + producer.getEpoch() + " after a takeover or a restore");
        Thread.sleep(POLL_INTERVAL_MS);
        return;
      }
      boolean isTurnOver = Boolean.parseBoolean(result.get(1)) || nowNanos - turnEndNanos >= 0;
      if (isTurnOver && !deferredQueues.isEmpty()) {
        // Which queue is full is unknown, so only the older half returns.
        deferredQueues.subList(0, (deferredQueues.size() + 1) / 2).clear();
        turnEndNanos = System.nanoTime() + MIN_TURN_NANOS;
      } else if (Long.parseLong(result.get(0)) == savedSequence) {
        Thread.sleep(POLL_INTERVAL_MS);
      }
    }
  }

  /** Returns null if it meets a row from a dump. */
  private @Nullable List<PendingRow> sendNumberedRows(NamedProducer producer) throws SQLException {
    List<PendingRow> pendingRows = new ArrayList<>();
    try (Statement statement = database.createStatement();
        ResultSet rows = statement.executeQuery(READ_NUMBERED_ROWS)) {
      while (rows.next()) {
        if (rows.getBoolean("is_restored")) {
          return null;
        }
        long sequence = rows.getLong("sequence");
        String queue = rows.getString("queue");
        if (queue == null) {
          TillerException refusal =
              new TillerException(ErrorCode.TOO_LARGE, "the queue, key or body exceeds its limit");
          pendingRows.add(
              new PendingRow(sequence, "", () -> CompletableFuture.failedFuture(refusal)));
        } else {
          Message message = Message.of(queue, rows.getString("key"), rows.getBytes("body"));
          pendingRows.add(
              new PendingRow(sequence, queue, prepareSend(producer, sequence, message)));
        }
      }
    }
    return pendingRows;
  }

  /** Unlike a producer, the low-level client reports a queue at its {@code max_depth} at once. */
  private Supplier<CompletableFuture<?>> prepareSend(
      NamedProducer producer, long sequence, Message message) {
    if (sendsSingly) {
      return () ->
          client
              .getLowLevelClient()
              .send(producer.getId(), producer.getEpoch(), sequence, List.of(message));
    }
    CompletableFuture<SendReceipt> receipt = producer.send(sequence, message);
    return () -> receipt;
  }

  /** Renews the lease until {@code result} completes, and throws its {@link TillerException}. */
  private <T> T awaitResult(CompletableFuture<T> result) throws SQLException, InterruptedException {
    while (true) {
      try {
        return result.get(POLL_INTERVAL_MS, MILLISECONDS);
      } catch (ExecutionException failure) {
        throw (TillerException) requireNonNull(failure.getCause());
      } catch (TimeoutException pending) {
        renewLease();
      }
    }
  }

  private boolean renewLease() throws SQLException {
    return !updateCounter(RENEW_LEASE, counterVersion).isEmpty();
  }

  private void handleFailure(
      NamedProducer producer, PendingRow row, TillerException failure, boolean hasQueueProgressed)
      throws SQLException {
    boolean isOverloaded = failure.getCode() == ErrorCode.OVERLOADED;
    if (isOverloaded && sendsSingly && hasQueueProgressed) {
      // The producer's retries follow the queue's workers, which a postponement would starve.
      LOGGER.info("A queue is full but accepts rows: " + failure.getDetail());
      sendsSingly = false;
    } else if (isOverloaded || (row.isNotice() && NOTICE_REFUSALS.contains(failure.getCode()))) {
      if (sendsSingly) {
        LOGGER.warning("Postponing a queue's rows after " + failure);
        executeSql(UNNUMBER_ROWS, row.sequence() - 1, counterVersion);
        retryNanosByQueue.put(row.queue(), System.nanoTime() + POSTPONEMENT.toNanos());
      } else {
        LOGGER.warning("Sending rows singly after " + failure);
      }
      sendsSingly = true;
    } else if (row.isNotice() && failure.getCode() == ErrorCode.QUEUE_NOT_FOUND) {
      client.getAdminClient().putQueue(NOTICE_QUEUE, QueueOptions.DEFAULT).join();
    } else if (row.isNotice() || !ROW_REFUSALS.contains(failure.getCode())) {
      throw failure;
    } else if (row.sequence() == producer.getInitialSequence()) {
      // Any other row is tried once more, in case its queue was just deleted and created again.
      LOGGER.severe("Moving sequence " + row.sequence() + " to outbox_held: " + failure.getCode());
      executeSql(HOLD_ROWS, counterVersion, failure.getDetail(), row.sequence(), NOTICE_QUEUE);
    }
  }

  /** Records the counter's new version, and returns the other columns, or none without a match. */
  private List<String> updateCounter(String sql, Object... parameters) throws SQLException {
    List<String> columns = executeSql(sql, parameters);
    if (!columns.isEmpty()) {
      counterVersion = columns.get(0);
    }
    return columns.stream().skip(1).toList();
  }

  /**
   * Returns the columns of the first row, if the statement yields one. It repeats a statement that
   * a lock timeout has rolled back, so that a long lock does not end the epoch.
   */
  private List<String> executeSql(String sql, Object... parameters) throws SQLException {
    while (true) {
      try (PreparedStatement statement = database.prepareStatement(sql)) {
        for (int index = 0; index < parameters.length; index++) {
          statement.setObject(index + 1, parameters[index]);
        }
        List<String> columns = new ArrayList<>();
        if (statement.execute() && statement.getResultSet().next()) {
          for (int index = 1; index <= statement.getMetaData().getColumnCount(); index++) {
            columns.add(statement.getResultSet().getString(index));
          }
        }
        return columns;
      } catch (SQLException failure) {
        if (!LOCK_TIMEOUT_SQL_STATE.equals(failure.getSQLState())) {
          throw failure;
        }
        LOGGER.warning("Repeating a statement after " + failure);
      }
    }
  }

  /** The driver has no default timeout. One in {@code jdbcUrl} overrides this one. */
  private static Connection connectDatabase(String jdbcUrl) throws SQLException {
    Properties defaults = new Properties();
    defaults.setProperty("socketTimeout", "30");
    return DriverManager.getConnection(jdbcUrl, defaults);
  }

  private static TillerClient connectClient(String bootstrap) {
    ClientBuilder builder =
        TillerClient.builder(bootstrap)
            .sendTimeout(SEND_TIMEOUT)
            .token(System.getenv().getOrDefault("TILLER_TOKEN", ""));
    String caFile = System.getenv().getOrDefault("TILLER_TLS_CA", "");
    return (caFile.isEmpty() ? builder : builder.tlsCaFile(Path.of(caFile))).build();
  }
}
