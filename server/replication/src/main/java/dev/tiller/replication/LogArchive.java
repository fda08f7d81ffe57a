package dev.tiller.replication;

import dev.tiller.raft.RaftNode;
import dev.tiller.raft.RaftStatus.FollowerStatus;
import dev.tiller.raft.Role;
import dev.tiller.replication.log.EntryPositions;
import dev.tiller.storage.wal.WriteAheadLog;
import it.unimi.dsi.fastutil.ints.Int2LongArrayMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;

/**
 * Compacts a replica's log. It keeps released entries for an absent follower while they are smaller
 * than the snapshot that would replace them. See {@code journal/log-archive.md}. Owned by the
 * shard's loop.
 */
final class LogArchive {
  /** A leader whose disk stalls for this long has stepped down. */
  private static final int SAMPLE_INTERVAL_TICKS = 30;

  private final RaftNode node;
  private final EntryPositions positions;
  private final WriteAheadLog wal;
  private final int electionTicks;

  /** The commit index at the last {@link #electionTicks} ticks with a leader, oldest first. */
  private final LongArrayFIFOQueue recentCommitIndexes = new LongArrayFIFOQueue();

  private long observedTerm;

  /** The log's base at the start of {@link #observedTerm}. */
  private long termBaseIndex;

  /** The last known match indexes in that term. A follower's restart resets the node's own. */
  private final Int2LongMap matchIndexesById = new Int2LongArrayMap();

  private int lastLeaderId = RaftNode.NO_REPLICA;
  private long followingTickCount;
  private long sampledCommitIndex;

  /** An index that was committed so long ago that {@link #lastLeaderId} has flushed it. */
  private long lastLeaderIndex;

  LogArchive(RaftNode node, EntryPositions positions, WriteAheadLog wal, int electionTicks) {
    this.electionTicks = electionTicks;
    this.node = node;
    this.positions = positions;
    this.wal = wal;
  }

  /**
   * Forgets the unreadable entries, the released ones that no follower of this leader needs, and
   * all released ones if they exceed either limit. Call it at each tick.
   */
  void compactLog(long maxBytes, long maxEntryCount) {
    sampleLeader();
    sampleCommitIndex();
    long releasedPosition = wal.getReleasedPosition();
    long keptPosition = wal.getReadablePosition();
    if (node.getRole() == Role.LEADER && keptPosition < releasedPosition) {
      keptPosition = Math.max(keptPosition, Math.min(releasedPosition, findNeededPosition()));
    }
    removeEntriesBefore(keptPosition);
    int releasedCount = positions.countBefore(releasedPosition);
    if (releasedCount > maxEntryCount || positions.getBytesOfFirst(releasedCount) > maxBytes) {
      removeEntriesBefore(releasedPosition);
    }
  }

  private void removeEntriesBefore(long position) {
    long lastIndex = positions.removeBefore(position);
    if (lastIndex > 0) {
      node.compactLog(lastIndex);
    }
  }

  private void sampleCommitIndex() {
    if (node.getLeaderSilenceTicks() == 0) {
      recentCommitIndexes.enqueue(node.getCommitIndex());
      if (recentCommitIndexes.size() - 1 > electionTicks) {
        recentCommitIndexes.dequeueLong();
      }
    }
  }

  private void sampleLeader() {
    if (node.getRole() == Role.LEADER || node.getLeaderId() == RaftNode.NO_REPLICA) {
      return;
    }
    lastLeaderId = node.getLeaderId();
    if (++followingTickCount % SAMPLE_INTERVAL_TICKS == 0) {
      lastLeaderIndex = sampledCommitIndex;
      sampledCommitIndex = node.getCommitIndex();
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
      matchIndexesById.clear();
    }
    for (FollowerStatus follower : node.getStatus().followers()) {
      long lastIndex = estimateLastIndex(follower);
      if (lastIndex >= node.getBaseIndex()) {
        position = Math.min(position, positions.getPositionAfter(lastIndex));
      }
    }
    return position;
  }

  /** A follower that has not answered in this term may need any entry, unless it was the leader. */
  private long estimateLastIndex(FollowerStatus follower) {
    if (follower.matchIndex() > 0) {
      matchIndexesById.put(follower.replicaId(), follower.matchIndex());
    }
    return matchIndexesById.getOrDefault(
        follower.replicaId(),
        follower.replicaId() == lastLeaderId
            ? Math.max(termBaseIndex, lastLeaderIndex)
            : termBaseIndex);
  }

  /**
   * Returns the lowest WAL position that a peer may need. An unavailable shard retains its whole
   * log: it waits for an absent peer, and would otherwise also wait for that peer's snapshot. A
   * follower retains what was committed in the election timeout before its last leader contact,
   * because it may have to send that to another follower once it detects the leader's failure.
   */
  long getUnreplicatedPosition() {
    if (!node.isGroupAvailable() || recentCommitIndexes.isEmpty()) {
      return positions.getPositionAfter(node.getBaseIndex());
    }
    return positions.getPositionAfter(
        node.getRole() == Role.LEADER
            ? node.getReplicatedIndex()
            : recentCommitIndexes.firstLong());
  }
}
