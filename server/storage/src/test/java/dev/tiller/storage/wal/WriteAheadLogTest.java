package dev.tiller.storage.wal;

import static dev.tiller.storage.wal.WalFixture.SETTINGS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.StringValue;
import dev.tiller.storage.CorruptionException;
import dev.tiller.storage.wal.FakeFileSystem.Operation;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class WriteAheadLogTest {
  private final WalFixture fixture = new WalFixture(1);

  @Test
  void recordsAppendedDuringAFlushShareTheNextFlush() {
    long first = fixture.appendRecord(10);
    fixture.flushTasks.remove().run();
    long second = fixture.appendRecord(10);
    long third = fixture.appendRecord(10);
    assertThat(fixture.notifications).isEmpty();

    fixture.runAllTasks();

    assertThat(fixture.notifications).hasSize(2);
    assertThat(fixture.notifications.get(0)).isGreaterThan(first).isLessThanOrEqualTo(second);
    assertThat(fixture.notifications.get(1)).isGreaterThan(third);
    assertThat(fixture.registry.counter("tiller.wal.flushes").count()).isEqualTo(2);
    assertThat(fixture.registry.counter("tiller.wal.bytes").count())
        .isEqualTo(2 * SETTINGS.blockBytes());
  }

  @Test
  void idleAppenderIsNotifiedOnlyDuringBackPressure() {
    List<Long> idleNotifications = new ArrayList<>();
    fixture.log.newAppender(Runnable::run, idleNotifications::add);
    fixture.appendDurableRecord(10);
    assertThat(idleNotifications).isEmpty();

    fixture.appendRecord((int) SETTINGS.maxPendingBytes());
    assertThat(fixture.log.isBackPressured()).isTrue();
    fixture.runAllTasks();

    assertThat(fixture.log.isBackPressured()).isFalse();
    assertThat(idleNotifications).containsExactly(fixture.log.getDurablePosition());
  }

  @Test
  void messageLargerThanASegmentIsReadAndReplayed() {
    StringValue message = StringValue.of("x".repeat(5 * SETTINGS.maxSegmentBytes()));
    long position = fixture.appender.append(message);
    fixture.runAllTasks();

    assertThat(fixture.log.read(position)).isEqualTo(message.toByteString());
    assertThat(fixture.reopenLog())
        .containsOnlyKeys(position)
        .containsValue(message.toByteString());
  }

  @Test
  void idleLogPreallocatesOneMinimumSegment() {
    assertThat(fixture.log.getUsage())
        .isEqualTo(new WalUsage(0, SETTINGS.minSegmentBytes(), 0, false));
  }

  @Test
  void releasedSegmentsAreReusedWithoutGrowingAnyFile() {
    appendAndRelease(20);
    fixture.fileSystem.failOn(Operation.EXTEND, "No space left on device");

    appendAndRelease(200);

    assertThat(fixture.log.getUsage().allocationFailed()).isFalse();
    assertThat(fixture.fatalErrors).isEmpty();
  }

  @Test
  void segmentsBeyondTheSpareLimitAreDeleted() {
    fixture.appendDurableRecord(50_000);

    fixture.log.release(fixture.log.getAppendPosition());
    fixture.runAllTasks();

    assertThat(fixture.log.getUsage().retainedBytes()).isZero();
    assertThat(
            fixture.fileSystem.files.values().stream().mapToLong(file -> file.content.length).sum())
        .isLessThan(SETTINGS.maxSpareBytes() + 2L * SETTINGS.maxSegmentBytes());
  }

  @Test
  void readThatOverlapsSegmentReuseReportsTheRecordAsReleased() {
    long position = fixture.appendDurableRecord(100);
    fixture.fileSystem.interceptor =
        operation -> {
          fixture.fileSystem.clearInterceptor();
          appendAndRelease(50);
        };

    assertThat(fixture.log.read(position)).isNull();
  }

  @Test
  void readOfADamagedRecordReportsCorruption() {
    long position = fixture.appendDurableRecord(100);
    fixture.flipBit(position + 5, 0);

    assertThatThrownBy(() -> fixture.log.read(position)).isInstanceOf(CorruptionException.class);
  }

  @ParameterizedTest
  @EnumSource(names = {"WRITE", "SYNC"})
  void nothingIsAcknowledgedAfterAFailure(Operation operation) {
    fixture.fileSystem.failOn(operation);
    long position = fixture.appendDurableRecord(10);
    fixture.fileSystem.clearInterceptor();
    fixture.appendDurableRecord(10);

    assertThat(fixture.fatalErrors).hasSize(1);
    assertThat(fixture.notifications).isEmpty();
    assertThat(fixture.log.getDurablePosition()).isLessThanOrEqualTo(position);
  }

  @ParameterizedTest
  @EnumSource(names = {"EXTEND", "REPLACE"})
  void flushWaitsForSpaceOnceTheSegmentsAreExhausted(Operation operation) {
    fixture.fileSystem.failOn(operation, "No space left on device");
    long position = fixture.appendDurableRecord(250);
    assertThat(fixture.log.getDurablePosition()).isGreaterThan(position);
    assertThat(fixture.log.getUsage().allocationFailed()).isTrue();

    fixture.appendDurableRecord(250);
    assertThat(fixture.fatalErrors).isEmpty();
    assertThat(fixture.notifications).hasSize(1);

    fixture.fileSystem.clearInterceptor();
    fixture.log.retryAllocation();
    fixture.runAllTasks();

    assertThat(fixture.notifications).hasSize(2);
    assertThat(fixture.log.getUsage().allocationFailed()).isFalse();
    assertThat(fixture.reopenLog()).isEqualTo(fixture.appended);
  }

  @ParameterizedTest
  @EnumSource(names = {"EXTEND", "REPLACE"})
  void anyOtherAllocationFailureIsFatal(Operation operation) {
    fixture.fileSystem.failOn(operation);

    fixture.appendDurableRecord(250);

    assertThat(fixture.fatalErrors).hasSize(1);
  }

  @Test
  void spareSegmentsAreDeletedWhileSpaceIsScarce() {
    createSpareSegments();
    long allocatedBytes = fixture.log.getUsage().allocatedBytes();
    int fileCount = fixture.fileSystem.listFiles().size();

    fixture.log.setSpaceScarce(true);
    fixture.runAllTasks();

    assertThat(fixture.log.getUsage().allocatedBytes()).isLessThan(allocatedBytes);
    assertThat(fixture.fileSystem.listFiles()).hasSizeLessThan(fileCount);
  }

  @Test
  void batchIsNotWrittenToASegmentThatIsBeingDeleted() {
    createSpareSegments();
    fixture.fileSystem.failOn(Operation.REPLACE, "No space left on device");
    fixture.log.setSpaceScarce(true);
    fixture.runAllTasks();
    long position = fixture.appendDurableRecord(2900);
    assertThat(fixture.log.getDurablePosition()).isLessThanOrEqualTo(position);

    fixture.fileSystem.clearInterceptor();
    fixture.log.retryAllocation();
    fixture.runAllTasks();

    assertThat(fixture.reopenLog()).containsEntry(position, fixture.appended.get(position));
  }

  private void createSpareSegments() {
    fixture.appendDurableRecord(10_000);
    fixture.log.release(fixture.log.getAppendPosition());
    fixture.runAllTasks();
  }

  private void appendAndRelease(int recordCount) {
    for (int i = 0; i < recordCount; i++) {
      fixture.log.release(fixture.appendDurableRecord(100));
      fixture.runAllTasks();
    }
  }
}
