package dev.tiller.verifier.load;

import dev.tiller.verifier.verification.EffectSummary;
import dev.tiller.verifier.verification.ItemSketch;

/**
 * One of the processes among which a run is divided. It runs a contiguous range of the producers,
 * and of each stage's workers.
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
