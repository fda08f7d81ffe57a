package dev.tiller.storage.wal;

import static dev.tiller.storage.wal.WalFixture.SETTINGS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.storage.wal.FakeFileSystem.Operation;
import org.junit.jupiter.api.Test;

/** How a growing log obtains the space of its segments. */
class SegmentAllocationTest {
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

  private void appendRecords(int recordCount, int payloadBytes) {
    for (int index = 0; index < recordCount; index++) {
      fixture.appendDurableRecord(payloadBytes);
    }
  }

  private double getZeroedBytes() {
    return fixture.registry.counter("tiller.wal.zeroed.bytes").count();
  }
}
