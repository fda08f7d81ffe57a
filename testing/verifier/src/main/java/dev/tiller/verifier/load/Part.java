package dev.tiller.verifier.load;

import dev.tiller.verifier.verification.EffectSummary;
import dev.tiller.verifier.verification.ItemSketch;
import java.util.List;
import java.util.stream.LongStream;

/**
 * One of the processes among which a run is divided. It runs a contiguous range of the producers,
 * and some ranges of each stage's workers.
 *
 * @param index from 0
 */
public record Part(int index, int count) {
  public static final int MAX_COUNT = 1000;
  public static final Part WHOLE_RUN = new Part(0, 1);

  /** The parts divide this size among their sketches, within the bounds for one sketch. */
  private static final int TOTAL_SKETCH_BYTES = 5 << 20;

  private static final int MIN_SKETCH_BYTES = 25 << 10;
  private static final int MAX_SKETCH_BYTES = 128 << 10;

  private static final int MAX_WORKER_RANGE_COUNT = 10;

  /** Each boundary between ranges can add a shared queue, whose commit times are recorded. */
  private static final int MIN_WORKERS_PER_RANGE = 10;

  /** Consecutive workers. */
  record WorkerRange(int start, int end) {}

  public Part {
    if (count < 1 || count > MAX_COUNT || index < 0 || index >= count) {
      throw new IllegalArgumentException(
          "part %d/%d is invalid: expected 0 <= index < count <= %d"
              .formatted(index, count, MAX_COUNT));
    }
  }

  /** Returns the first of {@code total} elements that belongs to this part. */
  long computeRangeStart(long total) {
    return total * index / count;
  }

  /** Returns the first of {@code total} elements that belongs to a later part. */
  long computeRangeEnd(long total) {
    return total * (index + 1) / count;
  }

  /**
   * Returns this part's workers among {@code workerCount}. The first and the last workers of a
   * stage have the most shards, and so the most connections, which all parts should share.
   */
  List<WorkerRange> listWorkerRanges(int workerCount) {
    int rangesPerPart =
        count == 1
            ? 1
            : Math.max(
                1, Math.min(MAX_WORKER_RANGE_COUNT, workerCount / count / MIN_WORKERS_PER_RANGE));
    long totalRangeCount = (long) rangesPerPart * count;
    return LongStream.iterate(index, number -> number < totalRangeCount, number -> number + count)
        .mapToObj(
            number ->
                new WorkerRange(
                    (int) (workerCount * number / totalRangeCount),
                    (int) (workerCount * (number + 1) / totalRangeCount)))
        .toList();
  }

  /** Maps this part's counter to a number that no other part uses. */
  long toGlobalNumber(long counter) {
    return counter * count + index;
  }

  EffectSummary createEffectSummary() {
    return new EffectSummary(
        new ItemSketch(
            Math.min(MAX_SKETCH_BYTES, Math.max(MIN_SKETCH_BYTES, TOTAL_SKETCH_BYTES / count))));
  }
}
