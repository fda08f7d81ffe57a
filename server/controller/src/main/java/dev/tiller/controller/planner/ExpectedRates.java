package dev.tiller.controller.planner;

import dev.tiller.protocol.RouteKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** The queues' expected sends per second, as a distribution over route keys. Immutable. */
public final class ExpectedRates {
  /** No queue has an expected rate. */
  public static final ExpectedRates NONE = new ExpectedRates(new TreeMap<>());

  private static final double KEYS_PER_QUEUE = 0x1p32;

  private final int[] queueIds;

  /** Element {@code i} is the sum of the rates of the first {@code i} queues. */
  private final double[] cumulativeRates;

  /** Copies the rates, which must be positive. */
  public ExpectedRates(SortedMap<Integer, Integer> sendsPerSByQueueId) {
    queueIds = new int[sendsPerSByQueueId.size()];
    cumulativeRates = new double[queueIds.length + 1];
    int index = 0;
    for (Map.Entry<Integer, Integer> entry : sendsPerSByQueueId.entrySet()) {
      queueIds[index] = entry.getKey();
      cumulativeRates[index + 1] = cumulativeRates[index] + entry.getValue();
      index++;
    }
  }

  /** Returns the sum of all rates. */
  public double getTotalRate() {
    return cumulativeRates[queueIds.length];
  }

  double computeRate(long startKey, long endKey) {
    return computeRateBelow(endKey) - computeRateBelow(startKey);
  }

  /**
   * Returns the ascending keys that divide a range into at most {@code partCount} parts of similar
   * rates. A queue with less than half a part's rate is never divided.
   */
  List<Long> divideRange(long startKey, long endKey, int partCount) {
    double partRate = computeRate(startKey, endKey) / partCount;
    List<Long> splitKeys = new ArrayList<>();
    long previousKey = startKey;
    for (int partIndex = 1; partIndex < partCount; partIndex++) {
      long key = findKey(computeRateBelow(startKey) + partIndex * partRate, partRate / 2);
      if (key > previousKey && key < endKey) {
        splitKeys.add(key);
        previousKey = key;
      }
    }
    return splitKeys;
  }

  private double computeRateBelow(long routeKey) {
    int index = Arrays.binarySearch(queueIds, RouteKeys.getQueueId(routeKey));
    if (index < 0) {
      return cumulativeRates[-index - 1];
    }
    long offset = routeKey - RouteKeys.getQueueStart(queueIds[index]);
    return cumulativeRates[index] + getQueueRate(index) * offset / KEYS_PER_QUEUE;
  }

  private long findKey(double rateBelow, double minDividedRate) {
    int position = Arrays.binarySearch(cumulativeRates, rateBelow);
    int index = position >= 0 ? position : -position - 2;
    double fraction = (rateBelow - cumulativeRates[index]) / getQueueRate(index);
    if (getQueueRate(index) < minDividedRate) {
      fraction = Math.rint(fraction);
    }
    return RouteKeys.getQueueStart(queueIds[index]) + (long) (fraction * KEYS_PER_QUEUE);
  }

  private double getQueueRate(int index) {
    return cumulativeRates[index + 1] - cumulativeRates[index];
  }
}
