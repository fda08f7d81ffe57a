package dev.tiller.cli.broker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.broker.BrokerIdentity;
import dev.tiller.broker.BrokerSettings;
import dev.tiller.broker.security.ClusterCredential;
import dev.tiller.broker.server.BrokerServer;
import dev.tiller.client.TillerClient;
import dev.tiller.transport.netty.TlsContexts;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;

/** Extracts the archived data directories of a single broker, and runs a broker on them. */
final class StoredDataArchive {
  /** Stored in the data as the broker's identity. */
  private static final String ADDRESS = "127.74.0.1:27390";

  static final Duration TIMEOUT = Duration.ofMinutes(1);

  private StoredDataArchive() {}

  static void extractArchive(String resourceName, Path outputDirectory) throws IOException {
    try (ZipInputStream input =
        new ZipInputStream(StoredDataArchive.class.getResourceAsStream(resourceName))) {
      for (ZipEntry entry = input.getNextEntry(); entry != null; entry = input.getNextEntry()) {
        Path file = outputDirectory.resolve(entry.getName());
        Files.createDirectories(file.getParent());
        Files.copy(input, file);
      }
    }
  }

  static void runBroker(Path dataDirectory, Consumer<TillerClient> action) {
    BrokerIdentity identity =
        new BrokerIdentity(ADDRESS, ADDRESS, "", List.of(), ClusterCredential.NONE);
    List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();
    BrokerServer broker =
        new BrokerServer(
            new BrokerServer.Configuration(
                dataDirectory, identity, BrokerSettings.DEFAULT, TlsContexts.DISABLED),
            new SimpleMeterRegistry(),
            fatalErrors::add);
    try (broker;
        TillerClient client = TillerClient.builder(ADDRESS).requestTimeout(TIMEOUT).build()) {
      action.accept(client);
    }
    assertThat(fatalErrors).isEmpty();
  }
}
