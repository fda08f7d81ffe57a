package dev.tiller.storage.checkpoint;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;
import static org.awaitility.Awaitility.await;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import dev.tiller.storage.CorruptionException;
import dev.tiller.storage.OutOfSpaceException;
import dev.tiller.storage.StorageException;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

class RocksDbCheckpointStoreTest {
  private static final int ROW_COUNT = 1000;
  private static final ByteString SMALL_VALUE = copyFromUtf8("value");
  private static final ByteString BLOB_VALUE = copyFromUtf8("x".repeat(4000));
  private static final ByteString LARGE_VALUE = copyFromUtf8("x".repeat(1_000_000));
  private static final long BLOB_BYTES = (long) ROW_COUNT * BLOB_VALUE.size();
  private static final ByteString START_KEY = createKey(0);
  private static final ByteString END_KEY = createKey(ROW_COUNT);

  private final MeterRegistry registry = new SimpleMeterRegistry();
  @TempDir Path directory;
  private CheckpointStore store;

  @BeforeEach
  void createStore() {
    RocksDbCheckpointStore.create(directory);
    openStore();
  }

  @AfterEach
  void closeStore() {
    store.close();
  }

  @Test
  void operationsOfABatchApplyInOrder() {
    putRows(SMALL_VALUE);
    CheckpointBatch batch = new CheckpointBatch();
    batch.deleteRange(createKey(1), createKey(3));
    batch.put(createKey(2), ByteString.EMPTY);
    batch.delete(createKey(4));
    store.write(batch);

    assertThat(store.multiGet(createKeys(5)))
        .containsExactly(SMALL_VALUE, null, ByteString.EMPTY, SMALL_VALUE, null);
  }

  @Test
  void scanReportsProgressAfterEachRow() {
    putRows(BLOB_VALUE);
    AtomicInteger progressCount = new AtomicInteger();

    store.scan(START_KEY, END_KEY, 10, Long.MAX_VALUE, progressCount::incrementAndGet);

    assertThat(progressCount).hasValue(10);
  }

  @Test
  void scanStopsAtEachLimitAndResumes() {
    putRows(SMALL_VALUE);

    ScanResult first = store.scan(START_KEY, createKey(5), 3, Long.MAX_VALUE);
    ScanResult second = store.scan(first.getResumeKey(), createKey(5), 3, 1);
    ScanResult third = store.scan(second.getResumeKey(), createKey(5), 3, Long.MAX_VALUE);

    assertThat(first.rows()).extracting(KeyValue::key).isEqualTo(createKeys(3));
    assertThat(second)
        .isEqualTo(new ScanResult(List.of(new KeyValue(createKey(3), SMALL_VALUE)), true));
    assertThat(third)
        .isEqualTo(new ScanResult(List.of(new KeyValue(createKey(4), SMALL_VALUE)), false));
  }

  @Test
  void pointReadLoadsBoundedMetadataWhenFiltersExceedTheCache() {
    int rowCount = 500_000;
    int readCount = 100;
    CheckpointBatch batch = new CheckpointBatch();
    createKeys(rowCount).forEach(key -> batch.put(key, SMALL_VALUE));
    store.write(batch);
    store.flush();
    store.close();
    store =
        RocksDbCheckpointStore.open(
            directory, new RocksDbSettings(1, 1 << 20, 1024, 2, 1 << 30), registry);
    store.reclaimSpace(START_KEY, createKey(rowCount));
    FunctionCounter fillBytes =
        registry.get("tiller.checkpoint.cache.fill.bytes").functionCounter();
    double initialBytes = fillBytes.count();

    assertThat(store.multiGet(createKeys(readCount))).containsOnly(SMALL_VALUE);

    assertThat((fillBytes.count() - initialBytes) / readCount).isBetween(4096.0, 200_000.0);
  }

  @Test
  void snapshotIgnoresLaterWrites() {
    putRows(BLOB_VALUE);
    try (CheckpointSnapshot snapshot = store.openSnapshot()) {
      deleteRows();
      store.reclaimSpace(START_KEY, END_KEY);

      assertThat(scanAll(snapshot)).hasSize(ROW_COUNT);
      assertThat(snapshot.multiGet(createKeys(1))).containsExactly(BLOB_VALUE);
      assertThat(scanAll(store)).isEmpty();
    }
  }

  @Test
  void onlyFlushedBatchesSurviveReopening() {
    putRows(SMALL_VALUE);
    store.flush();
    deleteRows();

    store.close();
    openStore();

    assertThat(scanAll(store)).hasSize(ROW_COUNT);
  }

