package dev.tiller.controller.planner;

import dev.tiller.controller.wire.ShardRecord;
import java.util.List;

/**
 * What the planner knows about a shard.
 *
 * @param record its range, members, last leader and move in progress. During a leadership transfer,
 *     {@code target_leader_id} is the transfer's target.
 * @param replicaCount the number of voters that it should have
 * @param laggingIds members that are silent, unverified or far behind
 * @param unreachableIds brokers that its leader failed to reach during a recent move
 * @param alternativeSenderIds voters that may be able to send a replica to one of those
 * @param splittable no recent split failed
 * @param newPart it is a small part of a recent split by load, and has had no action since
 * @param targetExempt an operator's move continues although its target must receive no other
 *     replica
 * @param operationsPerS its sustained load when the cluster is at its recent peak
 * @param currentOperationsPerS its load in about the last second
 * @param offeredOperationsPerS that load plus the load that waits for admission
 */
public record ShardView(
    ShardRecord record,
    int replicaCount,
    State state,
    List<Integer> laggingIds,
    List<Integer> unreachableIds,
    List<Integer> alternativeSenderIds,
    boolean splittable,
    boolean newPart,
    boolean targetExempt,
    double operationsPerS,
    double currentOperationsPerS,
    double offeredOperationsPerS,
    long storedBytes) {
  /** A shard has a backlog if it is offered this multiple of what it completes. */
  private static final double BACKLOG_FACTOR = 1.125;

  /** Returns whether a significant part of its load waits for admission. */
  public boolean hasBacklog() {
    return offeredOperationsPerS > BACKLOG_FACTOR * currentOperationsPerS;
  }

  /** Decides which actions a shard can take. */
  public enum State {
    /** It has no leader, or a split or leadership transfer is in progress. It takes no action. */
    BLOCKED,
    /** It is moving or changed recently, so its load is not yet reliable. It can be repaired. */
    CHANGING,
    /** It can take any action. */
    STABLE
  }
}
