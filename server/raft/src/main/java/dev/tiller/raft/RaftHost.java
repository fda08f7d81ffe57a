package dev.tiller.raft;

import java.util.List;
import java.util.function.Consumer;

/**
 * The network and disk of one {@link RaftNode}.
 *
 * <p>The node calls these methods from inside its own, so they must neither block nor call the
 * node. Writes must become durable in the order of the calls. Each has a {@code writeSequence},
 * counted from 1 per node, which the host passes to {@link RaftNode#onFlushed} after the flush. The
 * payloads of entries are borrowed.
 */
public interface RaftHost {
  /** Sends {@code message} to the replica on broker {@code receiverId}, or drops it. */
  void sendMessage(int receiverId, RaftMessage message);

  /**
   * Returns whether the link to {@code receiverId} takes another request with entries. After a
   * refusal, the host calls {@link RaftNode#onLinkAvailable}; the node also retries at each tick.
   *
   * @param isRenewal the node got a permit, and has since read the request's entries from the WAL
   */
  default boolean requestSendPermit(int receiverId, boolean isRenewal) {
    return true;
  }

  /**
   * Writes the current term, which must outlive log compaction. Votes are not written: a restarted
   * replica never votes in its recovered term.
   */
  void persistTerm(long term, long writeSequence);

  /** Writes all fields of {@code entry}. It supersedes any entries at and after its index. */
  void persistEntry(Entry entry, long writeSequence);

  /**
   * Reads flushed entries from {@code firstIndex} up to at most {@code lastIndex}: at least one,
   * and no more once they total {@code maxBytes}. Their payloads need no release. The host calls
   * {@code callback} exactly once, later, on the node's thread, and treats that call as an input to
   * the node. An empty list means that the entries were unavailable; the node repeats the read
   * after a tick if it still needs them.
   */
  void readEntries(long firstIndex, long lastIndex, int maxBytes, Consumer<List<Entry>> callback);

  /**
   * Starts to stream a snapshot, not older than the last {@link RaftNode#compactLog} index, to
   * {@code receiverId}. The host calls {@link RaftNode#onSnapshotTransferEnded} when the transfer
   * has succeeded or failed.
   */
  void sendSnapshot(int receiverId);

  /**
   * Reports that {@code followerId} has acknowledged a request after more than half an election
   * timeout. Its link works in both directions, but other groups' heartbeats may be waiting in it.
   */
  default void reportLateAcknowledgement(int followerId) {}
}
