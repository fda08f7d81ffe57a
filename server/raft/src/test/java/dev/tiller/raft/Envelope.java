package dev.tiller.raft;

import dev.tiller.raft.RaftMessage.AppendResponse;
import dev.tiller.raft.RaftMessage.VoteRequest;
import dev.tiller.raft.RaftMessage.VoteResponse;

/** A message in the test network. */
record Envelope(int receiverId, RaftMessage message) {
  int getSenderId() {
    return message.senderId();
  }

  boolean isOnLink(int senderId, int linkReceiverId) {
    return getSenderId() == senderId && receiverId == linkReceiverId;
  }

  boolean involves(int replicaId) {
    return getSenderId() == replicaId || receiverId == replicaId;
  }

  boolean isVoteRequest() {
    return message.body() instanceof VoteRequest request && !request.preVote();
  }

  boolean isVoteResponse() {
    return message.body() instanceof VoteResponse response && !response.preVote();
  }

  boolean hasEntries() {
    return message.hasEntries();
  }

  boolean isGranted() {
    return message.body() instanceof VoteResponse response && response.granted();
  }

  long getDurableIndex() {
    return message.body() instanceof AppendResponse response ? response.durableIndex() : 0;
  }
}
