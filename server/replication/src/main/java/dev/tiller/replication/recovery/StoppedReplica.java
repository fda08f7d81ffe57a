package dev.tiller.replication.recovery;

import dev.tiller.raft.SnapshotMetadata;
import dev.tiller.shard.KeyRange;

/**
 * Describes the log of a replica on a {@link StoppedBroker}.
 *
 * @param range that of its checkpoint; later entries may split or extend it
 * @param committed the state after the last entry that is known to be committed
 * @param last the state after the last entry
 * @param mayLackAcknowledgedEntries its WAL was damaged, or it was being rebuilt on an empty disk
 */
public record StoppedReplica(
    int shardId,
    KeyRange range,
    long rangeVersion,
    SnapshotMetadata committed,
    SnapshotMetadata last,
    boolean mayLackAcknowledgedEntries,
    Omissions omissions) {

  /** The writes that a deferred voter was not sent, and whose replacements it lacks. */
  public enum Omissions {
    NONE,
    /** Rows that were deleted soon after their insertion. All other rows are current. */
    INSERTS,
    /** Any replaced write, as up to release 0.3. A row can be as old as the shard's load. */
    ANY_WRITES,
    /** One of the previous two. The WAL no longer has an entry that shows which. */
    UNKNOWN
  }
}
