package dev.tiller.controller.planner;

/**
 * A condition that the planner corrects only if it lasts.
 *
 * @param id of the shard or the broker
 */
public record Imbalance(Kind kind, int id) {
  /** The quantity that is too high. */
  public enum Kind {
    SHARD_LOAD,
    LEADER_LOAD,
    REPLICA_LOAD
  }
}
