package dev.tiller.cli.broker;

import static dev.tiller.cli.broker.InProcessCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import dev.tiller.broker.BrokerIdentity;
import dev.tiller.broker.BrokerSettings;
import dev.tiller.broker.security.ClusterCredential;
import dev.tiller.broker.server.BrokerServer;
import dev.tiller.client.Producer;
import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.ClusterOptions;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.localcluster.Directories;
import dev.tiller.localcluster.Ports;
import dev.tiller.localcluster.Waiting;
import dev.tiller.settings.SettingOverrides;
import dev.tiller.transport.netty.TlsContexts;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cluster of one broker, whose start must neither change nor drop files that are damaged. */
class DamagedOnlyReplicaTest {
  private static final Map<String, String> SETTINGS =
      Map.of(
          "replication.checkpoints.interval-ms", "500",
          "replication.disk.wal-retention-ms", "200");
  private static final int MESSAGE_COUNT = 10;
  private static final int BODY_BYTES = 1_000_000;

  private final String address = "127.0.0.1:" + Ports.reserveFreePair();
  private final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();
  @TempDir private Path directory;
  private Path manifestFile;

  /** The records from this offset on list the files that hold the messages. */
  private int manifestOffset;

  @BeforeEach
  void saveMessages() throws IOException {
    try (BrokerServer unused = startBroker();
        TillerClient client = connect()) {
      Path store = directory.resolve("store/checkpoint");
      manifestFile = store.resolve(Files.readString(store.resolve("CURRENT")).strip());
      manifestOffset = (int) Files.size(manifestFile);
      client.getAdminClient().initCluster(List.of(address), ClusterOptions.DEFAULT).join();
      client.getAdminClient().createQueue("bills", QueueOptions.DEFAULT).join();
      try (Producer producer = client.openProducer()) {
        for (int index = 0; index < MESSAGE_COUNT; index++) {
          producer.send("bills", "key-" + index, new byte[BODY_BYTES]).join();
        }
      }
      Path walManifest = directory.resolve("store/wal/manifest");
      Waiting.requireWithin(
          "the reuse of a WAL segment",
          TIMEOUT,
          () -> readReplayPosition(walManifest) > BODY_BYTES);
    }
  }

  @AfterEach
  void assertNoFatalError() {
    assertThat(fatalErrors).isEmpty();
  }

  @Test
  void startChangesNoFileAndSucceedsOnceTheDamageIsCorrected() throws IOException {
    int lengthOffset = manifestOffset + 5;
    assertStartIsRefused(manifestFile, flipBits(manifestFile, lengthOffset, 0x40));
    assertStartIsRefused(
        manifestFile, Arrays.copyOf(Files.readAllBytes(manifestFile), manifestOffset));
    for (String name : List.of("store/format", "store/wal/manifest", "store/checkpoint/CURRENT")) {
      assertStartIsRefused(directory.resolve(name), flipBits(directory.resolve(name), 10, 1));
    }
    Path wal = directory.resolve("store/wal");
    Path movedWal = Files.move(wal, directory.resolve("moved-wal"));
    assertStartIsRefused();
    Files.createDirectory(wal);
    assertStartIsRefused();
    Directories.deleteRecursively(wal);
    Files.move(movedWal, wal);

    try (BrokerServer unused = startBroker();
        TillerClient client = connect()) {
      assertThat(client.getAdminClient().getMessageAdmin().peekMessages("bills", null, 100).join())
          .hasSize(MESSAGE_COUNT);
    }
  }

  private void assertStartIsRefused(Path file, byte[] damagedContent) throws IOException {
    byte[] content = Files.readAllBytes(file);
    Files.write(file, damagedContent);
    assertStartIsRefused();
    Files.write(file, content);
  }

  private void assertStartIsRefused() throws IOException {
    Map<Path, HashCode> hashes = hashFiles();
    assertThatThrownBy(() -> startBroker().close()).hasMessageContaining("only replica");
    assertThat(hashFiles()).isEqualTo(hashes);
  }

  private Map<Path, HashCode> hashFiles() throws IOException {
    Map<Path, HashCode> hashes = new TreeMap<>();
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        hashes.put(file, Hashing.crc32c().hashBytes(Files.readAllBytes(file)));
      }
    }
    return hashes;
  }

  private static byte[] flipBits(Path file, int offset, int mask) throws IOException {
    byte[] content = Files.readAllBytes(file);
    content[offset] ^= (byte) mask;
    return content;
  }

  /** docs/internals/storage.md has the format. */
  private static long readReplayPosition(Path walManifest) {
    try {
      return ByteBuffer.wrap(Files.readAllBytes(walManifest)).getLong(4 * Integer.BYTES);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private BrokerServer startBroker() {
    BrokerServer.Configuration configuration =
        new BrokerServer.Configuration(
            directory,
            new BrokerIdentity(address, address, "", List.of(), ClusterCredential.NONE),
            SettingOverrides.applyOverrides(BrokerSettings.class, BrokerSettings.DEFAULT, SETTINGS),
            TlsContexts.DISABLED);
    return new BrokerServer(configuration, new SimpleMeterRegistry(), fatalErrors::add);
  }

  private TillerClient connect() {
    return TillerClient.builder(address).requestTimeout(TIMEOUT).build();
  }
}
