package dev.tiller.raft;

import dev.tiller.raft.RaftMessage.AppendRequest;
import dev.tiller.raft.RaftMessage.AppendResponse;
import dev.tiller.raft.RaftMessage.HistoryConflict;

/** Accepts the current leader's entries and acknowledges them once they are flushed. */
final class Follower {
  private final LocalReplica local;
  private final RaftLog log;
  private int leaderId = RaftNode.NO_REPLICA;
  private long acceptedIndex;
  private long acknowledgedIndex;

  Follower(LocalReplica local) {
    this.local = local;
    this.log = local.getLog();
  }

  int getLeaderId() {
    return leaderId;
  }

  void forgetLeader() {
    leaderId = RaftNode.NO_REPLICA;
    acceptedIndex = 0;
    acknowledgedIndex = 0;
  }

  /** Handles a request of the current term. */
  void onAppendRequest(int senderId, AppendRequest request) {
    leaderId = senderId;
    SnapshotMetadata leaderState = request.committedState();
    if (leaderState != null && log.getMetadata().conflictsWith(leaderState, log.getCommitIndex())) {
      local.sendMessage(senderId, new HistoryConflict());
      return;
    }
    if (request.verifiedIncarnation() == local.getIncarnation()) {
      local.onBarrierCommitted(request.verifiedIndex());
    }
    if (!matchesLog(request.previousIndex(), request.previousTerm())) {
      rejectRequest(senderId, request);
      return;
    }
    boolean hasNewEntries = false;
    for (int i = 0; i < request.entries().size(); i++) {
      Entry entry = request.entries().get(i);
      if (matchesLog(entry.index(), entry.term())) {
        continue;
      }
      if (entry.index() <= log.getCommitIndex()) {
        // A snapshot can hold entries that were committed in a term later than this replica's, so a
        // deposed leader can contradict it, but with an entry that it has committed only after a
        // loss.
        if (entry.index() <= request.commitIndex()) {
          local.sendMessage(senderId, new HistoryConflict());
        }
        return;
      }
      log.appendEntry(entry);
      hasNewEntries = true;
    }
    long requestEndIndex = request.previousIndex() + request.entries().size();
    long commonCommitIndex = Math.min(log.getCommitIndex(), request.commitIndex());
    acceptedIndex = Math.max(acceptedIndex, Math.max(requestEndIndex, commonCommitIndex));
    log.advanceCommitIndex(Math.min(acceptedIndex, request.commitIndex()));
    if (!hasNewEntries) {
      sendAcknowledgement();
    }
  }

  /** Sends one acknowledgement for all requests that the flush covered. */
  void onFlushed() {
    if (Math.min(acceptedIndex, log.getDurableIndex()) > acknowledgedIndex) {
      sendAcknowledgement();
    }
  }

  void rejectRequest(int senderId, AppendRequest request) {
    LogMetadata metadata = log.getMetadata();
    long hintIndex = metadata.findLastIndex(request.previousIndex() - 1, request.previousTerm());
    long hintTerm = metadata.getTerm(Math.max(hintIndex, log.getBaseIndex()));
    local.sendMessage(
        senderId, new AppendResponse(0, 0, request.previousIndex(), hintIndex, hintTerm));
  }

  /** A compacted entry is committed, so it matches unless its term is impossible. */
  private boolean matchesLog(long index, long term) {
    return index < log.getBaseIndex()
        ? term <= log.getMetadata().getTerm(log.getBaseIndex())
        : log.getMetadata().containsEntry(index, term);
  }

  private void sendAcknowledgement() {
    acknowledgedIndex = Math.min(acceptedIndex, log.getDurableIndex());
    local.sendMessage(leaderId, new AppendResponse(acceptedIndex, acknowledgedIndex, 0, 0, 0));
  }
}
