package dev.tiller.controller.planner;

import java.util.List;
import java.util.Map;

/**
 * The planner's output.
 *
 * @param actions at most one per shard
 * @param imbalanceStartsMs when each current imbalance was first seen; an input of the next round
 */
public record Plan(List<Action> actions, Map<Imbalance, Long> imbalanceStartsMs) {
  /** The predecessor of the first plan. */
  public static final Plan EMPTY = new Plan(List.of(), Map.of());
}