  @Test
  void sizeEstimateAndByteCounterIncludeBlobFiles() {
    putRows(BLOB_VALUE);
    store.flush();

    assertThat(store.estimateRangeBytes(START_KEY, END_KEY))
        .isBetween(BLOB_BYTES / 2, 2 * BLOB_BYTES);
    await()
        .untilAsserted(
            () ->
                assertThat(registry.get("tiller.checkpoint.bytes").functionCounter().count())
                    .isBetween(1.0 * BLOB_BYTES, 1.1 * BLOB_BYTES));
    assertThat(store.getFreeDiskBytes()).isPositive();
  }

  @Test
  void sizeEstimatesSeparateLargeAndSmallValuesAndSurviveReopening() {
    store.write(createMixedRows());
    store.flush();
    assertMixedRowEstimates();

    store.close();
    openStore();

    assertMixedRowEstimates();
  }

  @Test
  void storeWithoutASizeSampleIsSampledWhenOpened() throws RocksDBException {
    store.close();
    try (RocksDbOptions options = new RocksDbOptions(RocksDbSettings.DEFAULTS);
        RocksDB database = RocksDB.open(options.getOptions(), directory.toString())) {
      for (CheckpointBatch.Operation operation : createMixedRows().getOperations()) {
        CheckpointBatch.Put put = (CheckpointBatch.Put) operation;
        database.put(put.key().toByteArray(), put.value().toByteArray());
      }
    }

    openStore();

    assertMixedRowEstimates();
  }

  @Test
  void sizeEstimateExcludesDeletedAndReplacedValues() {
    store.write(createMixedRows());
    store.flush();
    CheckpointBatch batch = new CheckpointBatch();
    batch.delete(createKey(0));
    batch.put(createKey(1), LARGE_VALUE);
    batch.deleteRange(createKey(3), END_KEY);
    store.write(batch);
    store.flush();
    store.close();

    assertThat(openStore().estimateRangeBytes(START_KEY, END_KEY))
        .isCloseTo(2L * LARGE_VALUE.size(), withinPercentage(1));
  }

  @Test
  void flushedDeletionsFreeDiskSpaceInTheBackground() {
    putRows(BLOB_VALUE);
    store.flush();
    assertThat(getDirectoryBytes()).isGreaterThan(BLOB_BYTES);

    deleteRows();
    store.flush();

    await().atMost(Duration.ofMinutes(1)).until(() -> getDirectoryBytes() < BLOB_BYTES / 10);
  }

  @Test
  void oneSurvivingValueDoesNotPinItsBlobFile() {
    putRows(BLOB_VALUE);
    store.flush();
    CheckpointBatch batch = new CheckpointBatch();
    batch.deleteRange(createKey(1), END_KEY);
    store.write(batch);

    store.reclaimSpace(START_KEY, END_KEY);

    await().atMost(Duration.ofMinutes(1)).until(() -> getDirectoryBytes() < BLOB_BYTES / 10);
    assertThat(scanAll(store)).containsExactly(new KeyValue(START_KEY, BLOB_VALUE));
  }

