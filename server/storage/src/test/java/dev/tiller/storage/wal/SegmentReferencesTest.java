package dev.tiller.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tiller.storage.CorruptionException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SegmentReferencesTest {
  private final WalFixture fixture = new WalFixture(1);

  @ParameterizedTest
  @ValueSource(ints = {10, 300, 5000})
  void readsAnyPartsOfRecordsInAnyOrderBeforeAndAfterTheirFlush(int maxPayloadBytes) {
    List<PayloadRange> ranges = new ArrayList<>();
    for (int index = 0; index < 200; index++) {
      int payloadBytes = 1 + fixture.random.nextInt(maxPayloadBytes);
      long position = fixture.appendRecord(payloadBytes);
      fixture.runRandomTask();
      int offset = fixture.random.nextInt(payloadBytes);
      ranges.add(
          new PayloadRange(position, offset, 1 + fixture.random.nextInt(payloadBytes - offset)));
      List<PayloadRange> newestRanges = ranges.subList(Math.max(0, index - 8), index + 1);
      assertThat(fixture.log.readRanges(newestRanges, () -> {}))
          .containsExactlyElementsOf(newestRanges.stream().map(this::getExpectedBytes).toList());
    }
    fixture.runAllTasks();
    Collections.shuffle(ranges, fixture.random);

    assertThat(fixture.log.readRanges(ranges, () -> {}))
        .containsExactlyElementsOf(ranges.stream().map(this::getExpectedBytes).toList());
  }

  @Test
  void referencedSegmentsOutliveReleasesAndRestartsButAreNotReplayed() {
    PayloadRange range = appendReferencedRecord(5000);
    overwriteReleasedSegments();

    assertThat(fixture.reopenLog()).doesNotContainKey(range.recordPosition());
    overwriteReleasedSegments();

    assertThat(readRange(range)).isEqualTo(getExpectedBytes(range));
    assertThat(fixture.log.getUsage().archivedBytes()).isBetween(5000L, 10_000L);
  }

  @Test
  void sweepFreesOnlyTheSegmentsThatWereNeitherMarkedNorAdded() {
    PayloadRange marked = appendReferencedRecord(100);
    overwriteReleasedSegments();
    PayloadRange unmarked = appendReferencedRecord(100);
    overwriteReleasedSegments();

    SegmentReferences.Sweep sweep = fixture.log.getReferences().startSweep();
    PayloadRange added = appendReferencedRecord(100);
    sweep.markSegment(fixture.findSegment(marked.recordPosition()).startPosition(), 100);
    assertThat(sweep.dropUnmarkedSegments()).singleElement().matches(use -> use.liveBytes() >= 100);
    overwriteReleasedSegments();

    assertThat(readRange(marked)).isEqualTo(getExpectedBytes(marked));
    assertThat(readRange(added)).isEqualTo(getExpectedBytes(added));
    assertThat(readRange(unmarked)).isNull();
  }

  @Test
  void pinKeepsOnlyTheSegmentsThatWereReferencedBeforeIt() {
    PayloadRange earlier = appendReferencedRecord(100);
    overwriteReleasedSegments();
    Runnable unpin = fixture.log.getReferences().pinSegments();
    PayloadRange later = appendReferencedRecord(100);
    fixture.log.getReferences().startSweep().dropUnmarkedSegments();
    overwriteReleasedSegments();
    assertThat(readRange(earlier)).isEqualTo(getExpectedBytes(earlier));
    assertThat(readRange(later)).isNull();

    unpin.run();
    fixture.runAllTasks();

    assertThat(fixture.log.getUsage().archivedBytes()).isZero();
  }

  @Test
  void extraSpareSegmentsAreDeletedOnceTheyAreNotAllowed() {
    fixture.log.setExtraSpareBytes(1 << 20);
    appendReferencedRecord(50_000);
    overwriteReleasedSegments();
    fixture.log.getReferences().startSweep().dropUnmarkedSegments();
    fixture.runAllTasks();
    assertThat(fixture.log.getUsage().allocatedBytes()).isGreaterThan(50_000);

    fixture.log.setExtraSpareBytes(0);
    fixture.runAllTasks();

    assertThat(fixture.log.getUsage().allocatedBytes()).isLessThan(10_000);
  }

  @Test
  void freedArchivedSegmentsAreDeletedUnlessTheyMayBeReused() {
    fixture.log.setExtraSpareBytes(1 << 20);
    fixture.log.setReusingArchivedSegments(false);
    appendReferencedRecord(50_000);
    overwriteReleasedSegments();
    long allocatedBytes = fixture.log.getUsage().allocatedBytes();

    fixture.log.getReferences().startSweep().dropUnmarkedSegments();
    fixture.runAllTasks();

    assertThat(fixture.log.getUsage().archivedBytes()).isZero();
    assertThat(fixture.log.getUsage().allocatedBytes()).isEqualTo(allocatedBytes);
  }

  @Test
  void missingArchivedSegmentIsCorruption() {
    PayloadRange range = appendReferencedRecord(100);
    overwriteReleasedSegments();

    fixture.fileSystem.deleteFile(fixture.findSegment(range.recordPosition()).getFileName());

    assertThatThrownBy(fixture::reopenLog).isInstanceOf(CorruptionException.class);
  }

  @Test
  void fewArchivedSegmentsAreOpenAtOnce() {
    List<PayloadRange> ranges = new ArrayList<>();
    while (fixture.fileSystem.listFiles().size() < 2 * SegmentFiles.MAX_OPEN_ARCHIVED_FILES) {
      ranges.add(appendReferencedRecord(1000));
      fixture.log.release(fixture.log.getAppendPosition());
    }

    assertThat(fixture.log.readRanges(ranges, () -> {}))
        .containsExactlyElementsOf(ranges.stream().map(this::getExpectedBytes).toList());
    assertThat(fixture.fileSystem.countOpenFiles())
        .isLessThan(SegmentFiles.MAX_OPEN_ARCHIVED_FILES + 20);
    fixture.log.close();
    fixture.reopenLog();
    assertThat(fixture.fileSystem.countOpenFiles()).isLessThan(20);
    fixture.log.getReferences().startSweep().dropUnmarkedSegments();
    overwriteReleasedSegments();
    assertThat(fixture.fileSystem.listFiles()).hasSizeLessThan(20);
  }

  @Test
  void onlySegmentsThatFollowManyReferencesUseThePageCache() {
    overwriteReleasedSegments();
    long position = 0;
    for (int index = 0; index < 100; index++) {
      position = fixture.appendDurableRecord(200);
      fixture.log.recordValueBytes(200);
    }
    assertThat(isCached(position)).isTrue();

    overwriteReleasedSegments();

    assertThat(isCached(fixture.appendDurableRecord(200))).isFalse();
  }

  private boolean isCached(long position) {
    return fixture.fileSystem.files.get(fixture.findSegment(position).getFileName()).isCached;
  }

  private PayloadRange appendReferencedRecord(int payloadBytes) {
    PayloadRange range =
        new PayloadRange(fixture.appendDurableRecord(payloadBytes), 0, payloadBytes);
    fixture.log.getReferences().addReferences(List.of(range));
    return range;
  }

  private void overwriteReleasedSegments() {
    for (int index = 0; index < 100; index++) {
      fixture.appendDurableRecord(200);
      fixture.log.release(fixture.log.getAppendPosition());
    }
    fixture.runAllTasks();
  }

  private byte[] readRange(PayloadRange range) {
    return fixture.log.readRanges(List.of(range), () -> {}).get(0);
  }

  private byte[] getExpectedBytes(PayloadRange range) {
    return fixture
        .appended
        .get(range.recordPosition())
        .substring(range.offset(), range.offset() + range.length())
        .toByteArray();
  }
}
