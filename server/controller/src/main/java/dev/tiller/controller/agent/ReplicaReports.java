package dev.tiller.controller.agent;

import dev.tiller.controller.wire.ReplicaReport;
import dev.tiller.protocol.wire.ShardRoute;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.replica.ReplicaStatus;
import java.util.stream.Collectors;

/** Converts the status of a local replica to its wire form. */
final class ReplicaReports {
  private ReplicaReports() {}

  static ReplicaReport createReport(ReplicaStatus status) {
    ReplicaStatus.Members members = status.membership();
    ShardRoute.Builder route =
        ShardRoute.newBuilder()
            .setShardId(status.shardId())
            .addAllReplicaIds(members.voterIds())
            .setLeaderId(status.leaderId());
    KeyRange range = status.range();
    if (range != null) {
      route
          .setStartKey(range.start())
          .setEndKey(range.end())
          .setRangeVersion(status.rangeVersion());
    }
    return ReplicaReport.newBuilder()
        .setRoute(route)
        .addAllLearnerIds(members.learnerIds())
        .setMembershipIndex(members.index())
        .setMembershipCommitted(members.committed())
        .setDemotedVoterId(members.demotedVoterId())
        .setLeading(status.role() == ReplicaStatus.Role.LEADER)
        .setTerm(status.term())
        .setVerified(status.verified())
        .setDamaged(status.damaged())
        .setStallReason(describeStall(status.stall()))
        .addAllLaggingFollowerIds(status.laggingFollowerIds())
        .addAllInactiveLearnerIds(status.inactiveLearnerIds())
        .setWaitReason(describeWait(status))
        .addAllEmptyVoterIds(
            status.awaitedBrokers().stream()
                .filter(awaited -> awaited.reason() == ReplicaStatus.WaitReason.EMPTY)
                .map(ReplicaStatus.AwaitedBroker::brokerId)
                .toList())
        .setDataMissing(
            hasWaitReason(status, ReplicaStatus.WaitReason.INCOMPLETE)
                || hasWaitReason(status, ReplicaStatus.WaitReason.DIVERGED))
        .setBlockedByDemotion(hasWaitReason(status, ReplicaStatus.WaitReason.DEMOTED))
        .setOperationCount(status.operationCount())
        .setWaitingSendCount(status.waitingSendCount())
        .setStoredBytes(status.approximateBytes())
        .build();
  }

  private static boolean hasWaitReason(ReplicaStatus status, ReplicaStatus.WaitReason reason) {
    return status.awaitedBrokers().stream().anyMatch(awaited -> awaited.reason() == reason);
  }

  private static String describeStall(ReplicaStatus.Stall stall) {
    return switch (stall) {
      case NONE -> "";
      case ROLLED_BACK ->
          "has stopped the shard, whose disks were rolled back; run \"tiller cluster recover\"";
      case COMMIT -> "cannot commit";
      case WRITE -> "waits for a write to its disk";
      case READ -> "waits for a read from its disk";
      case OUTPUT_SPACE ->
          "refuses or delays commits whose outputs or state go to a full or unavailable shard";
      case FORWARDING_SPACE ->
          "refuses or delays sends that it forwards to a full or unavailable shard";
      case RECOVERY -> "has not yet loaded the shard or the queue catalog";
    };
  }

  private static String describeWait(ReplicaStatus status) {
    if (!status.awaitedBrokers().isEmpty()) {
      return status.awaitedBrokers().stream()
          .map(ReplicaReports::describeAwaitedBroker)
          .collect(Collectors.joining("; "));
    }
    if (status.range() == null) {
      return "the replica is empty and waits for a snapshot";
    }
    if (status.damaged()) {
      return "the replica has damaged rows";
    }
    return status.verified() ? "" : "the replica restarted and its disk is unverified";
  }

  private static String describeAwaitedBroker(ReplicaStatus.AwaitedBroker awaited) {
    String condition =
        switch (awaited.reason()) {
          case UNREACHABLE -> "is unreachable";
          case UNVERIFIED -> "restarted and its disk is unverified";
          case EMPTY -> "restarted with lost data";
          case INCOMPLETE -> "lacks the last entries, without which its rows are incomplete";
          case DIVERGED -> "has committed other entries than the leader, so saved data was lost";
          case DEMOTED ->
              "was demoted, so no vouch helps: start each unreachable broker, or replace its disk";
        };
    return "broker " + awaited.brokerId() + " " + condition;
  }
}
