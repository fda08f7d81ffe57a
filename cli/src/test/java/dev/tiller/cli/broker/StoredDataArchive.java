package dev.tiller.cli.broker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tiller.broker.BrokerIdentity;
import dev.tiller.broker.BrokerSettings;
import dev.tiller.broker.security.ClusterCredential;
import dev.tiller.broker.server.BrokerServer;
import dev.tiller.client.TillerClient;
import dev.tiller.transport.netty.TlsContexts;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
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
  private static final String HOST = "127.74.0.1";
  private static final int PORT = 27390;

  /** Stored in the data as the broker's identity. */
  private static final String ADDRESS = HOST + ":" + PORT;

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

  /** Holds the UDP port of the fixed address as a lock against other builds on this machine. */
  static void runBroker(Path dataDirectory, Consumer<TillerClient> action) {
    try (DatagramSocket unused =
        await("the release of " + ADDRESS)
            .atMost(TIMEOUT)
            .ignoreException(BindException.class)
            .until(
                () -> new DatagramSocket(new InetSocketAddress(HOST, PORT)),
                DatagramSocket::isBound)) {
      runBrokerUnderLock(dataDirectory, action);
    }
  }

  private static void runBrokerUnderLock(Path dataDirectory, Consumer<TillerClient> action) {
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
