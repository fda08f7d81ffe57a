package dev.tiller.raft;

/** The last entry of a log, ordered as elections order logs: by term, then by index. */
record LogPosition(long term, long index) {
  static LogPosition of(Tombstone tombstone) {
    return new LogPosition(tombstone.getLastTerm(), tombstone.getLastIndex());
  }

  static LogPosition of(VoteRequest request) {
    return new LogPosition(request.getLastTerm(), request.getLastIndex());
  }

  boolean isBefore(LogPosition other) {
    return term < other.term || (term == other.term && index < other.index);
  }
}
