package dev.tiller.replication;

import dev.tiller.protocol.wire.Incident;
import dev.tiller.replication.format.CheckpointRequest;
import dev.tiller.replication.format.PeerMessage;
import dev.tiller.replication.rows.Split;
import dev.tiller.replication.store.StoredRanges;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.ShardService;
import dev.tiller.shard.replica.SplitPoint;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Takes one split command as far as the service: it chooses the key and has the replicas checkpoint
 * the shard. The child is unavailable during the checkpoint that the split itself needs, so little
 * should be left for that one. Owned by the shard's loop.
 */
final class SplitAttempt {
  /** The second checkpoint covers what was written during the first. */
  private static final int CHECKPOINT_COUNT = 2;

  private final Replica replica;
  private final ReplicaLoop loop;
  private final long expectedEndKey;
  private final int childShardId;
  private final CompletableFuture<Boolean> result;

  SplitAttempt(
      Replica replica, long expectedEndKey, int childShardId, CompletableFuture<Boolean> result) {
    this.replica = replica;
    this.loop = replica.shard.loop;
    this.expectedEndKey = expectedEndKey;
    this.childShardId = childShardId;
    this.result = result;
  }

  void start(SplitPoint point) {
    LeaderSession session = replica.getSession();
    ShardService service = session == null ? null : session.acquireService();
    if (service == null) {
      result.complete(false);
    } else if (point instanceof SplitPoint.AtKey atKey) {
      continueSplit(OptionalLong.of(atKey.routeKey()), CHECKPOINT_COUNT);
    } else if (point instanceof SplitPoint.ByLoad) {
      continueSplit(service.chooseSplitKey(), CHECKPOINT_COUNT);
    } else {
      KeyRange range = replica.rows.getRange();
      loop.host.storage.submitRead(
          () -> StoredRanges.findMedianKey(loop.host.storage.getStore(), range),
          loop.eventLoop,
          splitKey -> continueSplit(splitKey, CHECKPOINT_COUNT));
    }
  }

  private void continueSplit(OptionalLong splitKey, int remainingCheckpointCount) {
    LeaderSession session = replica.getSession();
    if (session == null
        || session.isSplitting()
        || replica.rows.getRange().end() != expectedEndKey) {
      // The command is repeated or out of date.
      result.complete(false);
      return;
    }
    String refusalReason = findRefusalReason(splitKey);
    if (refusalReason != null) {
      refuseSplit(refusalReason);
    } else if (remainingCheckpointCount > 0) {
      requestFollowerCheckpoints();
      replica.rows.flushCheckpoint(() -> continueSplit(splitKey, remainingCheckpointCount - 1));
    } else {
      session.startSplit(new Split(childShardId, splitKey.getAsLong()), result);
    }
  }

  private void requestFollowerCheckpoints() {
    PeerMessage.Builder request =
        PeerMessage.newBuilder().setCheckpointRequest(CheckpointRequest.getDefaultInstance());
    for (int voterId : replica.node.getMembership().getVotersList()) {
      if (voterId != loop.getBrokerId()) {
        replica.shard.sendMessage(voterId, request);
      }
    }
  }

  private void refuseSplit(String reason) {
    loop.waits.recordIncident(Incident.Kind.REFUSED_SPLIT, replica.shard.shardId, reason);
    result.complete(false);
  }

  private @Nullable String findRefusalReason(OptionalLong splitKey) {
    KeyRange range = replica.rows.getRange();
    if (splitKey.isEmpty()
        || splitKey.getAsLong() <= range.start()
        || splitKey.getAsLong() >= range.end()) {
      return "no key divides the shard";
    }
    if (!replica.membershipDriver.isStable()) {
      return "the membership is changing";
    }
    if (replica.snapshotSenders.isStreaming()) {
      return "a snapshot is being sent";
    }
    return replica.node.isTransferringLeadership() ? "the leadership is being transferred" : null;
  }
}
