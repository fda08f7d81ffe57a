package dev.tiller.cli.broker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.broker.BrokerIdentity;
import dev.tiller.broker.BrokerSettings;
import dev.tiller.broker.security.ClusterCredential;
import dev.tiller.broker.server.BrokerServer;
import dev.tiller.client.Delivery;
import dev.tiller.client.ProducerSession;
import dev.tiller.client.ReceiveOptions;
import dev.tiller.client.TillerClient;
import dev.tiller.transport.netty.TlsContexts;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Every release must open the archived data directory, so the archive is never regenerated. It is
 * that of a single broker that was killed after a checkpoint and one more send.
 */
class StoredDataTest {
  /** Stored in the data as the broker's identity. */
  private static final String ADDRESS = "127.74.0.1:27390";

  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();

  @Test
  void dataOfFormatVersion1OpensWhole(@TempDir Path directory) throws IOException {
    extractArchive("data-format-1.zip", directory);

    BrokerServer broker = startBroker(directory);
    try (broker;
        TillerClient client = TillerClient.builder(ADDRESS).requestTimeout(TIMEOUT).build()) {
      List<Delivery> deliveries =
          client
              .getLowLevelClient()
              .receive("dispatch", new ReceiveOptions(10, TIMEOUT, Duration.ZERO, 10))
              .join();

      assertThat(deliveries)
          .extracting(delivery -> new String(delivery.body(), UTF_8))
          .containsExactly("x".repeat(2000), "last");
      assertThat(deliveries.get(0).headers()).containsEntry("trace", "7");
      assertThat(deliveries.get(0).state()).asString(UTF_8).isEqualTo("booked");
      assertThat(client.getLowLevelClient().readState("dispatch", "container").join()).isPresent();
      assertThat(client.getAdminClient().getQueue("dispatch").join().maxAttempts()).isEqualTo(7);
      assertThat(client.getLowLevelClient().openProducer("relay").join())
          .isEqualTo(new ProducerSession(2, 4));
    }
    assertThat(fatalErrors).isEmpty();
  }

  private BrokerServer startBroker(Path directory) {
    BrokerIdentity identity =
        new BrokerIdentity(ADDRESS, ADDRESS, "", List.of(), ClusterCredential.NONE);
    return new BrokerServer(
        new BrokerServer.Configuration(
            directory, identity, BrokerSettings.DEFAULT, TlsContexts.DISABLED),
        new SimpleMeterRegistry(),
        fatalErrors::add);
  }

  private static void extractArchive(String resource, Path directory) throws IOException {
    try (ZipInputStream archive =
        new ZipInputStream(StoredDataTest.class.getResourceAsStream(resource))) {
      for (ZipEntry entry = archive.getNextEntry(); entry != null; entry = archive.getNextEntry()) {
        Path path = directory.resolve(entry.getName());
        if (entry.isDirectory()) {
          Files.createDirectories(path);
        } else {
          Files.copy(archive, path);
        }
      }
    }
  }
}
