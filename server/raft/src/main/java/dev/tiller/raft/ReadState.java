package dev.tiller.raft;

import java.util.List;

/** Limits a WAL reader to one pending read, and to one failed read per tick. */
enum ReadState {
  IDLE,
  PENDING,
  FAILED;

  static ReadState ofResult(List<Entry> entries) {
    return entries.isEmpty() ? FAILED : IDLE;
  }

  ReadState clearFailure() {
    return this == FAILED ? IDLE : this;
  }
}
