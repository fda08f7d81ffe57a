package dev.tiller.controller.planner;

import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.ShardRoute;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A shard as it will be after its action in progress or planned. */
final class ProjectedShard {
  /** A message is stored once and committed once. */
  static final int OPERATIONS_PER_SEND = 2;

  private static final double MAX_AWAITING_LOAD_FRACTION = 0.25;
  private static final long MAX_AWAITING_BYTES = 16L << 20;

  final ShardView view;
  final List<ProjectedBroker> currentVoters;
  List<ProjectedBroker> voters = List.of();
  @Nullable ProjectedBroker leader;

  /** The load that balancing assumes, in operations per second. */
  double weight;

  /** Its part of the queues' expected rates. */
  double expectedSendsPerS;

  /** It will be split, so balancing must not move it: a move delays a split until it ends. */
  boolean needsSplit;

  boolean hasPlannedAction;

  ProjectedShard(ShardView view, List<ProjectedBroker> currentVoters) {
    this.view = view;
    this.currentVoters = currentVoters;
  }

  ShardRoute getRoute() {
    return view.record().getRoute();
  }

  int getId() {
    return getRoute().getShardId();
  }

  boolean isController() {
    return getId() == RouteKeys.CONTROLLER_SHARD_ID;
  }

  boolean isMoving() {
    return view.record().getTargetVoterIdsCount() > 0;
  }

  boolean isStable() {
    return view.state() == ShardView.State.STABLE && !hasPlannedAction;
  }

  boolean areVotersRunning() {
    return currentVoters.stream().allMatch(voter -> voter.view.isRunning());
  }

  boolean isFullyReplicated() {
    return currentVoters.stream().allMatch(this::isCaughtUp);
  }

  boolean isCaughtUp(ProjectedBroker voter) {
    return voter.view.isRunning() && !view.laggingIds().contains(voter.getId());
  }

  /** Returns the voters to which leadership can be transferred now. */
  List<ProjectedBroker> listTransferTargets() {
    return voters.stream()
        .filter(voter -> voter != leader && voter.view.isEligible() && isCaughtUp(voter))
        .toList();
  }

  /** Returns a modifiable copy of the voters without {@code excluded}. */
  List<ProjectedBroker> listVotersExcept(ProjectedBroker excluded) {
    List<ProjectedBroker> others = new ArrayList<>(voters);
    others.remove(excluded);
    return others;
  }

  /** Returns whether the shard is nearly empty, and has a small part of its expected load. */
  boolean isAwaitingTraffic() {
    return Math.max(view.operationsPerS(), view.currentOperationsPerS())
            < MAX_AWAITING_LOAD_FRACTION * getExpectedLoad()
        && view.storedBytes() < MAX_AWAITING_BYTES;
  }

  /** Returns the expected operations per second. */
  double getExpectedLoad() {
    return OPERATIONS_PER_SEND * expectedSendsPerS;
  }
}
