package dev.tiller.queue.ordering;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
import java.util.OptionalLong;

/** Counts stored and committed messages, and samples their route keys to choose a split key. */
public final class LoadSampler {
  private static final int MAX_SAMPLES = 256;

  /** A prime, so that a periodic pattern of operations does not bias the sample. */
  private static final int SAMPLE_INTERVAL = 31;

  /** A split that leaves either half less than this share of the load is not worth making. */
  private static final double MIN_SHARE = 0.1;

  private final LongList samples = new LongArrayList();
  private long operationCount;
  private long sampledCount;

  public long getOperationCount() {
    return operationCount;
  }

  /** Returns the sampled route key that divides the samples most evenly, if one divides them. */
  public OptionalLong chooseSplitKey() {
    long[] sorted = samples.toLongArray();
    Arrays.sort(sorted);
    OptionalLong splitKey = OptionalLong.empty();
    double bestCount = MIN_SHARE * sorted.length;
    for (int index = 1; index < sorted.length; index++) {
      int smallerHalfCount = Math.min(index, sorted.length - index);
      if (sorted[index] != sorted[index - 1] && smallerHalfCount > bestCount) {
        bestCount = smallerHalfCount;
        splitKey = OptionalLong.of(sorted[index]);
      }
    }
    return splitKey;
  }

  void recordOperations(long routeKey, int count) {
    operationCount += count;
    if (samples.size() < MAX_SAMPLES) {
      samples.add(routeKey);
      return;
    }
    for (; sampledCount < operationCount / SAMPLE_INTERVAL; sampledCount++) {
      samples.set((int) (sampledCount % MAX_SAMPLES), routeKey);
    }
  }
}
