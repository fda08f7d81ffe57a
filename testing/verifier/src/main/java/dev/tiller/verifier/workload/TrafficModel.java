package dev.tiller.verifier.workload;

import java.util.Arrays;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * The distribution of one stage's traffic over queues and keys. Immutable.
 *
 * <p>Each queue occupies a part of the interval [0, 1) whose length is its share of the traffic.
 * Client i of n occupies [i/n, (i + 1)/n) and serves the queues that it overlaps. Keys are numbered
 * from 0 across all queues of the stage.
 */
public final class TrafficModel {
  /** The key index of an unkeyed message. */
  public static final int UNKEYED = -1;

  /** Keeps rounding errors from extending a client to a queue that it only touches. */
  private static final double EPSILON = 1e-12;

  private final double[] queueStarts;
  private final int[] firstKeys;
  private final ZipfSampler[] keySamplers;
  private final double unkeyedFraction;

  public TrafficModel(Workload workload) {
    int queueCount = workload.queues().count();
    double[] weights = new double[queueCount];
    Arrays.setAll(weights, queue -> Math.pow(queue + 1, -workload.queues().zipf()));
    double totalWeight = Arrays.stream(weights).sum();
    queueStarts = new double[queueCount + 1];
    firstKeys = new int[queueCount + 1];
    keySamplers = new ZipfSampler[queueCount];
    double cumulativeWeight = 0;
    for (int queue = 0; queue < queueCount; queue++) {
      cumulativeWeight += weights[queue];
      queueStarts[queue + 1] = Math.min(1, cumulativeWeight / totalWeight);
      int keyCount =
          (int) Math.max(1, Math.round(workload.keys().count() * weights[queue] / totalWeight));
      firstKeys[queue + 1] = firstKeys[queue] + keyCount;
      keySamplers[queue] = new ZipfSampler(keyCount, workload.keys().zipf());
    }
    unkeyedFraction = workload.keys().unkeyedFraction();
  }

  /** Returns the queue that occupies {@code position}. */
  public int findQueue(double position) {
    return toQueue(Arrays.binarySearch(queueStarts, position));
  }

  /** Returns the queue of {@code key}. A key beyond the workload's belongs to the last queue. */
  public int findQueueOfKey(int key) {
    return toQueue(Arrays.binarySearch(firstKeys, key));
  }

  private int toQueue(int searchResult) {
    return Math.min(keySamplers.length - 1, searchResult >= 0 ? searchResult : -searchResult - 2);
  }

  /** Returns the position at which {@code queue} starts and its predecessor ends. */
  public double getQueueStart(int queue) {
    return queueStarts[queue];
  }

  /** Returns a key of {@code queue}, or {@link #UNKEYED}. */
  public int drawKey(int queue, RandomGenerator random) {
    if (unkeyedFraction > 0 && random.nextDouble() < unkeyedFraction) {
      return UNKEYED;
    }
    return firstKeys[queue] + keySamplers[queue].drawIndex(random);
  }

  /** Returns the queues of client {@code index} of {@code count}. Every queue has a client. */
  public IntStream listAssignedQueues(int index, int count) {
    int first = findQueue((double) index / count + EPSILON);
    double end = (index + 1.0) / count;
    int nextFirst = index + 1 == count ? keySamplers.length : findQueue(end + EPSILON);
    return IntStream.rangeClosed(first, Math.max(findQueue(end - EPSILON), nextFirst - 1));
  }
}
