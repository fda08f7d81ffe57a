package dev.tiller.storage.directory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import dev.tiller.storage.CorruptionException;
import dev.tiller.storage.FileTrees;
import dev.tiller.storage.StorageException;
import dev.tiller.storage.checkpoint.CheckpointBatch;
import dev.tiller.storage.checkpoint.CheckpointStore;
import dev.tiller.storage.checkpoint.RocksDbCheckpointStore;
import dev.tiller.storage.checkpoint.RocksDbSettings;
import dev.tiller.storage.wal.FlushPacer;
import dev.tiller.storage.wal.WalAppender;
import dev.tiller.storage.wal.WalEnvironment;
import dev.tiller.storage.wal.WalSettings;
import dev.tiller.storage.wal.WriteAheadLog;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DataDirectoryTest {
  private static final ByteString KEY = ByteString.copyFromUtf8("key");

  @TempDir Path root;

  @Test
  void lockedDirectoryIsRefusedUntilItIsClosed() {
    DataDirectory directory = DataDirectory.open(root);
    assertThatThrownBy(() -> DataDirectory.open(root)).hasMessageContaining("holds its lock");
    directory.close();
    DataDirectory.open(root).close();
  }

  /** POSIX releases a process's lock when it closes any descriptor of the file. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void refusedOpenInTheSameProcessKeepsTheLock() throws IOException {
    Path alias = Files.createSymbolicLink(root.resolve("alias"), root);
    try (DataDirectory unused = DataDirectory.open(root)) {
      assertThatThrownBy(() -> DataDirectory.open(alias)).hasMessageContaining("holds its lock");

      String pattern =
          "POSIX +ADVISORY +WRITE +%d +\\w+:\\w+:%s "
              .formatted(
                  ProcessHandle.current().pid(),
                  Files.getAttribute(root.resolve("lock"), "unix:ino"));
      assertThat(Files.readString(Path.of("/proc/locks"))).containsPattern(pattern);
    }
  }

  @Test
  void otherFormatVersionIsRefusedButNotReportedAsCorruption() throws IOException {
    try (DataDirectory directory = DataDirectory.open(root)) {
      Path formatFile = root.resolve("store/format");
      Files.writeString(formatFile, DataDirectory.formatVersionLine(6));
      assertThatThrownBy(directory::openReadOnlyStore)
          .isExactlyInstanceOf(StorageException.class)
          .hasMessageContaining("format version 6");

      Files.writeString(formatFile, DataDirectory.formatVersionLine(1).replace(" 1 ", " 4 "));
      assertThatThrownBy(directory::openReadOnlyStore).isInstanceOf(CorruptionException.class);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void earlierFormatIsMarkedAsVersion5BeforeItCanBeWritten(int version) throws IOException {
    try (DataDirectory directory = DataDirectory.open(root)) {
      Path formatFile = root.resolve("store/format");
      Files.writeString(formatFile, DataDirectory.formatVersionLine(version));

      directory.openReadOnlyStore().close();
      assertThat(formatFile).hasContent(DataDirectory.formatVersionLine(version));

      directory.openCheckpointStore(RocksDbSettings.DEFAULTS, new SimpleMeterRegistry()).close();
      assertThat(formatFile).hasContent(DataDirectory.formatVersionLine(5));
    }
  }

  @Test
  void corruptDirectoryOpensAfterQuarantine() throws IOException {
    try (DataDirectory directory = DataDirectory.open(root)) {
      directory.openWalFileSystem().replaceFile("data", new byte[1]);
      Files.delete(root.resolve("store/format"));
    }
    try (DataDirectory directory = DataDirectory.open(root)) {
      assertThatThrownBy(directory::openReadOnlyStore)
          .isInstanceOf(CorruptionException.class)
          .hasMessageContaining("is missing");

      directory.quarantine();

      assertThat(directory.openWalFileSystem().listFiles()).isEmpty();
      assertThat(root.resolve("quarantine/wal/data")).exists();
      directory.openCheckpointStore(RocksDbSettings.DEFAULTS, new SimpleMeterRegistry()).close();
    }
  }

  @Test
  void laterQuarantineKeepsTheEarlierOne() throws IOException {
    try (DataDirectory directory = DataDirectory.open(root)) {
      for (String name : List.of("first", "second")) {
        directory.openWalFileSystem().replaceFile(name, new byte[1]);
        directory.quarantine();
      }

      assertThat(root.resolve("quarantine/wal/first")).exists();
      assertThat(root.resolve("quarantine-2/wal/second")).exists();
      assertThat(directory.countQuarantinedStores()).isEqualTo(2);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "checkpoint, checkpoint.new, original",
    "checkpoint.old, checkpoint.new, replacement",
    "checkpoint.old, checkpoint, replacement"
  })
  void crashWhileAStoreIsReplacedLeavesOneStore(
      String originalName, String replacementName, String expectedContent) throws IOException {
    Path store = root.resolve("store");
    DataDirectory.open(root).close();
    FileTrees.deleteRecursively(store.resolve("checkpoint"));
    createStore(store.resolve(originalName), "original");
    createStore(store.resolve(replacementName), "replacement");

    try (DataDirectory directory = DataDirectory.open(root)) {
      assertThat(store.toFile().list()).hasSize(4);
      try (CheckpointStore opened =
          directory.openCheckpointStore(RocksDbSettings.DEFAULTS, new SimpleMeterRegistry())) {
        assertThat(opened.multiGet(List.of(KEY)))
            .containsExactly(ByteString.copyFromUtf8(expectedContent));
      }
    }

    assertThat(store.toFile().list()).containsExactlyInAnyOrder("checkpoint", "format", "wal");
  }

  @Test
  void recordsOfConcurrentAppendersAreReplayedFromRealFiles() {
    ExecutorService executor = Executors.newCachedThreadPool();
    Map<Long, ByteString> appended = new ConcurrentHashMap<>();
    Map<Long, ByteString> replayed = new HashMap<>();
    List<StorageException> fatalErrors = new CopyOnWriteArrayList<>();
    try (DataDirectory directory = DataDirectory.open(root)) {
      WalEnvironment environment =
          new WalEnvironment(
              directory.openWalFileSystem(),
              executor,
              executor,
              FlushPacer.NONE,
              new SimpleMeterRegistry(),
              fatalErrors::add);
      try (WriteAheadLog log =
          WriteAheadLog.open(WalSettings.DEFAULTS, environment, replayed::put)) {
        Stream.generate(
                () -> CompletableFuture.runAsync(() -> appendRecords(log, appended), executor))
            .limit(4)
            .toList()
            .forEach(CompletableFuture::join);
        await()
            .atMost(Duration.ofMinutes(1))
            .until(() -> log.getDurablePosition() == log.getAppendPosition());
        appended.forEach((position, payload) -> assertThat(log.read(position)).isEqualTo(payload));
      }
      WriteAheadLog.open(WalSettings.DEFAULTS, environment, replayed::put).close();
    } finally {
      executor.shutdown();
    }

    assertThat(fatalErrors).isEmpty();
    assertThat(replayed).hasSize(800).isEqualTo(appended);
  }

  private static void createStore(Path directory, String value) {
    RocksDbCheckpointStore.create(directory);
    try (CheckpointStore store =
        RocksDbCheckpointStore.open(
            directory, RocksDbSettings.DEFAULTS, new SimpleMeterRegistry())) {
      CheckpointBatch batch = new CheckpointBatch();
      batch.put(KEY, ByteString.copyFromUtf8(value));
      store.write(batch);
      store.flush();
    }
  }

  private static void appendRecords(WriteAheadLog log, Map<Long, ByteString> appended) {
    WalAppender appender = log.newAppender(Runnable::run, position -> {});
    ByteString header = ByteString.copyFromUtf8(Thread.currentThread().getName());
    for (int i = 0; i < 200; i++) {
      ByteString body = ByteString.copyFromUtf8(Integer.toString(i).repeat(20 * i));
      appended.put(
          appender.append(header.asReadOnlyByteBuffer(), body.asReadOnlyByteBuffer()),
          header.concat(body));
    }
  }
}
