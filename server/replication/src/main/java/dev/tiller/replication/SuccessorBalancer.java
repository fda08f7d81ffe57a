package dev.tiller.replication;

import java.util.HashMap;
import java.util.Map;

/**
 * Spreads the successors of a broker's busy shards evenly by load. A deferred voter cannot succeed
 * the leader, so the other follower gets a shard's load if this broker fails. Thread-safe.
 */
final class SuccessorBalancer {
  /** A shard changes its successor only if that lowers the difference by this part of its load. */
  private static final double MIN_GAIN_FRACTION = 0.5;

  /** The weight of a tick's bytes in a shard's load. */
  private static final double SMOOTHING_WEIGHT = 0.1;

  private record Assignment(int successorId, double load) {}

  private final Map<Integer, Assignment> assignmentsByShard = new HashMap<>();
  private volatile int shardCount;

  /**
   * Records what a shard has appended in one tick, and returns whether {@code alternativeId} should
   * replace {@code successorId}.
   */
  synchronized boolean shouldReplaceSuccessor(
      int shardId, long tickBytes, int successorId, int alternativeId) {
    Assignment previous = assignmentsByShard.remove(shardId);
    double load =
        previous == null
            ? tickBytes
            : previous.load() + SMOOTHING_WEIGHT * ((double) tickBytes - previous.load());
    boolean shouldReplace =
        sumLoads(successorId) - sumLoads(alternativeId) > MIN_GAIN_FRACTION * load;
    assignmentsByShard.put(
        shardId, new Assignment(shouldReplace ? alternativeId : successorId, load));
    shardCount = assignmentsByShard.size();
    return shouldReplace;
  }

  /** Forgets a shard that is no longer busy, or no longer led here. */
  synchronized void removeShard(int shardId) {
    assignmentsByShard.remove(shardId);
    shardCount = assignmentsByShard.size();
  }

  /** Returns the number of busy shards that this broker leads. */
  int getShardCount() {
    return shardCount;
  }

  private double sumLoads(int successorId) {
    return assignmentsByShard.values().stream()
        .filter(assignment -> assignment.successorId() == successorId)
        .mapToDouble(Assignment::load)
        .sum();
  }
}
