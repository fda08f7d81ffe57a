package dev.tiller.examples;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tiller.client.Delivery;
import dev.tiller.client.LowLevelClient;
import dev.tiller.client.Producer;
import dev.tiller.client.ReceiveOptions;
import dev.tiller.client.Worker;
import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.MessageAdmin;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.junit.EmbeddedBroker;
import dev.tiller.junit.TillerExtension;
import dev.tiller.localcluster.ChildProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Stops {@link LedgerWriter} between its write to one system and its write to the other. A trigger
 * stops it there by waiting for a lock that the test holds.
 */
@ExtendWith(TillerExtension.class)
class PostgresExamplesTest {
  private static final String QUEUE = "payments";
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @AutoClose private static PostgresServer postgres;
  private EmbeddedBroker broker;
  private MessageAdmin messages;

  @BeforeAll
  static void startPostgres() throws IOException, SQLException {
    postgres = new PostgresServer();
    postgres.executeSql(Files.readString(Path.of("sql/ledger.sql")));
    postgres.executeSql(
        """
        CREATE TRIGGER before_commit AFTER INSERT ON accounts
          FOR EACH ROW WHEN (NEW.account = 'paused') EXECUTE FUNCTION faults.wait_for_lock();
        CREATE CONSTRAINT TRIGGER during_commit AFTER INSERT ON applied_messages
          INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION faults.wait_for_lock();
        """);
  }

  @BeforeEach
  void createQueue(EmbeddedBroker embeddedBroker) {
    broker = embeddedBroker;
    AdminClient admin = broker.getClient().getAdminClient();
    admin.createQueue(QUEUE, QueueOptions.DEFAULT.withLeaseDuration(Duration.ofSeconds(1))).join();
    messages = admin.getMessageAdmin();
  }

  @Test
  void writerKilledAfterWritingAppliesEachPaymentOnce() throws SQLException {
    String balanceQuery = "SELECT sum(balance) FROM accounts WHERE account = 'killed'";
    IntStream.rangeClosed(1, 10).forEach(amount -> sendPayment("killed", amount));

    postgres.interruptAtTrigger(LedgerWriter.class, broker, ChildProcess::kill).close();
    await().atMost(TIMEOUT).until(() -> postgres.queryNumber(balanceQuery) == 1);
    assertThat(messages.getQueueStats(QUEUE).join().committedTotal()).isZero();

    try (ChildProcess writer = postgres.startExample(LedgerWriter.class, broker)) {
      await()
          .atMost(TIMEOUT)
          .until(() -> messages.getQueueStats(QUEUE).join().committedTotal() == 10);
    }
    assertThat(postgres.queryNumber(balanceQuery)).isEqualTo(55);
  }

  @Test
  void writerPausedInItsTransactionDoesNotBlockItsSuccessor() throws SQLException {
    sendPayment("paused", 7);

    try (ChildProcess paused =
            postgres.interruptAtTrigger(LedgerWriter.class, broker, ChildProcess::pause);
        Worker successor =
            broker
                .getClient()
                .newWorker(QUEUE)
                .start(
                    (payment, transaction) ->
                        LedgerWriter.applyPayment(postgres.getJdbcUrl(), payment, ""))) {
      postgres.awaitNumber("SELECT sum(balance) FROM accounts WHERE account = 'paused'", 7);
    }
  }

  @Test
  void writerWithExpiredLeaseIsFenced() throws SQLException {
    sendPayment("fenced", 7);
    LowLevelClient operations = broker.getClient().getLowLevelClient();
    ReceiveOptions options = ReceiveOptions.DEFAULT.withWaitTime(TIMEOUT);
    Delivery expired = operations.receive(QUEUE, options).join().get(0);
    LedgerWriter.applyPayment(
        postgres.getJdbcUrl(), operations.receive(QUEUE, options).join().get(0), "");

    assertThatThrownBy(() -> LedgerWriter.applyPayment(postgres.getJdbcUrl(), expired, ""))
        .hasMessageContaining("is stale");
    assertThat(postgres.queryNumber("SELECT balance FROM accounts WHERE account = 'fenced'"))
        .isEqualTo(7);
  }

  @Test
  void paymentIsDurableWhateverTheServersDefault() throws SQLException {
    postgres.executeSql(
        """
        CREATE TRIGGER record AFTER UPDATE ON accounts
          FOR EACH ROW WHEN (NEW.account = 'durable') EXECUTE FUNCTION faults.record_durability()
        """);
    sendPayment("durable", 7);
    ReceiveOptions options = ReceiveOptions.DEFAULT.withWaitTime(TIMEOUT);

    LedgerWriter.applyPayment(
        postgres.getJdbcUrl(),
        broker.getClient().getLowLevelClient().receive(QUEUE, options).join().get(0),
        "");

    postgres.assertDurableWrites();
  }

  private void sendPayment(String account, int amount) {
    try (Producer producer = broker.getClient().openProducer()) {
      producer.send(QUEUE, account, Integer.toString(amount).getBytes(UTF_8)).join();
    }
  }
}
