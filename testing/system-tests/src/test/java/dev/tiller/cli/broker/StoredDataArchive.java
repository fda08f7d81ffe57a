package dev.tiller.cli.broker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import dev.tiller.broker.BrokerIdentity;
import dev.tiller.broker.BrokerSettings;
import dev.tiller.broker.security.ClusterCredential;
import dev.tiller.broker.server.BrokerServer;
import dev.tiller.cli.cluster.RecoverCommandRun;
import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.BackupLocation;
import dev.tiller.client.admin.RestoreOptions;
import dev.tiller.transport.netty.TlsContexts;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;

/** Extracts the archived data directories and runs brokers on them. */
final class StoredDataArchive {
  private static final String HOST = "127.74.0.1";
  private static final String RECOVERY_HOST = "127.74.0.9";
  private static final int PORT = 27390;
  private static final List<String> NEW_ADDRESSES =
      IntStream.range(PORT, PORT + 3).mapToObj(port -> RECOVERY_HOST + ":" + port).toList();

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

  /**
   * Returns why a broker with {@code clusterId} refuses {@code dataDirectory}, which must not
   * change.
   */
  static String getStartRefusal(Path dataDirectory, String clusterId) throws IOException {
    String address = HOST + ":" + PORT;
    BrokerIdentity identity =
        new BrokerIdentity(address, address, "", List.of(), ClusterCredential.NONE, clusterId);
    Map<Path, HashCode> expectedHashes = hashStoreFiles(dataDirectory);

    Throwable refusal =
        catchThrowable(() -> startBroker(dataDirectory, identity, error -> {}).close());

    assertThat(refusal).isInstanceOf(IllegalArgumentException.class);
    assertThat(hashStoreFiles(dataDirectory)).isNotEmpty().isEqualTo(expectedHashes);
    return refusal.getMessage();
  }

  private static Map<Path, HashCode> hashStoreFiles(Path dataDirectory) throws IOException {
    Map<Path, HashCode> hashes = new TreeMap<>();
    try (Stream<Path> paths = Files.walk(dataDirectory.resolve("store"))) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        hashes.put(file, MoreFiles.asByteSource(file).hash(Hashing.sha256()));
      }
    }
    return hashes;
  }

  private static BrokerServer startBroker(
      Path directory, BrokerIdentity identity, Consumer<Throwable> haltAction) {
    return new BrokerServer(
        new BrokerServer.Configuration(
            directory, identity, BrokerSettings.DEFAULT, TlsContexts.DISABLED),
        new SimpleMeterRegistry(),
        haltAction);
  }

  static void runBroker(Path dataDirectory, Consumer<TillerClient> action) {
    runBrokers(HOST, List.of(dataDirectory), action);
  }

  /**
   * Runs one broker per directory, on consecutive ports of {@code host}: the data stores these
   * addresses. Holds the first one's UDP port as a lock against other builds on this machine.
   */
  static void runBrokers(String host, List<Path> dataDirectories, Consumer<TillerClient> action) {
    try (DatagramSocket unused =
        await("the release of " + host)
            .atMost(TIMEOUT)
            .ignoreException(BindException.class)
            .until(
                () -> new DatagramSocket(new InetSocketAddress(host, PORT)),
                DatagramSocket::isBound)) {
      runBrokersUnderLock(host, dataDirectories, action);
    }
  }

  /** Runs three new brokers with what {@code cluster recover} finds, which must be everything. */
  static void runRecoveredCluster(Path oldDirectory, Consumer<TillerClient> action) {
    runBrokers(
        RECOVERY_HOST,
        listNewDirectories(oldDirectory),
        client -> {
          String addresses = String.join(",", NEW_ADDRESSES);
          Path backupDirectory = oldDirectory.resolveSibling("backup");
          assertThat(
                  RecoverCommandRun.recoverCluster(oldDirectory, backupDirectory, addresses)
                      .get("shards"))
              .isEmpty();
          assertThat(client.getAdminClient().getClusterStatus(false).join().replicaCount())
              .isEqualTo(3);
          action.accept(client);
        });
  }

  /** Runs three new brokers with the newest backup in {@code location}. */
  static void runRestoredCluster(Path location, Consumer<TillerClient> action) {
    runBrokers(
        RECOVERY_HOST,
        listNewDirectories(location),
        client -> {
          RestoreOptions options =
              RestoreOptions.of(BackupLocation.ofDirectory(location.toString()));
          client.getAdminClient().restoreCluster(NEW_ADDRESSES, options, progress -> {}).join();
          action.accept(client);
        });
  }

  private static List<Path> listNewDirectories(Path siblingDirectory) {
    return Stream.of("new-1", "new-2", "new-3").map(siblingDirectory::resolveSibling).toList();
  }

  private static void runBrokersUnderLock(
      String host, List<Path> dataDirectories, Consumer<TillerClient> action) {
    List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();
    List<BrokerServer> brokers = new ArrayList<>();
    try (TillerClient client =
        TillerClient.builder(host + ":" + PORT).requestTimeout(TIMEOUT).build()) {
      for (Path directory : dataDirectories) {
        String address = host + ":" + (PORT + brokers.size());
        BrokerIdentity identity =
            new BrokerIdentity(address, address, "", List.of(), ClusterCredential.NONE);
        brokers.add(startBroker(directory, identity, fatalErrors::add));
      }
      action.accept(client);
    } finally {
      brokers.forEach(BrokerServer::close);
    }
    assertThat(fatalErrors).isEmpty();
  }
}
