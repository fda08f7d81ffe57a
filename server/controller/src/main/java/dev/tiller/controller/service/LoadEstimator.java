package dev.tiller.controller.service;

import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;

/**
 * Turns the shards' current rates into the sustained load by which they are balanced.
 *
 * <p>It averages each shard's share of the cluster's operations, weighted by the number of
 * operations instead of by time. Idle periods therefore carry no weight: a new load is known within
 * seconds although the average is long, and a pause in the traffic erases nothing. Owned by the
 * shard's loop.
 */
final class LoadEstimator {
  /** Time constants, in load windows. */
  private static final int SHARE_WINDOWS = 10;

  private static final int VARIANCE_WINDOWS = 2;
  private static final int PEAK_WINDOWS = 150;

  /** A weighted mean whose earlier terms decay. */
  private static final class DecayingMean {
    private double weightedSum;
    private double totalWeight;

    void addValue(double value, double weight, double decay) {
      weightedSum = weightedSum * decay + value * weight;
      totalWeight = totalWeight * decay + weight;
    }

    double getValue() {
      return totalWeight == 0 ? 0 : weightedSum / totalWeight;
    }
  }

  /** The length of a round, in load windows. */
  private final double roundWindows;

  private final Map<Integer, DecayingMean> shares = new HashMap<>();

  /** The sum, over all shards, of the squared deviation of the current share from the mean one. */
  private final DecayingMean shareVariance = new DecayingMean();

  private double peakOperationsPerS;

  LoadEstimator(int roundMs, int loadWindowMs) {
    roundWindows = (double) roundMs / loadWindowMs;
  }

  /** Adds one round's operations per second by shard ID. */
  void addRates(SortedMap<Integer, Double> rates) {
    double total = rates.values().stream().mapToDouble(Double::doubleValue).sum();
    peakOperationsPerS =
        Math.max(total, peakOperationsPerS * Math.exp(-roundWindows / PEAK_WINDOWS));
    if (total == 0) {
      return;
    }
    double trafficWindows = roundWindows * total / peakOperationsPerS;
    double shareDecay = Math.exp(-trafficWindows / SHARE_WINDOWS);
    double variance = 0;
    for (Map.Entry<Integer, Double> entry : rates.entrySet()) {
      double currentShare = entry.getValue() / total;
      DecayingMean share = getShare(entry.getKey());
      share.addValue(currentShare, total, shareDecay);
      double deviation = currentShare - share.getValue();
      variance += deviation * deviation;
    }
    shareVariance.addValue(variance, total, Math.exp(-trafficWindows / VARIANCE_WINDOWS));
  }

  /** Replaces a shard's sustained load by an estimate with the weight of one round. */
  void resetLoad(int shardId, double operationsPerS) {
    if (peakOperationsPerS > 0) {
      getShare(shardId).addValue(operationsPerS / peakOperationsPerS, peakOperationsPerS, 0);
    }
  }

  void forgetShard(int shardId) {
    shares.remove(shardId);
  }

  /** Returns the operations per second that a shard has when the cluster is at its recent peak. */
  double getSustainedLoad(int shardId) {
    return getShare(shardId).getValue() * peakOperationsPerS;
  }

  /** Returns the sum, over all shards, of the variance of the current around the sustained load. */
  double getLoadVariance() {
    return shareVariance.getValue() * peakOperationsPerS * peakOperationsPerS;
  }

  private DecayingMean getShare(int shardId) {
    return shares.computeIfAbsent(shardId, id -> new DecayingMean());
  }
}
