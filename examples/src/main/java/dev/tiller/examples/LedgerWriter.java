package dev.tiller.examples;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.tiller.client.ClientBuilder;
import dev.tiller.client.ReceivedMessage;
import dev.tiller.client.TillerClient;
import dev.tiller.client.Transaction;
import dev.tiller.client.Worker;
import dev.tiller.client.admin.MessageAdmin;
import dev.tiller.client.admin.Page;
import dev.tiller.client.admin.StoredState;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Properties;
import java.util.UUID;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.logging.Logger;

/**
 * Adds each message of the queue {@code payments} to a balance in PostgreSQL exactly once. The key
 * is the account and the body is the amount. The tables are in {@code sql/ledger.sql}.
 *
 * <p>The database is outside Tiller's commit, so the handler can run twice for a message, even at
 * the same time. The message ID makes a repeated write do nothing, and the fencing token stops a
 * worker that continues after its lease has passed to another.
 *
 * <p>The key's state in Tiller has the account's last payment and balance. If the database lacks
 * that payment, it was rolled back. A periodic audit logs that, and the key's next payment is
 * parked until an operator has corrected the balance.
 *
 * <p>Usage: {@code LedgerWriter BOOTSTRAP JDBC_URL}.
 */
public final class LedgerWriter {
  private static final Logger LOGGER = Logger.getLogger(LedgerWriter.class.getName());
  private static final String QUEUE = "payments";
  private static final int MAX_STATE_ID_COUNT = 8;
  private static final int AUDIT_PAGE_SIZE = 1000;
  private static final long MIN_AUDIT_PAUSE_MS = 10_000;

  /** The pause after an audit is at least this multiple of its duration. */
  private static final int AUDIT_PAUSE_FACTOR = 9;

  private static final String LOCK_TIMEOUT_SQL_STATE = "55P03";
  private static final String ADVANCE_FENCING_TOKEN =
      """
      INSERT INTO accounts (account, fencing_token) VALUES (?, ?)
      ON CONFLICT (account) DO UPDATE SET fencing_token = excluded.fencing_token
      WHERE accounts.fencing_token <= excluded.fencing_token
      """;
  private static final String RECORD_MESSAGE =
      "INSERT INTO applied_messages (account, message_id) VALUES (?, ?) ON CONFLICT DO NOTHING";
  private static final String ADD_AMOUNT =
      "UPDATE accounts SET balance = balance + ? WHERE account = ?";

  private static final String READ_BALANCE =
      "SELECT balance FROM accounts JOIN applied_messages USING (account) WHERE account = ? AND message_id = ?";
  private static final String FIND_ROLLED_BACK_ACCOUNTS =
      """
      SELECT account, state FROM unnest(?::text[], ?::text[]) AS states (account, state)
      WHERE EXISTS (
        SELECT FROM unnest(string_to_array(split_part(state, ' ', 1), ',')) AS ids (id)
        WHERE NOT EXISTS (
          SELECT FROM applied_messages WHERE account = states.account AND message_id = ids.id))
      """;

  private LedgerWriter() {}

  public static void main(String[] arguments) throws InterruptedException {
    try (TillerClient client = connectClient(arguments[0]);
        Worker worker =
            client
                .newWorker(QUEUE)
                .concurrency(4)
                .start(
                    (message, transaction) -> handlePayment(arguments[1], message, transaction))) {
      while (true) {
        long startNanos = System.nanoTime();
        auditAccounts(client.getAdminClient().getMessageAdmin(), arguments[1]);
        long durationMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
        Thread.sleep(Math.max(MIN_AUDIT_PAUSE_MS, AUDIT_PAUSE_FACTOR * durationMs));
      }
    }
  }

  /** Logs each account that has lost a payment, including those that get no further one. */
  private static void auditAccounts(MessageAdmin messages, String jdbcUrl) {
    try {
      String cursor = null;
      do {
        Page<StoredState> page = messages.listStates(QUEUE, cursor, AUDIT_PAGE_SIZE).join();
        if (!page.items().isEmpty()) {
          auditStates(jdbcUrl, page.items());
        }
        cursor = page.nextCursor();
      } while (cursor != null);
    } catch (SQLException | CompletionException failure) {
      LOGGER.warning("The audit of the accounts failed, and will be repeated: " + failure);
    }
  }

  /** A state is committed after its payment, so only a rollback explains a missing one. */
  private static void auditStates(String jdbcUrl, List<StoredState> states) throws SQLException {
    Object[] accounts = states.stream().map(StoredState::key).toArray();
    Object[] texts = states.stream().map(state -> new String(state.state(), UTF_8)).toArray();
    try (Connection database = connectDatabase(jdbcUrl);
        PreparedStatement query = database.prepareStatement(FIND_ROLLED_BACK_ACCOUNTS)) {
      configureSession(database);
      query.setArray(1, database.createArrayOf("text", accounts));
      query.setArray(2, database.createArrayOf("text", texts));
      try (ResultSet rows = query.executeQuery()) {
        while (rows.next()) {
          String account = rows.getString(1).replaceAll("\\R|\\p{Cntrl}", "?");
          LOGGER.severe("Account \"%s\": %s".formatted(account, describeLoss(rows.getString(2))));
        }
      }
    }
  }

