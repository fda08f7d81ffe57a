package dev.tiller.examples;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tiller.client.Delivery;
import dev.tiller.client.LowLevelClient;
import dev.tiller.client.Producer;
import dev.tiller.client.ReceiveOptions;
import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.MessageAdmin;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.junit.EmbeddedBroker;
import dev.tiller.junit.TillerExtension;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(TillerExtension.class)
class LedgerRedriveTest {
  private static final String QUEUE = "payments";
  private static final String DEAD_LETTER_QUEUE = "dead.payments";
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @Test
  void paymentThatWasAppliedBeforeItWasDeadLetteredIsNotAppliedAgain(EmbeddedBroker broker)
      throws IOException, SQLException {
    AdminClient admin = broker.getClient().getAdminClient();
    MessageAdmin messages = admin.getMessageAdmin();
    LowLevelClient operations = broker.getClient().getLowLevelClient();
    admin.createQueue(DEAD_LETTER_QUEUE, QueueOptions.DEFAULT).join();
    admin
        .createQueue(
            QUEUE, QueueOptions.DEFAULT.withMaxAttempts(2).withDeadLetterQueue(DEAD_LETTER_QUEUE))
        .join();
    ReceiveOptions options = ReceiveOptions.DEFAULT.withWaitTime(TIMEOUT);
    try (PostgresServer postgres = new PostgresServer();
        Producer producer = broker.getClient().openProducer()) {
      postgres.executeSql(Files.readString(Path.of("sql/ledger.sql")));
      producer.send(QUEUE, "account", "70".getBytes(UTF_8)).join();

      // The first attempt ends after its database commit, so its lease expires. The second fails.
      Delivery first =
          operations
              .receive(QUEUE, options.withLeaseDuration(Duration.ofMillis(500)))
              .join()
              .get(0);
      LedgerWriter.applyPayment(postgres.getJdbcUrl(), first, "");
      Delivery second = operations.receive(QUEUE, options).join().get(0);
      operations.nack(second.lease(), null, "the database is unreachable").join();
      await()
          .atMost(TIMEOUT)
          .until(() -> messages.getQueueStats(DEAD_LETTER_QUEUE).join().ready() == 1);

      messages.redriveMessages(DEAD_LETTER_QUEUE, null, 1, count -> {}).join();
      LedgerWriter.applyPayment(
          postgres.getJdbcUrl(), operations.receive(QUEUE, options).join().get(0), "");

      assertThat(postgres.queryNumber("SELECT balance FROM accounts")).isEqualTo(70);
    }
  }
}
