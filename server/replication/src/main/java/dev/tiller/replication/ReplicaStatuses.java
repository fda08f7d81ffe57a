package dev.tiller.replication;

import dev.tiller.protocol.waits.WaitSampler;
import dev.tiller.protocol.wire.Wait;
import dev.tiller.raft.Membership;
import dev.tiller.raft.RaftStatus;
import dev.tiller.shard.replica.ReplicaStatus;
import dev.tiller.shard.replica.ReplicaStatus.AwaitedBroker;
import dev.tiller.shard.replica.ReplicaStatus.Members;
import dev.tiller.shard.replica.ReplicaStatus.Role;
import dev.tiller.shard.replica.ReplicaStatus.Stall;
import dev.tiller.shard.replica.ReplicaStatus.WaitReason;

/** Describes replicas in the control plane's types. */
final class ReplicaStatuses {
  private static final int MIN_STALL_MS = 2000;

  /** From this pressure on, sends that wait for admission are taken to wait for the disk. */
  private static final double THROTTLING_PRESSURE = 0.5;

  private ReplicaStatuses() {}

  /** Describes {@code replica}. Call it on the shard's loop. */
  static ReplicaStatus describeReplica(Replica replica) {
    RaftStatus status = replica.node.getStatus();
    Membership membership = replica.getReliableMembership();
    Role role =
        switch (status.role()) {
          case FOLLOWER -> Role.FOLLOWER;
          case PRE_CANDIDATE, CANDIDATE -> Role.CANDIDATE;
          case LEADER ->
              replica.node.hasHistoryConflict() || replica.repair.isDamaged()
                  ? Role.CANDIDATE
                  : Role.LEADER;
        };
    LeaderRowStore session = replica.getSession();
    return new ReplicaStatus(
        replica.shard.shardId,
        replica.rows.isPresent() ? replica.rows.getRange() : null,
        role,
        status.term(),
        status.leaderId(),
        new Members(
            membership.getVotersList(),
            membership.getLearnersList(),
            membership.getIndex(),
            membership.getIndex() <= status.commitIndex(),
            status.membership().getDemotion().getVoterId(),
            status.membership().getVotersCount()),
        replica.isVerified(),
        replica.hasDamagedRows(),
        role == Role.LEADER ? findStall(replica) : Stall.NONE,
        replica.node.getAppliedIndex(),
        replica.membershipDriver.listLaggingFollowers(),
        status.followers().stream()
            .filter(follower -> !follower.active())
            .map(RaftStatus.FollowerStatus::replicaId)
            .filter(membership.getLearnersList()::contains)
            .toList(),
        status.awaitedVoters().stream().map(ReplicaStatuses::describeAwaitedVoter).toList(),
        replica.getOperationCount(),
        session == null ? 0 : session.getWaitingSendCount(),
        replica.rows.getStoredBytes(),
        replica.rows.getRangeVersion());
  }

  private static Stall findStall(Replica leader) {
    LeaderRowStore session = leader.getSession();
    if (session != null && session.isRolledBack()) {
      return Stall.ROLLED_BACK;
    }
    WaitSampler waits = leader.shard.loop.getOwner().waits;
    if (waits.getRecentWaitMs(Wait.Stage.READ, WaitSampler.NO_SHARD) >= MIN_STALL_MS) {
      return Stall.READ;
    }
    if (waits.getRecentWaitMs(Wait.Stage.WRITE_BUFFER, WaitSampler.NO_SHARD) >= MIN_STALL_MS
        || (leader.shard.loop.host.backPressure.getPressure() >= THROTTLING_PRESSURE
            && waits.getRecentWaitMs(Wait.Stage.ADMISSION, leader.shard.shardId) >= MIN_STALL_MS)) {
      return Stall.WRITE;
    }
    if (waits.getRecentWaitMs(Wait.Stage.RECOVERY, leader.shard.shardId) >= MIN_STALL_MS) {
      return Stall.RECOVERY;
    }
    if (leader.membershipDriver.isCommitStalled()) {
      return Stall.COMMIT;
    }
    if (session != null && session.isRefusingCommits()) {
      return Stall.OUTPUT_SPACE;
    }
    return session != null && session.isRefusingForwarding() ? Stall.FORWARDING_SPACE : Stall.NONE;
  }

  private static AwaitedBroker describeAwaitedVoter(RaftStatus.AwaitedVoter voter) {
    WaitReason reason =
        switch (voter.reason()) {
          case UNREACHABLE -> WaitReason.UNREACHABLE;
          case UNVERIFIED -> WaitReason.UNVERIFIED;
          case EMPTY -> WaitReason.EMPTY;
          case INCOMPLETE -> WaitReason.INCOMPLETE;
          case DIVERGED -> WaitReason.DIVERGED;
          case DEMOTED -> WaitReason.DEMOTED;
        };
    return new AwaitedBroker(voter.replicaId(), reason);
  }
}
