package dev.tiller.raft;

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
  void onAppendRequest(RaftMessage message) {
    AppendRequest request = message.getAppendRequest();
    leaderId = message.getSenderId();
    if (request.getVerifiedIncarnation() == local.getIncarnation()) {
      local.markVerified(request.getVerifiedIndex());
    }
    if (!matchesLog(request.getPreviousIndex(), request.getPreviousTerm())) {
      rejectRequest(message);
      return;
    }
    boolean hasNewEntries = false;
    for (int i = 0; i < request.getEntriesCount(); i++) {
      Entry entry = request.getEntries(i);
      if (matchesLog(entry.getIndex(), entry.getTerm())) {
        continue;
      }
      if (entry.getIndex() <= log.getCommitIndex()) {
        // A snapshot can hold entries that were committed in a term later than this replica's, so a
        // deposed leader can contradict it, but never with an entry that it has committed.
        Invariants.checkOrder(
            "leader's first uncommitted index",
            request.getCommitIndex() + 1,
            "conflicting committed index",
            entry.getIndex());
        return;
      }
      log.appendEntry(entry);
      hasNewEntries = true;
    }
    long requestEndIndex = request.getPreviousIndex() + request.getEntriesCount();
    long commonCommitIndex = Math.min(log.getCommitIndex(), request.getCommitIndex());
    acceptedIndex = Math.max(acceptedIndex, Math.max(requestEndIndex, commonCommitIndex));
    log.advanceCommitIndex(Math.min(acceptedIndex, request.getCommitIndex()));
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

  void rejectRequest(RaftMessage message) {
    AppendRequest request = message.getAppendRequest();
    LogMetadata metadata = log.getMetadata();
    long hintIndex =
        metadata.findLastIndex(request.getPreviousIndex() - 1, request.getPreviousTerm());
    sendResponse(
        message.getSenderId(),
        AppendResponse.newBuilder()
            .setRejectedIndex(request.getPreviousIndex())
            .setHintIndex(hintIndex)
            .setHintTerm(metadata.getTerm(Math.max(hintIndex, log.getBaseIndex()))));
  }

  /** A compacted entry is committed, so it matches unless its term is impossible. */
  private boolean matchesLog(long index, long term) {
    return index < log.getBaseIndex()
        ? term <= log.getMetadata().getTerm(log.getBaseIndex())
        : log.getMetadata().containsEntry(index, term);
  }

  private void sendAcknowledgement() {
    acknowledgedIndex = Math.min(acceptedIndex, log.getDurableIndex());
    sendResponse(
        leaderId,
        AppendResponse.newBuilder()
            .setAcceptedIndex(acceptedIndex)
            .setDurableIndex(acknowledgedIndex));
  }

  private void sendResponse(int receiverId, AppendResponse.Builder response) {
    local.sendMessage(receiverId, RaftMessage.newBuilder().setAppendResponse(response));
  }
}
