package dev.tiller.raft;

/** The last entry of a log, ordered as elections order logs: by term, then by index. */
record LogPosition(long term, long index) {
  boolean isBefore(LogPosition other) {
    return term < other.term || (term == other.term && index < other.index);
  }
}
