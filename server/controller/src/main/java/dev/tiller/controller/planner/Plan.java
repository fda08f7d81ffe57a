package dev.tiller.controller.planner;

import dev.tiller.controller.wire.PlannedShard;
import java.util.List;
import java.util.Map;

/**
 * The planner's output.
 *
 * @param actions at most one per shard
 * @param imbalanceStartsMs when each current imbalance was first seen; an input of the next round
 * @param relativeLoads by broker ID, the load that each eligible broker leads before any action in
 *     progress, as a multiple of the mean
 * @param plannedShards by broker ID, the shards that each will have after all actions
 */
public record Plan(
    List<Action> actions,
    Map<Imbalance, Long> imbalanceStartsMs,
    Map<Integer, Double> relativeLoads,
    Map<Integer, List<PlannedShard>> plannedShards) {
  /** The predecessor of the first plan. */
  public static final Plan EMPTY = new Plan(List.of(), Map.of(), Map.of(), Map.of());
}
