package dev.tiller.junit;

import dev.tiller.broker.BrokerIdentity;
import dev.tiller.broker.BrokerSettings;
import dev.tiller.broker.security.ClusterCredential;
import dev.tiller.broker.server.BrokerServer;
import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.ClusterOptions;
import dev.tiller.settings.SettingOverrides;
import dev.tiller.transport.netty.TlsContexts;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * A cluster of one real broker in this JVM, on a free loopback port and without security. It is
 * thread-safe. With JUnit, use {@link TillerExtension}.
 */
public final class EmbeddedBroker implements AutoCloseable {
  private static final String HOST = "127.0.0.1";
  private static final Map<String, String> SMALL_SETTINGS =
      Map.of(
          "loop-count", "1",
          "read-thread-count", "2",
          "wal.max-spare-bytes", "67108864",
          "replication.disk.reserve-bytes", "67108864");

  private final Path dataDirectory;
  private final String address;
  private final CompletableFuture<Throwable> fatalError = new CompletableFuture<>();
  private final BrokerServer server;
  private final TillerClient client;

  private EmbeddedBroker() throws IOException {
    address = HOST + ":" + findFreePort();
    dataDirectory = Files.createTempDirectory("tiller-embedded-");
    BrokerServer.Configuration configuration =
        new BrokerServer.Configuration(
            dataDirectory,
            new BrokerIdentity(address, address, "", List.of(), ClusterCredential.NONE),
            SettingOverrides.applyOverrides(
                BrokerSettings.class, BrokerSettings.DEFAULT, SMALL_SETTINGS),
            TlsContexts.DISABLED);
    server = new BrokerServer(configuration, new SimpleMeterRegistry(), fatalError::complete);
    client = TillerClient.connect(address);
  }

  /** Starts a broker with a temporary data directory, and waits until it answers requests. */
  public static EmbeddedBroker start() throws IOException {
    EmbeddedBroker broker = new EmbeddedBroker();
    try {
      AdminClient admin = broker.client.getAdminClient();
      admin.initCluster(List.of(broker.address), ClusterOptions.DEFAULT).join();
      admin.getClusterStatus(false).join();
      return broker;
    } catch (RuntimeException exception) {
      broker.close();
      throw exception;
    }
  }

  /** Returns the address for {@link TillerClient#connect}. */
  public String getBootstrap() {
    return address;
  }

  /** Returns a client, which is closed with the broker. */
  public TillerClient getClient() {
    return client;
  }

  Path getDataDirectory() {
    return dataDirectory;
  }

  /**
   * Stops the broker and deletes its data.
   *
   * @throws IllegalStateException if the broker had a fatal error, such as a disk failure
   */
  @Override
  public void close() {
    // A test may end with its interrupt status set, which would abort the broker's shutdown.
    boolean interrupted = Thread.interrupted();
    try {
      client.close(Duration.ZERO);
      server.close();
    } finally {
      deleteDataDirectory();
      if (interrupted) {
        Thread.currentThread().interrupt();
      }
    }
    if (fatalError.isDone()) {
      throw new IllegalStateException("the embedded broker failed", fatalError.join());
    }
  }

  private void deleteDataDirectory() {
    try (Stream<Path> paths = Files.walk(dataDirectory)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static int findFreePort() throws IOException {
    try (ServerSocket socket = new ServerSocket()) {
      socket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      return socket.getLocalPort();
    }
  }
}
