package dev.tiller.queue.ordering;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Counts stored and committed messages, and samples their route keys to choose split keys. */
public final class LoadSampler {
  private static final int MAX_SAMPLES = 4096;

  /** This many samples determine a part's load within about 6%. Older ones are ignored. */
  private static final int SAMPLES_PER_PART = 256;

  /** A prime, so that a periodic pattern of operations does not bias the sample. */
  private static final int SAMPLE_INTERVAL = 13;

  /** A part with less than this fraction of an even share of the load is not worth making. */
  private static final double MIN_PART_FRACTION = 0.2;

  /** A ring buffer. Until it is full, every call adds a sample. */
  private final LongList samples = new LongArrayList();

  private long operationCount;
  private long sampledOperationCount;
  private long sampleCount;

  public long getOperationCount() {
    return operationCount;
  }

  /** Returns ascending route keys that divide the samples evenly into at most {@code partCount}. */
  public List<Long> chooseSplitKeys(int partCount) {
    long[] sorted = new long[Math.min(samples.size(), SAMPLES_PER_PART * partCount)];
    Arrays.setAll(sorted, age -> samples.getLong((int) ((sampleCount - 1 - age) % MAX_SAMPLES)));
    Arrays.sort(sorted);
    double evenCount = (double) sorted.length / partCount;
    List<Long> splitKeys = new ArrayList<>();
    int startIndex = 0;
    for (int remainingParts = partCount; remainingParts > 1; remainingParts--) {
      double idealCount =
          Math.max(evenCount, (double) (sorted.length - startIndex) / remainingParts);
      startIndex = findPartEnd(sorted, startIndex, idealCount);
      if (startIndex == sorted.length) {
        break;
      }
      splitKeys.add(sorted[startIndex]);
    }
    return splitKeys;
  }

  /** Counts {@code count} messages of {@code routeKey}. */
  public void recordOperations(long routeKey, int count) {
    operationCount += count;
    if (sampleCount < MAX_SAMPLES) {
      samples.add(routeKey);
      sampleCount++;
      sampledOperationCount = operationCount;
    }
    for (; sampledOperationCount < operationCount; sampledOperationCount += SAMPLE_INTERVAL) {
      samples.set((int) (sampleCount++ % MAX_SAMPLES), routeKey);
    }
  }

  /** Returns the end of the part whose size is closest to {@code idealCount}. */
  private static int findPartEnd(long[] sorted, int startIndex, double idealCount) {
    int minCount = (int) (MIN_PART_FRACTION * idealCount) + 1;
    int bestIndex = sorted.length;
    double bestError = Math.abs(sorted.length - startIndex - idealCount);
    for (int index = startIndex + minCount; index <= sorted.length - minCount; index++) {
      double error = Math.abs(index - startIndex - idealCount);
      if (sorted[index] != sorted[index - 1] && error < bestError) {
        bestIndex = index;
        bestError = error;
      }
    }
    return bestIndex;
  }
}
