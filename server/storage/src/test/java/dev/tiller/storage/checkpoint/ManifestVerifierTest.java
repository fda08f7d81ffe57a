package dev.tiller.storage.checkpoint;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.tiller.storage.CorruptionException;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ManifestVerifierTest {
  private static final int SECTOR_BYTES = 512;

  @TempDir Path directory;
  private Path manifestFile;
  private int lastFlushOffset;

  @BeforeEach
  void flushTwoRows() throws IOException {
    RocksDbCheckpointStore.create(directory);
    try (CheckpointStore store = openStore()) {
      manifestFile = directory.resolve(Files.readString(directory.resolve("CURRENT")).strip());
      flushRow(store, "first");
      lastFlushOffset = (int) Files.size(manifestFile);
      flushRow(store, "second");
    }
  }

  @Test
  void everyFlippedBitOfTheLastFlushIsCorruption() throws IOException {
    byte[] content = Files.readAllBytes(manifestFile);
    for (int offset = lastFlushOffset; offset < content.length; offset++) {
      for (int bitIndex = 0; bitIndex < Byte.SIZE; bitIndex++) {
        content[offset] ^= (byte) (1 << bitIndex);
        Files.write(manifestFile, content);
        assertThatThrownBy(() -> openStore().close(), "bit %d at %d", bitIndex, offset)
            .isInstanceOf(CorruptionException.class);
        content[offset] ^= (byte) (1 << bitIndex);
      }
    }
  }

  @Test
  void zerosBeforeOtherBytesAreCorruption() throws IOException {
    byte[] content = Files.readAllBytes(manifestFile);
    Arrays.fill(content, lastFlushOffset, lastFlushOffset + 16, (byte) 0);
    Files.write(manifestFile, content);

    assertThatThrownBy(() -> openStore().close()).isInstanceOf(CorruptionException.class);
  }

  @Test
  void tornOrZeroedLastFlushIsAccepted() throws IOException {
    byte[] content = Files.readAllBytes(manifestFile);
    for (int length = lastFlushOffset; length < content.length; length++) {
      Files.write(manifestFile, Arrays.copyOf(content, length));
      ManifestVerifier.verifyManifest(directory);
    }
    Arrays.fill(content, lastFlushOffset, content.length, (byte) 0);
    Files.write(manifestFile, content);

    try (CheckpointStore store = openStore()) {
      assertThat(store.multiGet(List.of(copyFromUtf8("first")))).doesNotContainNull();
    }
  }

  /** The long key makes the flush's record span several sectors, or several blocks. */
  @ParameterizedTest
  @CsvSource({
    "1000, 0, 1",
    "1000, 1, 1",
    "1000, 1, 99",
    "1000, 2, 99",
    "40000, 1, 1",
    "40000, 70, 999"
  })
  void lastFlushWithUnwrittenSectorsIsRemoved(int keyBytes, int firstSector, int sectorCount)
      throws IOException {
    byte[] content = appendFlushWithZeros(keyBytes, firstSector, sectorCount, false);
    List<ByteString> keys = List.of(copyFromUtf8("second"), copyFromUtf8("a".repeat(keyBytes)));

    try (CheckpointSnapshot reader = ReadOnlyRocksDbStore.open(directory)) {
      assertThat(reader.multiGet(keys)).containsExactly(copyFromUtf8("value"), null);
    }
    assertThat(manifestFile).hasBinaryContent(content);

    try (CheckpointStore store = openStore()) {
      assertThat(store.multiGet(keys)).containsExactly(copyFromUtf8("value"), null);
    }
  }

  @ParameterizedTest
  @CsvSource({"1000, 0", "1000, 1", "40000, 1"})
  void zeroedSectorBeforeALaterFlushIsCorruption(int keyBytes, int sector) throws IOException {
    byte[] content = appendFlushWithZeros(keyBytes, sector, 1, true);

    assertThatThrownBy(() -> openStore().close()).isInstanceOf(CorruptionException.class);
    assertThat(manifestFile).hasBinaryContent(content);
  }

  @Test
  void recordsThatSpanBlocksAreAccepted() throws IOException {
    try (CheckpointStore store = openStore()) {
      flushRow(store, "k".repeat(100_000));
      manifestFile = directory.resolve(Files.readString(directory.resolve("CURRENT")).strip());
    }
    assertThat(Files.size(manifestFile)).isGreaterThan(100_000);

    openStore().close();
  }

  /** Zeroes the appended bytes of sectors, counted from the append's first. Returns the file. */
  private byte[] appendFlushWithZeros(
      int keyBytes, int firstSector, int sectorCount, boolean hasLaterFlush) throws IOException {
    int appendOffset;
    try (CheckpointStore store = openStore()) {
      flushRow(store, "third");
      manifestFile = directory.resolve(Files.readString(directory.resolve("CURRENT")).strip());
      appendOffset = (int) Files.size(manifestFile);
      flushRow(store, "a".repeat(keyBytes));
      if (hasLaterFlush) {
        flushRow(store, "last");
      }
    }
    byte[] content = Files.readAllBytes(manifestFile);
    int startOffset = (appendOffset / SECTOR_BYTES + firstSector) * SECTOR_BYTES;
    Arrays.fill(
        content,
        Math.max(appendOffset, startOffset),
        Math.min(content.length, startOffset + sectorCount * SECTOR_BYTES),
        (byte) 0);
    Files.write(manifestFile, content);
    return content;
  }

  private CheckpointStore openStore() {
    return RocksDbCheckpointStore.open(
        directory, RocksDbSettings.DEFAULTS, new SimpleMeterRegistry());
  }

  private static void flushRow(CheckpointStore store, String key) {
    CheckpointBatch batch = new CheckpointBatch();
    batch.put(copyFromUtf8(key), copyFromUtf8("value"));
    batch.put(ByteString.fromHex("fe"), ByteString.EMPTY);
    store.write(batch);
    store.flush();
  }
}
