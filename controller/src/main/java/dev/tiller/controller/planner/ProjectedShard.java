package dev.tiller.controller.planner;

import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.ShardRoute;
import dev.tiller.shard.KeyRange;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A shard as it will be after its action in progress or planned. */
final class ProjectedShard {
  final ShardView view;
  final List<ProjectedBroker> currentVoters;
  List<ProjectedBroker> voters = List.of();
  @Nullable ProjectedBroker leader;

  /** The load that balancing assumes, in operations per second. */
  double weight;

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

  boolean isFullyReplicated() {
    return currentVoters.stream().allMatch(this::isCaughtUp);
  }

  boolean isCaughtUp(ProjectedBroker voter) {
    // A broker may be slow because of a shard that needs a split.
    BrokerView.State state = voter.view.state();
    return (state == BrokerView.State.UP || state == BrokerView.State.SLOW)
        && !view.laggingIds().contains(voter.getId());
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

  /** Returns the part of this shard's range that belongs to a queue. */
  KeyRange intersectQueue(int queueId) {
    return new KeyRange(
        Math.max(getRoute().getStartKey(), RouteKeys.getQueueStart(queueId)),
        Math.min(getRoute().getEndKey(), RouteKeys.getQueueEnd(queueId)));
  }

  /** Returns the part of a queue's expected sends per second that falls into this shard. */
  double computeShareOf(ExpectedRate rate) {
    KeyRange range = intersectQueue(rate.queueId());
    return (double) rate.sendsPerS() * (range.end() - range.start()) / (1L << Integer.SIZE);
  }
}
