package dev.tiller.replication;

import dev.tiller.raft.RaftNode;
import dev.tiller.replication.format.CommittedEntry;
import dev.tiller.replication.format.PeerMessage;
import dev.tiller.replication.store.Records;

/**
 * Tells a leader of a commit that it does not know, which prevents this deadlock:
 *
 * <ol>
 *   <li>A new leader needs the enlarged quorum to commit, and so to apply, anything.
 *   <li>One of the voters can acknowledge only after a snapshot.
 *   <li>It refuses the leader's applied state, which is older than a split or an offer it knows.
 * </ol>
 */
record CommitReporter(ShardIo shard, RaftNode node, ReplicaRows rows) {
  void reportNewerCommit(int leaderId, long leaderCommitIndex) {
    CommittedEntry known =
        rows.isPresent()
            ? Records.toCommittedEntry(node.getAppliedMetadata())
            : shard.log.getHardState().getMinSnapshot();
    if (known.getIndex() > leaderCommitIndex) {
      shard.sendMessage(leaderId, PeerMessage.newBuilder().setCommittedEntry(known));
    }
  }
}
