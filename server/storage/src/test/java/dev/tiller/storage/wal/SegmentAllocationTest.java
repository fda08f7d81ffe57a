package dev.tiller.storage.wal;

import static dev.tiller.storage.wal.WalFixture.SETTINGS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.storage.wal.FakeFileSystem.Operation;
import io.micrometer.core.instrument.Counter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** How a growing log obtains the space of its segments. */
class SegmentAllocationTest {
  private static final int MIB = 1 << 20;
  private static final int LARGE_RECORD_BYTES = 16 * SETTINGS.blockBytes();

  private final WalFixture fixture = new WalFixture(1);

  @Test
  void logWithLargeBatchesGrowsWithoutWritingZeros() {
    appendRecords(100, LARGE_RECORD_BYTES);
    double zeroedBytes = getZeroedBytes();

    appendRecords(100, LARGE_RECORD_BYTES);

    assertThat(getZeroedBytes()).isEqualTo(zeroedBytes);
    fixture.fileSystem.losePower(fixture.random, SETTINGS.sectorBytes());
    assertThat(fixture.reopenLog()).isEqualTo(fixture.appended);
  }

  @Test
  void segmentsAreFilledAgainOnceBatchesAreSmall() {
    appendRecords(100, LARGE_RECORD_BYTES);
    appendRecords(100, 1);
    double zeroedBytes = getZeroedBytes();
    long allocatedBytes = fixture.log.getUsage().allocatedBytes();

    appendRecords(100, 1);

    assertThat(getZeroedBytes() - zeroedBytes)
        .isPositive()
        .isEqualTo(fixture.log.getUsage().allocatedBytes() - allocatedBytes);
  }

  @ParameterizedTest
  @CsvSource({"1, 4", "1500000, 2"})
  void fillingStopsWithinASegmentOnceBatchesHaveGrown(int recordBytes, int expectedZeroedMib) {
    WalFixture large =
        new WalFixture(1, new WalSettings(512, 4096, 4 * MIB, 4 * MIB, 4 * MIB, 8 * MIB, 8 * MIB));
    Counter zeroedBytes = large.registry.counter("tiller.wal.zeroed.bytes");
    // The first record makes a second segment due, and the others lower the mean size again.
    flushRecord(large, 2 * MIB);
    for (int index = 0; index < 40; index++) {
      flushRecord(large, 1);
    }
    double initialBytes = zeroedBytes.count();
    large.fileSystem.interceptor =
        operation -> {
          if (operation == Operation.EXTEND) {
            large.fileSystem.clearInterceptor();
            flushRecord(large, recordBytes);
          }
        };

    large.runAllTasks();

    assertThat(large.log.getUsage().allocatedBytes()).isEqualTo(8 * MIB);
    assertThat(zeroedBytes.count() - initialBytes).isEqualTo(expectedZeroedMib * MIB);
    assertThat(large.reopenLog()).isEqualTo(large.appended);
  }

  @Test
  void segmentsAreFilledIfTheFileSystemCannotAllocate() {
    fixture.fileSystem.canAllocateSpace = false;

    appendRecords(100, LARGE_RECORD_BYTES);

    assertThat(getZeroedBytes()).isEqualTo(fixture.log.getUsage().allocatedBytes());
  }

  @Test
  void allocationWithoutSpaceDelaysFlushesUntilItsRetry() {
    appendRecords(100, LARGE_RECORD_BYTES);
    fixture.fileSystem.failOn(Operation.EXTEND, "No space left on device");

    appendRecords(20, LARGE_RECORD_BYTES);
    assertThat(fixture.log.getUsage().allocationFailed()).isTrue();
    assertThat(fixture.log.getDurablePosition()).isLessThan(fixture.appended.lastKey());

    fixture.fileSystem.clearInterceptor();
    fixture.log.retryAllocation();
    fixture.runAllTasks();
    assertThat(fixture.fatalErrors).isEmpty();
    assertThat(fixture.reopenLog()).isEqualTo(fixture.appended);
  }

  /** Runs no background task. */
  private static void flushRecord(WalFixture target, int payloadBytes) {
    target.appendRecord(payloadBytes);
    while (!target.flushTasks.isEmpty()) {
      target.flushTasks.remove().run();
    }
  }

  private void appendRecords(int recordCount, int payloadBytes) {
    for (int index = 0; index < recordCount; index++) {
      fixture.appendDurableRecord(payloadBytes);
    }
  }

  private double getZeroedBytes() {
    return fixture.registry.counter("tiller.wal.zeroed.bytes").count();
  }
}
