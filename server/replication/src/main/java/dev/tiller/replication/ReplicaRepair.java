package dev.tiller.replication;

import dev.tiller.raft.RaftNode;
import dev.tiller.raft.Role;
import dev.tiller.replication.format.DamageReport;
import dev.tiller.replication.format.DiscardPermit;
import dev.tiller.replication.format.PeerMessage;
import dev.tiller.replication.format.RowReply;
import dev.tiller.replication.format.RowRequest;
import java.util.function.BiConsumer;

/**
 * Takes a replica with unreadable rows to its repair. Its log is intact, so it votes, acknowledges
 * and applies as before, until a leader permits it to discard its rows. It can even be elected,
 * since it may have the longest log. It then resigns or, if no voter is intact, fetches the rows
 * that it lacks. Owned by the shard's loop.
 */
final class ReplicaRepair {
  private final RaftNode node;
  private final MembershipDriver membershipDriver;
  private final RowExchange rowExchange;
  private final int timeoutTicks;
  private final BiConsumer<Integer, PeerMessage.Builder> sender;
  private final Runnable onDamageChanged;
  private boolean isDamaged;
  private int remainingPermitTicks;
  private long leaderTickCount;
  private long repairedTerm;
  private long repairedLastIndex;

  ReplicaRepair(
      RaftNode node,
      MembershipDriver membershipDriver,
      RowExchange rowExchange,
      int timeoutTicks,
      BiConsumer<Integer, PeerMessage.Builder> sender,
      Runnable onDamageChanged) {
    this.node = node;
    this.membershipDriver = membershipDriver;
    this.rowExchange = rowExchange;
    this.timeoutTicks = timeoutTicks;
    this.sender = sender;
    this.onDamageChanged = onDamageChanged;
  }

  boolean isDamaged() {
    return isDamaged;
  }

  void setDamaged(boolean isDamaged) {
    this.isDamaged = isDamaged;
    onDamageChanged.run();
  }

  /**
   * Returns the term in which a service may run, or 0. A new service must not start while entries
   * of the one that the damage stopped are unapplied.
   */
  long getServingTerm() {
    long term = node.getServingTerm();
    boolean hasUnappliedEntries =
        term == repairedTerm && node.getAppliedIndex() < repairedLastIndex;
    return isDamaged || hasUnappliedEntries ? 0 : term;
  }

  /** Under load, no permit would cover a log that keeps growing. */
  boolean shouldDropEntries() {
    return remainingPermitTicks > 0;
  }

  void onTick() {
    remainingPermitTicks = Math.max(0, remainingPermitTicks - 1);
    if (!isDamaged) {
      return;
    }
    sendToVoters(PeerMessage.newBuilder().setDamageReport(DamageReport.getDefaultInstance()));
    if (node.getRole() != Role.LEADER) {
      leaderTickCount = 0;
      return;
    }
    membershipDriver.resignLeadership();
    if (++leaderTickCount % timeoutTicks == 0) {
      requestMissingRows();
    } else if (leaderTickCount > timeoutTicks) {
      membershipDriver.yieldToUnreachableVoter();
    }
  }

  /** Returns whether a quorum of other replicas holds everything that this one does. */
  boolean acceptPermit(DiscardPermit permit) {
    if (!isDamaged || permit.getTerm() != node.getTerm()) {
      return false;
    }
    remainingPermitTicks = timeoutTicks;
    return permit.getQuorumIndex() >= node.getLastIndex();
  }

  void onRowRequest(int senderId, RowRequest request) {
    rowExchange.onRequest(
        request, reply -> sender.accept(senderId, PeerMessage.newBuilder().setRowReply(reply)));
  }

  void onRowReply(int senderId, RowReply reply) {
    if (isDamaged && rowExchange.acceptReply(senderId, reply)) {
      requestMissingRows();
    }
  }

  private void requestMissingRows() {
    rowExchange.requestMissingRows(this::sendRowRequest, this::onRowsComplete);
  }

  /** The rows after this replica's own damage may be readable nowhere else. */
  private void sendRowRequest(RowRequest request) {
    if (isDamaged) {
      sendToVoters(PeerMessage.newBuilder().setRowRequest(request));
      rowExchange.onRequest(request, reply -> onRowReply(RaftNode.NO_REPLICA, reply));
    }
  }

  /** Unapplied entries may commit only after a snapshot, which a damaged leader does not send. */
  private void onRowsComplete() {
    if (isDamaged) {
      repairedTerm = node.getServingTerm();
      repairedLastIndex = node.getLastIndex();
      setDamaged(false);
    }
  }

  private void sendToVoters(PeerMessage.Builder message) {
    membershipDriver.listOtherVoters().forEach(voterId -> sender.accept(voterId, message));
  }
}
