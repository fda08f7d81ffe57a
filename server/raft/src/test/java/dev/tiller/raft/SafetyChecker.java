package dev.tiller.raft;

import dev.tiller.raft.RaftMessage.AppendRequest;
import dev.tiller.raft.RaftMessage.AppendResponse;
import dev.tiller.raft.RaftMessage.HistoryConflict;
import dev.tiller.raft.RaftMessage.VoteResponse;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** Checks the safety properties of one group from its messages, writes and applied entries. */
final class SafetyChecker {
  private final TreeMap<Long, Entry> committedEntries = new TreeMap<>();
  private final Map<Long, Long> leaderIncarnationByTerm = new HashMap<>();
  private final Map<LogPosition, Integer> flushedReplicaBits = new HashMap<>();
  private Membership committedMembership;

  SafetyChecker(Membership firstMembership) {
    committedMembership = firstMembership;
  }

  Membership getCommittedMembership() {
    return committedMembership;
  }

  Map<Long, Entry> getEntriesUpTo(long index) {
    return committedEntries.headMap(index, true);
  }

  void onEntryFlushed(int replicaId, Entry entry) {
    flushedReplicaBits.merge(getPosition(entry), 1 << replicaId, (left, right) -> left | right);
  }

  void onEntryApplied(RaftNode node, Entry entry) {
    Entry earlierEntry = committedEntries.putIfAbsent(entry.index(), entry);
    if (earlierEntry != null) {
      checkProperty(earlierEntry.equals(entry), "one entry is committed per index", entry);
    } else if (entry.hasMembership()) {
      committedMembership = entry.membership();
    } else if (node.getRole() == Role.LEADER
        && entry.term() == node.getTerm()
        && node.getMembership().equals(committedMembership)) {
      // Only the leader that committed the entry knows which membership it counted.
      VoterReplacement replacement = committedMembership.getReplacement();
      checkProperty(
          isFlushedByMajority(entry, replacement.getPromotedId())
              && isFlushedByMajority(entry, replacement.getAbsentId()),
          "a majority flushes an entry before it commits",
          entry);
    }
  }

  /** Counts the committed voters other than {@code excludedId}, which may be no replica's ID. */
  private boolean isFlushedByMajority(Entry entry, int excludedId) {
    int voterBits =
        committedMembership.getVotersList().stream().mapToInt(id -> 1 << id).sum()
            & ~(1 << excludedId);
    int flushedBits = flushedReplicaBits.getOrDefault(getPosition(entry), 0);
    return Integer.bitCount(flushedBits & voterBits) > Integer.bitCount(voterBits) / 2;
  }

  void onMessageSent(TestDisk disk, RaftMessage message) {
    long durableTerm = Math.max(disk.term, disk.checkpoint.getTerm());
    checkProperty(
        !(message.body() instanceof HistoryConflict), "the committed histories agree", message);
    if (message.body() instanceof AppendRequest) {
      long incarnation =
          leaderIncarnationByTerm.computeIfAbsent(message.term(), term -> message.incarnation());
      checkProperty(incarnation == message.incarnation(), "a term has one leader", message);
      checkProperty(durableTerm >= message.term(), "a leader's term is durable", message);
    }
    if (message.body() instanceof VoteResponse vote && vote.granted() && !vote.preVote()) {
      checkProperty(durableTerm >= vote.candidateTerm(), "a vote is durable", message);
    }
    long acknowledgedIndex =
        message.body() instanceof AppendResponse response ? response.durableIndex() : 0;
    checkProperty(
        acknowledgedIndex <= disk.checkpoint.getIndex()
            || disk.findEntry(acknowledgedIndex) != null,
        "an acknowledged entry is durable",
        message);
  }

  /** Checks that a replica has regained each committed entry that it flushed before its restart. */
  void onReplicaStarted(int replicaId, TestDisk disk) {
    for (Entry entry : committedEntries.tailMap(disk.checkpoint.getIndex(), false).values()) {
      if ((flushedReplicaBits.getOrDefault(getPosition(entry), 0) & 1 << replicaId) != 0) {
        checkProperty(
            entry.equals(disk.findEntry(entry.index())),
            "a verified replica has lost no committed entry",
            entry);
      }
    }
  }

  private static LogPosition getPosition(Entry entry) {
    return new LogPosition(entry.term(), entry.index());
  }

  private static void checkProperty(boolean holds, String property, Object evidence) {
    if (!holds) {
      throw new AssertionError("violated property \"" + property + "\":\n" + evidence);
    }
  }
}
