package dev.tiller.examples;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tiller.client.Delivery;
import dev.tiller.client.LowLevelClient;
import dev.tiller.client.Producer;
import dev.tiller.client.ReceiveOptions;
import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.KeyInfo;
import dev.tiller.client.admin.MessageAdmin;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.client.admin.QueueStats;
import dev.tiller.junit.EmbeddedBroker;
import dev.tiller.junit.TillerExtension;
import dev.tiller.localcluster.ChildProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(TillerExtension.class)
class LedgerRollbackTest {
  private static final String QUEUE = "payments";

  @Test
  void accountWhosePaymentsTheDatabaseHasLostIsParkedUntilItIsRepaired(EmbeddedBroker broker)
      throws IOException, SQLException {
    broker.getClient().getAdminClient().createQueue(QUEUE, QueueOptions.DEFAULT).join();
    MessageAdmin messages = broker.getClient().getAdminClient().getMessageAdmin();
    try (PostgresServer postgres = new PostgresServer();
        Producer producer = broker.getClient().openProducer()) {
      postgres.executeSql(Files.readString(Path.of("sql/ledger.sql")));
      try (ChildProcess writer = postgres.startExample(LedgerWriter.class, broker)) {
        producer.send(QUEUE, "account", "70".getBytes(UTF_8)).join();
        awaitStats(messages, stats -> stats.committedTotal() == 1);
        postgres.executeSql(
            "CREATE TABLE lost AS TABLE applied_messages; TRUNCATE accounts, applied_messages");

        producer.send(QUEUE, "account", "5".getBytes(UTF_8)).join();

        awaitStats(messages, stats -> stats.parkedKeys() + stats.committedTotal() == 2);
        assertThat(postgres.queryNumber("SELECT count(*) FROM accounts")).isZero();
        KeyInfo key = messages.listKeyPage(QUEUE, true, null, 1).join().items().get(0);
        assertThat(key.lastError()).contains("balance was 70");

        postgres.executeSql(
            "INSERT INTO accounts VALUES ('account', 70, 0); INSERT INTO applied_messages TABLE lost");
        messages.retryHead(key.headReference()).join();
        postgres.awaitNumber("SELECT balance FROM accounts", 75);
      }
    }
  }

  @Test
  void rollbackIsNoticedAfterTheRedriveOfAPaymentThatPrecedesIt(EmbeddedBroker broker)
      throws IOException, SQLException {
    AdminClient admin = broker.getClient().getAdminClient();
    admin.createQueue("dead", QueueOptions.DEFAULT).join();
    admin
        .createQueue(QUEUE, QueueOptions.DEFAULT.withMaxAttempts(1).withDeadLetterQueue("dead"))
        .join();
    MessageAdmin messages = admin.getMessageAdmin();
    LowLevelClient operations = broker.getClient().getLowLevelClient();
    try (PostgresServer postgres = new PostgresServer();
        Producer producer = broker.getClient().openProducer()) {
      postgres.executeSql(Files.readString(Path.of("sql/ledger.sql")));
      producer.send(QUEUE, "account", "70".getBytes(UTF_8)).join();
      Delivery first =
          operations
              .receive(QUEUE, ReceiveOptions.DEFAULT.withWaitTime(Duration.ofMinutes(1)))
              .join()
              .get(0);
      LedgerWriter.applyPayment(postgres.getJdbcUrl(), first, "");
      operations.nack(first.lease(), null, "the reply to the database's commit was lost").join();
      postgres.executeSql("CREATE TABLE saved AS TABLE applied_messages");
      try (ChildProcess writer = postgres.startExample(LedgerWriter.class, broker)) {
        producer.send(QUEUE, "account", "5".getBytes(UTF_8)).join();
        awaitStats(messages, stats -> stats.committedTotal() == 1);
        await()
            .atMost(Duration.ofMinutes(1))
            .until(() -> messages.getQueueStats("dead").join().ready() == 1);
        messages.redriveMessages("dead", null, 1, count -> {}).join();
        awaitStats(messages, stats -> stats.committedTotal() == 2);
        postgres.executeSql(
            "DELETE FROM applied_messages WHERE message_id NOT IN (SELECT message_id FROM saved);"
                + " UPDATE accounts SET balance = 70");

        producer.send(QUEUE, "account", "1".getBytes(UTF_8)).join();

        awaitStats(messages, stats -> stats.parkedKeys() + stats.committedTotal() == 3);
        assertThat(postgres.queryNumber("SELECT balance FROM accounts")).isEqualTo(70);
      }
    }
  }

  @Test
  void accountWithoutAFurtherPaymentIsReportedAfterARollback(EmbeddedBroker broker)
      throws IOException, SQLException {
    broker.getClient().getAdminClient().createQueue(QUEUE, QueueOptions.DEFAULT).join();
    MessageAdmin messages = broker.getClient().getAdminClient().getMessageAdmin();
    try (PostgresServer postgres = new PostgresServer();
        Producer producer = broker.getClient().openProducer()) {
      postgres.executeSql(Files.readString(Path.of("sql/ledger.sql")));
      try (ChildProcess writer = postgres.startExample(LedgerWriter.class, broker)) {
        producer.send(QUEUE, "intact", "5".getBytes(UTF_8)).join();
        producer.send(QUEUE, "idle", "70".getBytes(UTF_8)).join();
        awaitStats(messages, stats -> stats.committedTotal() == 2);

        postgres.executeSql("DELETE FROM applied_messages WHERE account = 'idle'");

        await()
            .atMost(Duration.ofMinutes(1))
            .untilAsserted(
                () ->
                    assertThat(postgres.readExampleLog())
                        .containsPattern("\"idle\".*balance was 70")
                        .doesNotContain("intact"));
      }
    }
  }

  @Test
  void stateStaysSmallAndShowsARollbackAfterManyRepeatedPayments(EmbeddedBroker broker)
      throws IOException, SQLException {
    broker.getClient().getAdminClient().createQueue(QUEUE, QueueOptions.DEFAULT).join();
    try (PostgresServer postgres = new PostgresServer();
        Producer producer = broker.getClient().openProducer()) {
      postgres.executeSql(Files.readString(Path.of("sql/ledger.sql")));
      producer.send(QUEUE, "account", "70".getBytes(UTF_8)).join();
      Delivery payment =
          broker
              .getClient()
              .getLowLevelClient()
              .receive(QUEUE, ReceiveOptions.DEFAULT.withWaitTime(Duration.ofMinutes(1)))
              .join()
              .get(0);
      postgres.executeSql(
          "INSERT INTO accounts VALUES ('account', 0, 0); INSERT INTO applied_messages VALUES ('account', 'newer')");
      String ids = "newer";
      LedgerWriter.applyPayment(postgres.getJdbcUrl(), payment, "");

      for (int count = 0; count < 10; count++) {
        ids = LedgerWriter.applyPayment(postgres.getJdbcUrl(), payment, ids).orElseThrow();
        assertThat(ids).endsWith(" 70");
        ids = ids.split(" ")[0];
        assertThat(ids.split(",")).hasSizeLessThanOrEqualTo(8);
      }

      postgres.executeSql(
          "DELETE FROM applied_messages WHERE message_id <> '%s'".formatted(payment.messageId()));
      assertThat(LedgerWriter.applyPayment(postgres.getJdbcUrl(), payment, ids)).isEmpty();
    }
  }

  private static void awaitStats(MessageAdmin messages, Predicate<QueueStats> predicate) {
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> messages.getQueueStats(QUEUE).join(), predicate);
  }
}
