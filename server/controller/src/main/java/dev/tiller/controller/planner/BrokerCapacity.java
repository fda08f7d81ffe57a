package dev.tiller.controller.planner;

import java.util.Map;

/**
 * What a broker's measurements say about the load that it can lead.
 *
 * @param relativeLoad that load as a multiple of the mean load; infinite if it is unknown
 * @param exceeded it is saturated or stalled; otherwise it can lead at least its present load
 * @param stalled a measurement of the last 2 s shows a stall, even if it leads nothing
 * @param utilizationsByShard for each of its replicas, the utilization of the replica's event loop
 * @param minUtilization that of its least busy loop
 * @param loopCount the number of its event loops, or 0 if it is unknown
 */
public record BrokerCapacity(
    double relativeLoad,
    boolean exceeded,
    boolean stalled,
    Map<Integer, Double> utilizationsByShard,
    double minUtilization,
    int loopCount) {
  /** The capacity of a broker that has not been measured. */
  public static final BrokerCapacity UNKNOWN =
      new BrokerCapacity(Double.POSITIVE_INFINITY, false, false, Map.of(), 0, 0);

  /** A loop above this utilization is full. */
  public static final double FULL_UTILIZATION = 0.9;

  /** Loops whose utilizations differ by less than this count as equally busy. */
  static final double SIMILAR_UTILIZATION_RANGE = 0.1;

  /** Returns whether the shard's loop is full although another loop is less busy. */
  boolean isOnBottleneckLoop(int shardId) {
    return getLoopUtilization(shardId)
        > Math.max(FULL_UTILIZATION, minUtilization + SIMILAR_UTILIZATION_RANGE);
  }

  /** Returns the utilization of the loop that has the shard's replica or would get it. */
  double getLoopUtilization(int shardId) {
    return utilizationsByShard.getOrDefault(shardId, minUtilization);
  }
}
