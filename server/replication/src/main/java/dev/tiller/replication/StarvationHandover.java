package dev.tiller.replication;

import dev.tiller.raft.RaftNode;
import dev.tiller.raft.Role;
import dev.tiller.replication.format.CpuShortage;
import dev.tiller.replication.format.PeerMessage;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/**
 * Ends the leadership of a starved broker. A transfer would hold all writes until its slow loop has
 * completed the successor's log. It instead steps down and says so, and the followers elect one of
 * themselves as after a crash. See {@code journal/starved-hosts.md}. Owned by the shard's loop.
 */
final class StarvationHandover {
  private record Report(boolean isStarved, long expiryTick) {}

  private final RaftNode node;
  private final MembershipDriver membershipDriver;
  private final Supplier<CpuSupply> localSupply;
  private final BiConsumer<Integer, PeerMessage.Builder> sender;
  private final int timeoutTicks;
  private final Map<Integer, Report> reportsByFollower = new HashMap<>();
  private long tickCount;
  private int leaderTickCount;

  StarvationHandover(
      RaftNode node,
      MembershipDriver membershipDriver,
      Supplier<CpuSupply> localSupply,
      BiConsumer<Integer, PeerMessage.Builder> sender,
      int timeoutTicks) {
    this.node = node;
    this.membershipDriver = membershipDriver;
    this.localSupply = localSupply;
    this.sender = sender;
    this.timeoutTicks = timeoutTicks;
  }

  /** {@code onSteppedDown} sends the leader's last requests, which must precede its notice. */
  void onTick(Runnable onSteppedDown) {
    tickCount++;
    if (!reportsByFollower.isEmpty()) {
      reportsByFollower.values().removeIf(report -> report.expiryTick() <= tickCount);
    }
    leaderTickCount =
        node.getRole() == Role.LEADER ? Math.min(leaderTickCount + 1, timeoutTicks) : 0;
    CpuSupply supply = localSupply.get();
    if (supply == CpuSupply.STARVED && canResign()) {
      node.stepDown();
      node.suspendCampaigns();
      onSteppedDown.run();
      membershipDriver.listOtherVoters().forEach(voterId -> sendReport(voterId, supply));
    } else if (supply != CpuSupply.SUFFICIENT
        && leaderTickCount == 0
        && node.getLeaderId() != RaftNode.NO_REPLICA) {
      sendReport(node.getLeaderId(), supply);
    }
  }

  /** Returns whether the report is the resignation of this replica's leader. */
  boolean recordReport(int senderId, CpuShortage report) {
    reportsByFollower.put(senderId, new Report(report.getStarved(), tickCount + timeoutTicks));
    return senderId == node.getLeaderId();
  }

  boolean hasShortage(int followerId) {
    return reportsByFollower.containsKey(followerId);
  }

  /** Returns whether a transfer to {@code targetId} would only be undone. */
  boolean isUnfitTarget(int targetId) {
    Report report = reportsByFollower.get(targetId);
    return report != null && report.isStarved() && localSupply.get() == CpuSupply.SUFFICIENT;
  }

  /**
   * The followers must form a quorum by themselves, and have had time to report. Brokers that share
   * a busy machine all report, so none of them resigns.
   */
  private boolean canResign() {
    return leaderTickCount == timeoutTicks
        && reportsByFollower.isEmpty()
        && membershipDriver.canFollowersElect();
  }

  private void sendReport(int receiverId, CpuSupply supply) {
    CpuShortage.Builder report = CpuShortage.newBuilder().setStarved(supply == CpuSupply.STARVED);
    sender.accept(receiverId, PeerMessage.newBuilder().setCpuShortage(report));
  }
}
