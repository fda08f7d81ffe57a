package dev.tiller.raft;

import dev.tiller.raft.RaftMessage.VoteRequest;

/** The last entry of a log, ordered as elections order logs: by term, then by index. */
record LogPosition(long term, long index) {
  static LogPosition of(Tombstone tombstone) {
    return new LogPosition(tombstone.getLastTerm(), tombstone.getLastIndex());
  }

  static LogPosition of(VoteRequest request) {
    return new LogPosition(request.lastTerm(), request.lastIndex());
  }

  boolean isBefore(LogPosition other) {
    return term < other.term || (term == other.term && index < other.index);
  }
}
