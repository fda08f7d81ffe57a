package dev.tiller.raft;

/** A message in the test network. */
record Envelope(int receiverId, RaftMessage message) {
  int getSenderId() {
    return message.getSenderId();
  }

  boolean isOnLink(int senderId, int linkReceiverId) {
    return getSenderId() == senderId && receiverId == linkReceiverId;
  }

  boolean involves(int replicaId) {
    return getSenderId() == replicaId || receiverId == replicaId;
  }

  boolean isVoteRequest() {
    return message.hasVoteRequest() && !message.getVoteRequest().getPreVote();
  }

  boolean isVoteResponse() {
    return message.hasVoteResponse() && !message.getVoteResponse().getPreVote();
  }

  boolean hasEntries() {
    return message.getAppendRequest().getEntriesCount() > 0;
  }
}
