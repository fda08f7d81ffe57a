package dev.tiller.examples;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.junit.EmbeddedBroker;
import dev.tiller.junit.TillerExtension;
import dev.tiller.localcluster.ChildProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.logging.Logger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.extension.ExtendWith;

/** Runs OutboxRelay in this process, against a real PostgreSQL server and an embedded broker. */
@ExtendWith(TillerExtension.class)
abstract class OutboxFixture {
  private static final Logger RELAY_LOGGER = Logger.getLogger(OutboxRelay.class.getName());
  static final String PRODUCER = "postgres-outbox";
  static final String QUEUE = "orders";

  @AutoClose static PostgresServer postgres;
  private final List<String> logLines = new CopyOnWriteArrayList<>();
  private ExecutorService relays = Executors.newCachedThreadPool();
  EmbeddedBroker broker;
  AdminClient admin;

  @BeforeAll
  static void startPostgres() throws IOException, SQLException {
    postgres = new PostgresServer();
  }

  @BeforeEach
  void createTablesAndQueue(EmbeddedBroker embeddedBroker) throws IOException, SQLException {
    broker = embeddedBroker;
    admin = broker.getClient().getAdminClient();
    admin.createQueue(QUEUE, QueueOptions.DEFAULT).join();
    postgres.executeSql("DROP SCHEMA public CASCADE; CREATE SCHEMA public");
    postgres.executeSql(Files.readString(Path.of("sql/outbox.sql")));
    postgres.executeSql("UPDATE outbox_counter SET producer_name = '" + PRODUCER + "'");
    RELAY_LOGGER.setFilter(entry -> !logLines.add(entry.getMessage()));
  }

  @AfterEach
  void stopRelays() throws InterruptedException {
    relays.shutdownNow();
    assertThat(relays.awaitTermination(1, TimeUnit.MINUTES)).isTrue();
    relays = Executors.newCachedThreadPool();
  }

  void startRelay() {
    startRelay(postgres.getJdbcUrl());
  }

  void startRelay(String jdbcUrl) {
    startRelay(broker.getBootstrap(), jdbcUrl);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A relay ends only when it is interrupted.
  void startRelay(String bootstrap, String jdbcUrl) {
    relays.submit(
        () -> {
          OutboxRelay.main(new String[] {bootstrap, jdbcUrl});
          return null;
        });
  }

  static void killWithRollback(ChildProcess relay) {
    relay.kill();
    postgres.awaitNumber(
        "SELECT count(pg_terminate_backend(pid)) FROM pg_locks WHERE NOT granted", 0);
  }

  static void insertRows(String queue, int first, int last) throws SQLException {
    postgres.executeSql(
        "INSERT INTO outbox (queue, key, body) SELECT '%s', 'key', n::text::bytea FROM generate_series(%d, %d) n"
            .formatted(queue, first, last));
  }

  /** Inserts the first rows as a relay leaves them that is killed before it sends. */
  static void insertNumberedRows(String queue, int rowCount) throws SQLException {
    insertRows(queue, 1, rowCount);
    postgres.executeSql("UPDATE outbox SET sequence = id");
    postgres.executeSql("UPDATE outbox_counter SET last_sequence = " + rowCount);
  }

  static long countHeldRows() throws SQLException {
    return postgres.queryNumber("SELECT count(*) FROM outbox_held");
  }

  static void awaitOutboxSize(int rowCount) {
    postgres.awaitNumber("SELECT count(*) FROM outbox", rowCount);
  }

  void awaitLogLine(String text) {
    await()
        .atMost(PostgresServer.TIMEOUT)
        .untilAsserted(() -> assertThat(logLines).anyMatch(line -> line.contains(text)));
  }

  void assertNoLogLine(String text) {
    assertThat(logLines).noneMatch(line -> line.contains(text));
  }

  long readEpoch() {
    return admin.getProducerAdmin().describeProducer(PRODUCER).join().epoch();
  }

  void assertStoredRows(String queue, int rowCount) {
    assertThat(admin.getMessageAdmin().peekMessages(queue, "key", 1000).join())
        .map(message -> Integer.valueOf(new String(message.body(), UTF_8)))
        .isEqualTo(IntStream.rangeClosed(1, rowCount).boxed().toList());
  }
}
