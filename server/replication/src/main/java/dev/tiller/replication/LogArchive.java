package dev.tiller.replication;

import dev.tiller.raft.RaftNode;
import dev.tiller.raft.RaftStatus.FollowerStatus;
import dev.tiller.raft.Role;
import dev.tiller.replication.log.EntryPositions;
import dev.tiller.storage.wal.WriteAheadLog;

/**
 * Compacts a replica's log. It keeps released entries for an absent follower while they are smaller
 * than the snapshot that would replace them. See {@code journal/log-archive.md}. Owned by the
 * shard's loop.
 */
final class LogArchive {
  private final RaftNode node;
  private final EntryPositions positions;
  private final WriteAheadLog wal;
  private long observedTerm;

  /** The log's base at the start of {@link #observedTerm}. */
  private long termBaseIndex;

  LogArchive(RaftNode node, EntryPositions positions, WriteAheadLog wal) {
    this.node = node;
    this.positions = positions;
    this.wal = wal;
  }

  /** Forgets the unreadable entries, and all released ones if they exceed either limit. */
  void compactLog(long maxBytes, long maxEntryCount) {
    long releasedPosition = wal.getReleasedPosition();
    int releasedCount = positions.countBefore(releasedPosition);
    boolean isWorthKeeping =
        releasedCount <= maxEntryCount && positions.getBytesOfFirst(releasedCount) <= maxBytes;
    long lastIndex =
        positions.removeBefore(isWorthKeeping ? wal.getReadablePosition() : releasedPosition);
    if (lastIndex > 0) {
      node.compactLog(lastIndex);
    }
  }

  /** Returns the lowest WAL position from which a follower can still catch up. */
  long findNeededPosition() {
    long position = EntryPositions.NO_POSITION;
    if (node.getRole() != Role.LEADER) {
      return position;
    }
    if (observedTerm != node.getTerm()) {
      observedTerm = node.getTerm();
      termBaseIndex = node.getBaseIndex();
    }
    for (FollowerStatus follower : node.getStatus().followers()) {
      // A follower that has not answered in this term, such as the last leader, may need any entry.
      long lastIndex = follower.matchIndex() == 0 ? termBaseIndex : follower.matchIndex();
      if (lastIndex >= node.getBaseIndex()) {
        position = Math.min(position, positions.getPositionAfter(lastIndex));
      }
    }
    return position;
  }
}
