package dev.tiller.examples;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.tiller.client.ClientBuilder;
import dev.tiller.client.ReceivedMessage;
import dev.tiller.client.TillerClient;
import dev.tiller.client.Transaction;
import dev.tiller.client.Worker;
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

/**
 * Adds each message of the queue {@code payments} to a balance in PostgreSQL exactly once. The key
 * is the account and the body is the amount. The tables are in {@code sql/ledger.sql}.
 *
 * <p>The database is outside Tiller's commit, so the handler can run twice for a message, even at
 * the same time. The message ID makes a repeated write do nothing, and the fencing token stops a
 * worker that continues after its lease has passed to another.
 *
 * <p>The key's state in Tiller has the account's last payment and balance. If the database lacks
 * that payment, it was rolled back, and the key is parked until an operator has corrected the
 * balance.
 *
 * <p>Usage: {@code LedgerWriter BOOTSTRAP JDBC_URL}.
 */
public final class LedgerWriter {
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

  private LedgerWriter() {}

  public static void main(String[] arguments) throws InterruptedException {
    try (TillerClient client = connectClient(arguments[0]);
        Worker worker =
            client
                .newWorker("payments")
                .concurrency(4)
                .start(
                    (message, transaction) -> handlePayment(arguments[1], message, transaction))) {
      Thread.currentThread().join();
    }
  }

  private static void handlePayment(
      String jdbcUrl, ReceivedMessage payment, Transaction transaction) throws SQLException {
    byte[] state = transaction.getState();
    String[] idsAndBalance = (state == null ? " 0" : new String(state, UTF_8)).split(" ", 2);
    Optional<String> nextState = applyPayment(jdbcUrl, payment, idsAndBalance[0]);
    if (nextState.isPresent()) {
      transaction.setState(nextState.get().getBytes(UTF_8));
    } else {
      transaction.park(
          "the database has lost payment %s, after which the balance was %s"
              .formatted(idsAndBalance[0].replace(",", " or "), idsAndBalance[1]));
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
      long balance = readBalance(database, account, payment.messageId()).orElseThrow();
      database.commit();
      return Optional.of(String.join(",", lastIds) + " " + balance);
    }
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
