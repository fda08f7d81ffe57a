package dev.tiller.replication.recovery;

import dev.tiller.raft.Entry;

/**
 * A WAL record that fails its checksum and does not fit the shard that it names. It fits after all
 * if a relocated copy of its predecessor follows.
 */
final class DamagedRecord {
  private final long previousIndex;
  private final long previousTerm;
  private boolean isAttributed;

  DamagedRecord(Entry entry) {
    previousIndex = entry.index() - 1;
    previousTerm = entry.previousTerm();
  }

  boolean isAttributed() {
    return isAttributed;
  }

  /** Reports that a relocated copy has restored {@code entry} to the log of the named shard. */
  void onEntryRestored(Entry entry) {
    isAttributed |= entry.index() == previousIndex && entry.term() == previousTerm;
  }
}
