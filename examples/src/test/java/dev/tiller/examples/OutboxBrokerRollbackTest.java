package dev.tiller.examples;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tiller.broker.BrokerIdentity;
import dev.tiller.broker.BrokerSettings;
import dev.tiller.broker.security.ClusterCredential;
import dev.tiller.broker.server.BrokerServer;
import dev.tiller.client.Message;
import dev.tiller.client.NamedProducer;
import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.ClusterOptions;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.localcluster.ChildProcess;
import dev.tiller.localcluster.Ports;
import dev.tiller.settings.SettingOverrides;
import dev.tiller.transport.netty.TlsContexts;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Replaces a broker's data directory with an earlier copy while a relay runs. */
class OutboxBrokerRollbackTest extends OutboxFixture {
  private static final Map<String, String> SETTINGS =
      Map.of(
          "loop-count", "1",
          "wal.max-spare-bytes", "67108864",
          "replication.disk.reserve-bytes", "67108864");

  private final String address = "127.0.0.1:" + Ports.reserveFreePair();

  @Test
  void relayUsesNoSequenceOfAnotherOpenWithItsEpoch(@TempDir Path directory)
      throws IOException, SQLException {
    Path original = directory.resolve("original");
    Path copy = directory.resolve("copy");
    try (BrokerServer unused = startBroker(original);
        TillerClient client = connectClient()) {
      client.getAdminClient().initCluster(List.of(address), ClusterOptions.DEFAULT).join();
      client.getAdminClient().createQueue(QUEUE, QueueOptions.DEFAULT).join();
    }
    ChildProcess.runUtility("cp", "--archive", original.toString(), copy.toString());
    insertRows(QUEUE, 1, 1);
    postgres.executeSql("BEGIN; SELECT FROM outbox FOR UPDATE");
    try (BrokerServer unused = startBroker(original)) {
      startRelay(address, postgres.getJdbcUrl());
      postgres.awaitNumber("SELECT count(*) FROM pg_locks WHERE NOT granted", 1);
    }
    long relayEpoch = postgres.queryNumber("SELECT epoch FROM outbox_counter");

    try (BrokerServer unused = startBroker(copy);
        TillerClient client = connectClient()) {
      NamedProducer successor;
      do {
        successor = client.openProducer(PRODUCER, 0);
      } while (successor.getEpoch() < relayEpoch);
      assertThat(successor.getEpoch()).isEqualTo(relayEpoch);
      postgres.executeSql("COMMIT");
      awaitOutboxSize(0);

      assertThatThrownBy(successor.send(1, Message.of(QUEUE, "key", new byte[0]))::join)
          .hasMessageContaining("FENCED_EPOCH");
    }
  }

  private TillerClient connectClient() {
    return TillerClient.builder(address).requestTimeout(PostgresServer.TIMEOUT).build();
  }

  private BrokerServer startBroker(Path dataDirectory) throws IOException {
    return new BrokerServer(
        new BrokerServer.Configuration(
            dataDirectory,
            new BrokerIdentity(address, address, "", List.of(), ClusterCredential.NONE),
            SettingOverrides.applyOverrides(BrokerSettings.class, BrokerSettings.DEFAULT, SETTINGS),
            TlsContexts.DISABLED),
        new SimpleMeterRegistry(),
        Throwable::printStackTrace);
  }
}
