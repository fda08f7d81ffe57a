package dev.tiller.controller.planner;

import dev.tiller.shard.replica.SplitPoint;
import java.util.List;

/** A change to one shard, which the planner or an operator requests. */
public sealed interface Action {
  /** Returns the shard to change. */
  int shardId();

  /** Returns why, for the log. */
  String reason();

  /**
   * Changes the shard's voters.
   *
   * @param targetLeaderId the leader afterwards, or 0 for any
   */
  record Move(int shardId, List<Integer> targetVoterIds, int targetLeaderId, String reason)
      implements Action {}

  /** Transfers leadership to another voter. */
  record Transfer(int shardId, int targetLeaderId, String reason) implements Action {}

  /** Splits the shard in place. */
  record Split(int shardId, SplitPoint point, String reason) implements Action {}
}
