package dev.tiller.replication.store;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import dev.tiller.raft.Membership;
import dev.tiller.raft.SnapshotMetadata;
import dev.tiller.replication.format.CommittedEntry;
import dev.tiller.replication.format.RouteRange;
import dev.tiller.replication.format.ShardCheckpoint;
import dev.tiller.shard.KeyRange;
import dev.tiller.storage.CorruptionException;
import dev.tiller.transport.buffer.Frames;

/** Creates, parses and converts the stored protobuf records. */
public final class Records {
  private Records() {}

  /**
   * Parses a record whose {@code bytes} fields are slices of {@code encoded}.
   *
   * @throws CorruptionException if it is malformed
   */
  public static <T> T parseRecord(Parser<T> parser, ByteString encoded) {
    try {
      return Frames.parseAliased(parser, encoded);
    } catch (InvalidProtocolBufferException e) {
      throw new CorruptionException("malformed record of " + encoded.size() + " bytes", e);
    }
  }

  /** Returns the checkpoint from which every replica of a new shard starts. */
  public static ShardCheckpoint createFirstCheckpoint(
      KeyRange range, Membership membership, int leaderId) {
    return ShardCheckpoint.newBuilder()
        .setRange(toRouteRange(range))
        .setApplied(
            SnapshotMetadata.newBuilder()
                .setIndex(1)
                .setTerm(1)
                .setMembership(membership.toBuilder().clearIndex()))
        .setLeaderId(leaderId)
        .build();
  }

  public static CommittedEntry toCommittedEntry(SnapshotMetadata applied) {
    return CommittedEntry.newBuilder()
        .setIndex(applied.getIndex())
        .setTerm(applied.getTerm())
        .build();
  }

  /** Returns whether a replica can start from {@code checkpoint}. */
  public static boolean isWellFormed(ShardCheckpoint checkpoint) {
    SnapshotMetadata applied = checkpoint.getApplied();
    return checkpoint.getRange().getStartKey() < checkpoint.getRange().getEndKey()
        && applied.getIndex() >= Math.max(1, applied.getMembership().getIndex())
        && applied.getTerm() >= 1
        && applied.getMembership().getVotersCount() >= 1;
  }

  public static RouteRange toRouteRange(KeyRange range) {
    return RouteRange.newBuilder().setStartKey(range.start()).setEndKey(range.end()).build();
  }

  public static KeyRange toKeyRange(RouteRange range) {
    return new KeyRange(range.getStartKey(), range.getEndKey());
  }
}