  private static String describeLoss(String state) {
    String[] idsAndBalance = state.split(" ", 2);
    return "the database has lost payment %s, after which the balance was %s"
        .formatted(idsAndBalance[0].replace(",", " or "), idsAndBalance[idsAndBalance.length - 1]);
  }

  private static void handlePayment(
      String jdbcUrl, ReceivedMessage payment, Transaction transaction) throws SQLException {
    byte[] stateBytes = transaction.getState();
    String state = stateBytes == null ? " 0" : new String(stateBytes, UTF_8);
    Optional<String> nextState = applyPayment(jdbcUrl, payment, state.split(" ", 2)[0]);
    if (nextState.isPresent()) {
      transaction.setState(nextState.get().getBytes(UTF_8));
    } else {
      transaction.park(describeLoss(state));
    }
  }

  /**
   * Returns the key's next state, or nothing if the database lacks a payment of {@code
   * previousIds}, which are separated by commas and empty at first. It repeats the transaction
   * after a lock timeout, so that a long lock uses up no attempts.
   */
  static Optional<String> applyPayment(String jdbcUrl, ReceivedMessage payment, String previousIds)
      throws SQLException {
    while (true) {
      try {
        return applyPaymentOnce(jdbcUrl, payment, previousIds);
      } catch (SQLException failure) {
        if (!LOCK_TIMEOUT_SQL_STATE.equals(failure.getSQLState())) {
          throw failure;
        }
      }
    }
  }

  /** A real service takes the connection from a pool. Closing it rolls back an open transaction. */
  private static Optional<String> applyPaymentOnce(
      String jdbcUrl, ReceivedMessage payment, String previousIds) throws SQLException {
    String account = requireNonNull(payment.key(), "a payment needs a key");
    long amount = Long.parseLong(new String(payment.body(), UTF_8));
    try (Connection database = connectDatabase(jdbcUrl)) {
      configureSession(database);
      database.setAutoCommit(false);
      if (executeUpdate(database, ADVANCE_FENCING_TOKEN, account, payment.fencingToken()) == 0) {
        throw new IllegalStateException("fencing token " + payment.fencingToken() + " is stale");
      }
      List<String> lastIds =
          new ArrayList<>(previousIds.isEmpty() ? List.of() : List.of(previousIds.split(",")));
      for (String messageId : lastIds) {
        if (readBalance(database, account, messageId).isEmpty()) {
          return Optional.empty();
        }
      }
      // A payment that was applied before may be an old one, so it cannot stand for the others.
      if (executeUpdate(database, RECORD_MESSAGE, account, payment.messageId()) == 1) {
        executeUpdate(database, ADD_AMOUNT, amount, account);
        lastIds.clear();
      }
      lastIds.add(payment.messageId());
      if (lastIds.size() > MAX_STATE_ID_COUNT) {
        // A rollback that loses any of them also loses this later row.
        String checkpointId = "checkpoint-" + UUID.randomUUID();
        executeUpdate(database, RECORD_MESSAGE, account, checkpointId);
        lastIds = List.of(checkpointId);
      }
      long balance = readBalance(database, account, payment.messageId()).orElseThrow();
      database.commit();
      return Optional.of(String.join(",", lastIds) + " " + balance);
    }
  }

  private static void configureSession(Connection database) throws SQLException {
    try (Statement statement = database.createStatement()) {
      // Otherwise a paused writer would keep the account's row lock from its successor.
      statement.execute("SET idle_in_transaction_session_timeout = '2 s'");
      // Tiller deletes the payment after this commit, so the commit must survive a crash.
      statement.execute("SET synchronous_commit = on");
      // The server then responds within the socket timeout during a long lock.
      statement.execute("SET lock_timeout = '5 s'");
    }
    // At a stricter level, payments for different accounts can conflict and use up attempts.
    database.setTransactionIsolation(Connection.TRANSACTION_READ_COMMITTED);
  }

  /** Returns the account's balance if it includes the payment {@code messageId}. */
  private static OptionalLong readBalance(Connection database, String account, String messageId)
      throws SQLException {
    try (PreparedStatement statement = database.prepareStatement(READ_BALANCE)) {
      statement.setString(1, account);
      statement.setString(2, messageId);
      try (ResultSet rows = statement.executeQuery()) {
        return rows.next() ? OptionalLong.of(rows.getLong(1)) : OptionalLong.empty();
      }
    }
  }

  private static int executeUpdate(Connection database, String sql, Object first, Object second)
      throws SQLException {
    try (PreparedStatement statement = database.prepareStatement(sql)) {
      statement.setObject(1, first);
      statement.setObject(2, second);
      return statement.executeUpdate();
    }
  }

  /**
   * The driver has no timeout by default. A {@code socketTimeout} in {@code jdbcUrl} overrides this
   * one.
   */
  private static Connection connectDatabase(String jdbcUrl) throws SQLException {
    Properties defaults = new Properties();
    defaults.setProperty("socketTimeout", "30");
    return DriverManager.getConnection(jdbcUrl, defaults);
  }

  private static TillerClient connectClient(String bootstrap) {
    ClientBuilder builder =
        TillerClient.builder(bootstrap).token(System.getenv().getOrDefault("TILLER_TOKEN", ""));
    String caFile = System.getenv().getOrDefault("TILLER_TLS_CA", "");
    return (caFile.isEmpty() ? builder : builder.tlsCaFile(Path.of(caFile))).build();
  }
}
