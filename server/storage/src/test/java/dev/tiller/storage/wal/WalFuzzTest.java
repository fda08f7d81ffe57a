package dev.tiller.storage.wal;

import static dev.tiller.storage.wal.WalFixture.SETTINGS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.google.protobuf.ByteString;
import dev.tiller.storage.CorruptionException;
import dev.tiller.storage.StorageException;
import dev.tiller.storage.wal.FakeFileSystem.Operation;
import java.io.IOException;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Seeded fuzzing. The system property {@code tiller.fuzz.seeds} sets the number of seeds. */
class WalFuzzTest {
  private static final int SEED_COUNT = Integer.getInteger("tiller.fuzz.seeds", 400);
  private static final int CRASHES_PER_SEED = 10;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void crashKeepsAPrefixWithEveryDurableRecordAndIsNeverReportedAsCorruption(
      boolean isEndMarkerRequired) {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      WalFixture fixture = new WalFixture(seed);
      for (int i = 0; i < CRASHES_PER_SEED; i++) {
        fixture.log.setEndMarkerRequired(isEndMarkerRequired);
        assertDoesNotThrow(() -> runAndCrash(fixture), "seed " + seed);
      }
    }
  }

  @Test
  void damageIsEitherReportedOrChangesNoRecord() {
    long reportedCount =
        IntStream.range(0, 5 * SEED_COUNT)
            .filter(seed -> assertDoesNotThrow(() -> isDamageReported(seed), "seed " + seed))
            .count();

    assertThat(reportedCount).isGreaterThan(SEED_COUNT);
  }

  @Test
  void salvageReportsEveryLossAndKeepsAllOtherBatches() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      WalFixture fixture = new WalFixture(seed);
      assertDoesNotThrow(() -> damageAndSalvage(fixture), "seed " + seed);
    }
  }

  private static void damageAndSalvage(WalFixture fixture) {
    Random random = fixture.random;
    NavigableSet<Long> batchPositions = new TreeSet<>();
    for (int count = 0; count < 10; count++) {
      batchPositions.add(fixture.log.getAppendPosition());
      random.ints(1 + random.nextInt(3), 0, 100).forEach(fixture::appendRecord);
      fixture.runAllTasks();
    }
    int damagedBytes = random.nextBoolean() ? 1 : 1 + random.nextInt(300);
    long start = random.nextLong(batchPositions.first(), batchPositions.last() - damagedBytes);
    LongStream.range(start, start + damagedBytes)
        .forEach(position -> fixture.flipBit(position, random.nextInt(Byte.SIZE)));

    fixture.reopenLogWith(new SalvageHandler());
    fixture.appendDurableRecord(10);
    SalvageHandler handler = new SalvageHandler();
    fixture.reopenLogWith(handler);

    NavigableMap<Long, ByteString> intact = new TreeMap<>(fixture.appended);
    intact
        .subMap(batchPositions.floor(start), batchPositions.ceiling(start + damagedBytes))
        .clear();
    assertThat(handler.records).containsAllEntriesOf(intact);
    assertThat(fixture.appended).containsAllEntriesOf(handler.records);
    if (damagedBytes == 1) {
      assertThat(handler.maxLostCount).isLessThanOrEqualTo(1);
    }
    assertThat(handler.records.size() + handler.maxLostCount)
        .isGreaterThanOrEqualTo(fixture.appended.size());
  }

  private static void runAndCrash(WalFixture fixture) {
    runRandomOperations(fixture);
    long durablePosition = fixture.log.getDurablePosition();
    long releasedPosition = Math.min(fixture.log.getReleasedPosition(), durablePosition);
    SortedMap<Long, ByteString> required =
        fixture.appended.subMap(releasedPosition, durablePosition);
    long[] positions = required.keySet().stream().mapToLong(Long::longValue).toArray();
    assertThat(fixture.log.readAll(positions)).isEqualTo(List.copyOf(required.values()));

    NavigableMap<Long, ByteString> replayed = recoverWithCrashes(fixture);

    long startPosition = fixture.log.getReleasedPosition();
    long endPosition = fixture.log.getDurablePosition();
    assertThat(startPosition).isLessThanOrEqualTo(releasedPosition);
    assertThat(endPosition).isGreaterThanOrEqualTo(durablePosition);
    assertThat(replayed).isEqualTo(fixture.appended.subMap(startPosition, endPosition));
    assertThat(fixture.fatalErrors).isEmpty();
    fixture.appended.tailMap(endPosition).clear();
  }

  private static NavigableMap<Long, ByteString> recoverWithCrashes(WalFixture fixture) {
    while (true) {
      if (fixture.random.nextInt(4) > 0) {
        fixture.fileSystem.losePower(fixture.random, SETTINGS.sectorBytes());
      }
      fixture.fileSystem.interceptor =
          operation -> {
            if (operation != Operation.READ && fixture.random.nextInt(20) == 0) {
              throw new IOException("injected crash during recovery");
            }
          };
      try {
        return fixture.reopenLog();
      } catch (StorageException e) {
        assertThat(e).hasMessageContaining("injected crash");
      } finally {
        fixture.fileSystem.clearInterceptor();
      }
    }
  }

  private static boolean isDamageReported(int seed) {
    WalFixture fixture = new WalFixture(seed);
    runRandomOperations(fixture);
    fixture.runAllTasks();
    NavigableMap<Long, ByteString> expected = fixture.reopenLog();
    Random random = fixture.random;
    List<String> names = fixture.fileSystem.listFiles();
    byte[] content = fixture.fileSystem.openFile(names.get(random.nextInt(names.size()))).content;
    // Damage stays in one word: a sector that loses its stamp and its data equals an unwritten one.
    int wordOffset = random.nextInt(content.length / Long.BYTES) * Long.BYTES;
    for (int i = random.nextInt(4); i >= 0; i--) {
      content[wordOffset + random.nextInt(Long.BYTES)] = (byte) random.nextInt();
    }
    try {
      assertThat(fixture.reopenLog()).isEqualTo(expected);
      return false;
    } catch (CorruptionException e) {
      return true;
    }
  }

  private static void runRandomOperations(WalFixture fixture) {
    Random random = fixture.random;
    for (int i = random.nextInt(100); i >= 0; i--) {
      int choice = random.nextInt(20);
      if (choice < 5) {
        fixture.appendRecord(random.nextInt(1 << random.nextInt(13)));
      } else if (choice == 5) {
        fixture.log.release(fixture.log.getAppendPosition() - random.nextInt(3000));
      } else if (choice == 6) {
        fixture.log.setSpaceScarce(random.nextBoolean());
      } else {
        fixture.runRandomTask();
      }
    }
  }

  private static final class SalvageHandler implements RecordHandler {
    final NavigableMap<Long, ByteString> records = new TreeMap<>();
    long maxLostCount;

    @Override
    public void onRecord(long position, ByteString payload) {
      records.put(position, payload);
    }

    @Override
    public void onDamagedBatch(CorruptionException damage) {}

    @Override
    public void onDamagedRecord(long position, ByteString payload, boolean isPrefixVerified) {
      maxLostCount++;
    }

    @Override
    public void onRecordsLost(long endPosition) {
      maxLostCount = Integer.MAX_VALUE;
    }
  }
}
