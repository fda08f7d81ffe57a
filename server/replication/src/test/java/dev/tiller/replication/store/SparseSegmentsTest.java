package dev.tiller.replication.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.storage.wal.Segment;
import dev.tiller.storage.wal.SegmentReferences.Usage;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SparseSegmentsTest {
  private static final int SEGMENT_BYTES = 1000;
  private static final long AMPLE_BYTES = 1L << 40;

  @Test
  void ampleDiskKeepsAsMuchGarbageAsLiveBytes() {
    assertThat(selectIndexes(AMPLE_BYTES, AMPLE_BYTES, 300, 800, 500)).isEmpty();
    assertThat(selectIndexes(AMPLE_BYTES, AMPLE_BYTES, 300, 800, 200)).containsExactly(2L);
  }

  @Test
  void nearlyEmptySegmentIsAlwaysSelected() {
    assertThat(selectIndexes(AMPLE_BYTES, AMPLE_BYTES, 990, 20, 990)).containsExactly(1L);
  }

  @Test
  void fullDiskKeepsOnlyDenseSegments() {
    assertThat(selectIndexes(0, AMPLE_BYTES, 800, 990, 700)).containsExactly(0L, 2L);
  }

  @Test
  void copiesFitTheLimitExceptForTheSparsestSegment() {
    assertThat(selectIndexes(0, 900, 500, 400, 600)).containsExactly(0L, 1L);
    assertThat(selectIndexes(0, 0, 500, 400, 600)).containsExactly(1L);
  }

  private static List<Long> selectIndexes(long spareBytes, long maxCopyBytes, int... liveBytes) {
    List<Usage> usages =
        IntStream.range(0, liveBytes.length)
            .mapToObj(
                index ->
                    new Usage(
                        new Segment(index, (long) index * SEGMENT_BYTES, SEGMENT_BYTES),
                        liveBytes[index]))
            .toList();
    return SparseSegments.selectSegments(usages, spareBytes, maxCopyBytes).stream()
        .map(Segment::fileId)
        .sorted()
        .toList();
  }
}
