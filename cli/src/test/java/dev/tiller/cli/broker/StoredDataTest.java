package dev.tiller.cli.broker;

import static dev.tiller.cli.broker.StoredDataGenerator.KEY;
import static dev.tiller.cli.broker.StoredDataGenerator.receiveMessages;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import dev.tiller.client.Delivery;
import dev.tiller.client.LowLevelClient;
import dev.tiller.client.ProducerSession;
import dev.tiller.client.StateChange;
import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.KeyInfo;
import dev.tiller.client.admin.TokenGrant;
import dev.tiller.client.admin.TokenInfo;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Every release must open the archived data directory, so an archive is never regenerated once its
 * format is released. docs/testing.md has the command that generates it.
 */
class StoredDataTest {
  private static final Path ARCHIVE =
      Path.of("src/test/resources/dev/tiller/cli/broker/data-format-1.zip");

  @TempDir private Path directory;

  @Test
  void dataOfFormatVersion1OpensWhole() throws IOException {
    verifyArchive(ARCHIVE);
  }

  @Test
  void generatedDataOpensWhole() throws IOException {
    Path dataDirectory = directory.resolve("generated");
    Path archive = directory.resolve("generated.zip");
    StoredDataGenerator.generateData(dataDirectory);
    createArchive(dataDirectory, archive);

    verifyArchive(archive);

    if (Boolean.getBoolean("storedData.replaceArchive")) {
      Files.copy(archive, ARCHIVE, REPLACE_EXISTING);
    }
  }

  private void verifyArchive(Path archive) throws IOException {
    Path dataDirectory = directory.resolve("extracted");
    extractArchive(archive, dataDirectory);
    StoredDataGenerator.runBroker(
        dataDirectory,
        Duration.ofSeconds(1),
        (client, checkpoints) -> {
          for (String prefix :
              List.of(StoredDataGenerator.CHECKPOINT_PREFIX, StoredDataGenerator.WAL_PREFIX)) {
            verifyDescriptions(client.getAdminClient(), prefix);
            verifyMessages(client.getLowLevelClient(), prefix);
          }
          assertThat(client.getAdminClient().getClusterStatus(true).join().shards())
              .anyMatch(shard -> shard.startKey() == StoredDataGenerator.SPLIT_KEY);
        });
  }

  private static void verifyDescriptions(AdminClient admin, String prefix) {
    assertThat(admin.getQueue(prefix + "ready").join().maxAttempts()).isEqualTo(7);
    assertThatThrownBy(admin.getQueue(prefix + "deleted")::join)
        .hasMessageContaining("does not exist");
    assertThat(admin.listTokens().join())
        .extracting(TokenInfo::name, TokenInfo::grants)
        .contains(tuple(prefix + "token", List.of(new TokenGrant(prefix, true, false, false))));
    assertThat(admin.getMessageAdmin().describeKey(prefix + "parked", KEY).join())
        .extracting(KeyInfo::status, KeyInfo::failedAttempts, KeyInfo::lastError)
        .containsExactly(KeyInfo.Status.PARKED, 1, "invalid");
  }

  private static void verifyMessages(LowLevelClient operations, String prefix) {
    List<Delivery> deliveries = receiveMessages(operations, prefix + "ready", 10);
    assertThat(deliveries)
        .map(StoredDataTest::decodeBody)
        .containsExactly(StoredDataGenerator.LARGE_BODY, "last");
    assertThat(deliveries.get(0).headers()).containsEntry("trace", "7");
    assertThat(deliveries.get(0).state()).asString(UTF_8).isEqualTo("booked");
    assertThat(operations.readState(prefix + "ready", KEY).join()).isPresent();
    assertThat(receiveMessages(operations, prefix + "dead", 10))
        .map(StoredDataTest::decodeBody)
        .containsExactly("dead letter");
    assertThat(receiveMessages(operations, prefix + "delayed", 10))
        .map(StoredDataTest::decodeBody)
        .containsExactly("delayed");
    String openLease = decodeBody(receiveMessages(operations, prefix + "outputs", 1).get(0));
    assertThat(operations.commit(openLease, StateChange.KEEP, List.of()).join().duplicate())
        .isFalse();
    assertThat(operations.openProducer(prefix + "producer").join())
        .isEqualTo(new ProducerSession(2, 8));
  }

  private static String decodeBody(Delivery delivery) {
    return new String(delivery.body(), UTF_8);
  }

  private static void createArchive(Path dataDirectory, Path archive) throws IOException {
    try (Stream<Path> paths = Files.walk(dataDirectory.resolve("store"));
        ZipOutputStream output = new ZipOutputStream(Files.newOutputStream(archive))) {
      for (Path file : paths.filter(StoredDataTest::isDataFile).sorted().toList()) {
        output.putNextEntry(new ZipEntry(dataDirectory.relativize(file).toString()));
        Files.copy(file, output);
      }
    }
  }

  /** Excludes RocksDB's diagnostic logs, which describe the machine. */
  private static boolean isDataFile(Path path) {
    return Files.isRegularFile(path) && !path.getFileName().toString().startsWith("LOG");
  }

  private static void extractArchive(Path archive, Path dataDirectory) throws IOException {
    try (ZipInputStream input = new ZipInputStream(Files.newInputStream(archive))) {
      for (ZipEntry entry = input.getNextEntry(); entry != null; entry = input.getNextEntry()) {
        Path file = dataDirectory.resolve(entry.getName());
        Files.createDirectories(file.getParent());
        Files.copy(input, file);
      }
    }
  }
}