  @ParameterizedTest
  @ValueSource(strings = {".sst", ".blob"})
  void damagedRowIsReportedAsCorruptionAndNeverAsAbsent(String nameFragment) throws IOException {
    Path file = closeAndFindFile(nameFragment);
    byte[] content = Files.readAllBytes(file);
    content[content.length / 2] ^= 1;
    Files.write(file, content);
    openStore();

    assertThatThrownBy(() -> store.multiGet(createKeys(ROW_COUNT)))
        .isInstanceOf(CorruptionException.class);
    assertThatThrownBy(() -> scanAll(store)).isInstanceOf(CorruptionException.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {".sst", ".blob", "CURRENT", "MANIFEST"})
  void missingFileIsReportedAsCorruption(String nameFragment) throws IOException {
    Files.delete(closeAndFindFile(nameFragment));

    assertThatThrownBy(() -> scanAll(openStore())).isInstanceOf(CorruptionException.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {".sst", ".blob", "CURRENT"})
  void truncatedFileIsReportedAsCorruption(String nameFragment) throws IOException {
    Path file = closeAndFindFile(nameFragment);
    byte[] content = Files.readAllBytes(file);
    Files.write(file, Arrays.copyOf(content, content.length / 2));

    assertThatThrownBy(() -> scanAll(openStore())).isInstanceOf(CorruptionException.class);
  }

  @Test
  void scanCorrectsOneFlippedBitInEachBlockAndLeavesTheFile() throws IOException {
    putRows(SMALL_VALUE);
    store.flush();
    store.close();
    Path file = directory.toFile().listFiles((parent, name) -> name.endsWith(".sst"))[0].toPath();
    byte[] content = Files.readAllBytes(file);
    for (int offset = 0; offset < 13_000; offset += 4300) {
      content[offset] ^= 0x10;
    }
    Files.write(file, content);
    CheckpointBatch unflushed = new CheckpointBatch();
    unflushed.delete(START_KEY);
    openStore().write(unflushed);

    assertThat(
            store
                .scanWithCorrection(START_KEY, END_KEY, Long.MAX_VALUE, List.of(), bytes -> {})
                .rows())
        .isEqualTo(
            createKeys(ROW_COUNT).stream()
                .skip(1)
                .map(key -> new KeyValue(key, SMALL_VALUE))
                .toList());
    assertThat(file).hasBinaryContent(content);
    assertThatThrownBy(() -> scanAll(store)).isInstanceOf(CorruptionException.class);
  }

  @Test
  void scanCorrectsNoBlockWithTwoFlippedBits() throws IOException {
    Path file = closeAndFindFile(".sst");
    byte[] content = Files.readAllBytes(file);
    content[100] ^= 3;
    Files.write(file, content);

    assertThatThrownBy(
            () ->
                openStore()
                    .scanWithCorrection(START_KEY, END_KEY, Long.MAX_VALUE, List.of(), bytes -> {}))
        .isInstanceOf(CorruptionException.class);
  }

  @Test
  void scanCorrectsValuesOnlyWithAReferenceThatMatchesTheChecksum() throws IOException {
    Random random = new Random(1);
    List<KeyValue> rows = new ArrayList<>();
    CheckpointBatch batch = new CheckpointBatch();
    for (ByteString key : createKeys(100)) {
      byte[] value = new byte[100];
      random.nextBytes(value);
      rows.add(new KeyValue(key, ByteString.copyFrom(value)));
      batch.put(key, ByteString.copyFrom(value));
    }
    store.write(batch);
    store.flush();
    store.close();
    Path file = directory.toFile().listFiles((parent, name) -> name.endsWith(".sst"))[0].toPath();
    byte[] content = Files.readAllBytes(file);
    int firstOffset = Bytes.indexOf(content, rows.get(1).value().toByteArray());
    int secondOffset = Bytes.indexOf(content, rows.get(2).value().toByteArray());
    byte[] otherDamage = content.clone();
    otherDamage[firstOffset + 80] ^= 3;
    Arrays.fill(content, firstOffset, firstOffset + 30, (byte) 0);
    ByteString sameDamage = ByteString.copyFrom(content);
    content[secondOffset] ^= 3;
    Files.write(file, content);
    openStore();
    Function<ByteString, List<KeyValue>> scanWithReference =
        reference ->
            store
                .scanWithCorrection(
                    START_KEY, END_KEY, Long.MAX_VALUE, List.of(reference), bytes -> {})
                .rows();

    assertThatThrownBy(() -> scanWithReference.apply(sameDamage))
        .isInstanceOf(CorruptionException.class);
    assertThat(scanWithReference.apply(ByteString.copyFrom(otherDamage))).isEqualTo(rows);
  }

  @Test
  void storeTakesWritesAfterAReadFoundDamage() throws IOException {
    damageDataBlock();
    assertThatThrownBy(() -> scanAll(store)).isInstanceOf(CorruptionException.class);

    assertDamagedStoreTakesWrites();
  }

  @Test
  void storeTakesWritesOnceReopenedAfterACompactionFoundDamage() throws IOException {
    damageDataBlock();
    putRows(SMALL_VALUE);
    assertThatThrownBy(() -> store.reclaimSpace(START_KEY, END_KEY))
        .isInstanceOf(CorruptionException.class);

    store.close();
    openStore();

    assertDamagedStoreTakesWrites();
  }

  /** The eighth memtable starts a compaction, while later ones are unflushed. */
  @Test
  void storeKeepsUnflushedBatchesAndTakesWritesAfterACompactionFoundDamage() throws IOException {
    damageDataBlock();
    store.close();
    store =
        RocksDbCheckpointStore.open(
            directory, new RocksDbSettings(1 << 20, 2 << 20, 1024, 2, 1 << 30), registry);
    CheckpointSnapshot snapshot = store.openSnapshot();
    List<ByteString> keys = new ArrayList<>();

    await()
        .atMost(Duration.ofMinutes(1))
        .pollInterval(Duration.ofMillis(1))
        .until(
            () -> {
              keys.add(createKey(ROW_COUNT + keys.size()));
              CheckpointBatch batch = new CheckpointBatch();
              batch.delete(START_KEY);
              batch.put(keys.get(keys.size() - 1), LARGE_VALUE);
              store.write(batch);
              return store.isDamaged();
            });

    assertThatThrownBy(() -> scanAll(snapshot)).isInstanceOf(SnapshotExpiredException.class);
    store.flush();
    store.close();
    assertThat(openStore().multiGet(keys)).containsOnly(LARGE_VALUE);
    assertDamagedStoreTakesWrites();
  }

  /** Reads queue behind a reopening that waits. The whole compaction would take 45 s. */
  @Test
  void reopeningCancelsAManualCompaction() throws IOException {
    int rowCount = 50_000;
    for (int fileIndex = 0; fileIndex < 2; fileIndex++) {
      CheckpointBatch batch = new CheckpointBatch();
      for (int index = fileIndex; index < rowCount; index += 2) {
        batch.put(createKey(index), BLOB_VALUE.substring(0, 900));
      }
      store.write(batch);
      store.flush();
    }
    store.close();
    store =
        RocksDbCheckpointStore.open(
            directory, new RocksDbSettings(1 << 20, 64 << 20, 1024, 4, 1 << 20), registry);
    List<File> inputFiles = listTableFiles();
    CompletableFuture<Void> compaction =
        CompletableFuture.runAsync(() -> store.reclaimSpace(START_KEY, createKey(rowCount)));
    await().atMost(Duration.ofMinutes(1)).until(() -> listTableFiles().size() > inputFiles.size());
    // A flush that cannot find its file reports corruption.
    for (Path link : linkTableFilesToFullDevice()) {
      Files.delete(link);
      Files.createSymbolicLink(link, directory.resolve("missing/file"));
    }
    putRows(SMALL_VALUE);

    store.flush();

    compaction.join();
    assertThat(store.isDamaged()).isTrue();
    assertThat(listTableFiles()).containsAll(inputFiles);
    assertThat(store.multiGet(createKeys(ROW_COUNT))).containsOnly(SMALL_VALUE);
  }

  @Test
  void flushThatLackedSpaceSucceedsWhileItIsRetriedContinuously() throws IOException {
    List<Path> nextTableFiles = linkTableFilesToFullDevice();
    CheckpointBatch batch = new CheckpointBatch();
    batch.put(START_KEY, SMALL_VALUE);
    store.write(batch);
    assertThatThrownBy(store::flush).isInstanceOf(OutOfSpaceException.class);

    for (Path file : nextTableFiles) {
      Files.deleteIfExists(file);
    }
    await()
        .atMost(Duration.ofSeconds(60))
        .ignoreException(OutOfSpaceException.class)
        .untilAsserted(store::flush);

    store.close();
    openStore();
    assertThat(store.multiGet(List.of(START_KEY))).containsExactly(SMALL_VALUE);
  }

  /** The rate limit delays the first flush's failure until every memtable is full. */
  @Test
  void stalledWriteFailsWithTheFlushAndSucceedsOnceThereIsSpace() throws IOException {
    store.close();
    store =
        RocksDbCheckpointStore.open(
            directory, new RocksDbSettings(1 << 20, 1 << 20, 1024, 2, 1 << 20), registry);
    List<Path> nextTableFiles = linkTableFilesToFullDevice();
    CheckpointBatch batch = new CheckpointBatch();
    batch.put(START_KEY, LARGE_VALUE);

    assertThat(
            CompletableFuture.runAsync(
                () -> IntStream.range(0, 20).forEach(count -> store.write(batch))))
        .failsWithin(Duration.ofMinutes(1))
        .withThrowableThat()
        .withCauseInstanceOf(OutOfSpaceException.class);

    for (Path file : nextTableFiles) {
      Files.deleteIfExists(file);
    }
    await()
        .atMost(Duration.ofMinutes(1))
        .ignoreException(OutOfSpaceException.class)
        .untilAsserted(
            () -> {
              store.write(batch);
              store.flush();
            });
  }

  @Test
  void counterOfAClosedStoreKeepsItsLastValue() {
    putRows(SMALL_VALUE);
    store.flush();
    FunctionCounter counter = registry.get("tiller.checkpoint.bytes").functionCounter();
    double writtenBytes = counter.count();

    store.close();

    assertThat(counter.count()).isPositive().isEqualTo(writtenBytes);
  }

  @Test
  void callsAfterCloseThrowInsteadOfUsingFreedMemory() {
    CheckpointSnapshot snapshot = store.openSnapshot();
    store.close();

    assertThatThrownBy(() -> scanAll(store)).isExactlyInstanceOf(StorageException.class);
    assertThatThrownBy(() -> scanAll(snapshot)).isExactlyInstanceOf(StorageException.class);
    snapshot.close();
  }

  /** Returns 20 large values before {@link #END_KEY}, and 4 MB of small rows from it on. */
  private static CheckpointBatch createMixedRows() {
    CheckpointBatch batch = new CheckpointBatch();
    createKeys(20).forEach(key -> batch.put(key, LARGE_VALUE));
    for (int index = 0; index < 20_000; index++) {
      batch.put(createKey(ROW_COUNT + index), BLOB_VALUE.substring(0, 190));
    }
    return batch;
  }

  private List<Path> linkTableFilesToFullDevice() throws IOException {
    List<Path> nextTableFiles =
        IntStream.range(0, 30)
            .mapToObj(number -> directory.resolve("%06d.sst".formatted(number)))
            .filter(Files::notExists)
            .toList();
    for (Path file : nextTableFiles) {
      Files.createSymbolicLink(file, Path.of("/dev/full"));
    }
    return nextTableFiles;
  }

  private void assertMixedRowEstimates() {
    assertThat(store.estimateRangeBytes(START_KEY, END_KEY))
        .isCloseTo(20L * LARGE_VALUE.size(), withinPercentage(1));
    assertThat(store.estimateRangeBytes(START_KEY, createKey(10)))
        .isCloseTo(10L * LARGE_VALUE.size(), withinPercentage(1));
    assertThat(store.estimateRangeBytes(END_KEY, createKey(999_999)))
        .isCloseTo(4_000_000L, withinPercentage(40));
  }

  private void damageDataBlock() throws IOException {
    Path file = closeAndFindFile(".sst");
    byte[] content = Files.readAllBytes(file);
    content[content.length / 3] ^= 1;
    Files.write(file, content);
    assertThat(openStore().isDamaged()).isFalse();
  }

  /** Writes enough files, and tombstones, to start compactions in an intact store. */
  private void assertDamagedStoreTakesWrites() {
    assertThat(store.isDamaged()).isTrue();
    for (int count = 0; count < 12; count++) {
      deleteRows();
      store.flush();
    }
    putRows(SMALL_VALUE);
    assertThat(store.multiGet(createKeys(1))).containsExactly(SMALL_VALUE);
  }

  private CheckpointStore openStore() {
    store = RocksDbCheckpointStore.open(directory, RocksDbSettings.DEFAULTS, registry);
    return store;
  }

  private Path closeAndFindFile(String nameFragment) {
    putRows(BLOB_VALUE);
    store.flush();
    store.close();
    return directory.toFile().listFiles((parent, name) -> name.contains(nameFragment))[0].toPath();
  }

  private List<File> listTableFiles() {
    return List.of(directory.toFile().listFiles((parent, name) -> name.endsWith(".sst")));
  }

  private long getDirectoryBytes() {
    return Arrays.stream(directory.toFile().listFiles()).mapToLong(File::length).sum();
  }

  private void putRows(ByteString value) {
    CheckpointBatch batch = new CheckpointBatch();
    createKeys(ROW_COUNT).forEach(key -> batch.put(key, value));
    store.write(batch);
  }

  private void deleteRows() {
    CheckpointBatch batch = new CheckpointBatch();
    createKeys(ROW_COUNT).forEach(batch::delete);
    store.write(batch);
  }

  private static List<KeyValue> scanAll(CheckpointReader reader) {
    return reader.scan(START_KEY, END_KEY, Integer.MAX_VALUE, Long.MAX_VALUE).rows();
  }

  private static List<ByteString> createKeys(int keyCount) {
    return IntStream.range(0, keyCount).mapToObj(RocksDbCheckpointStoreTest::createKey).toList();
  }

  private static ByteString createKey(int index) {
    return copyFromUtf8("key-%06d".formatted(index));
  }
}
