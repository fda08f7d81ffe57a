package dev.tiller.replication;

import dev.tiller.protocol.wire.Incident;
import dev.tiller.raft.RaftNode;
import dev.tiller.replication.format.CheckpointRequest;
import dev.tiller.replication.format.PeerMessage;
import dev.tiller.replication.store.StoredRanges;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.ShardService;
import dev.tiller.shard.mutation.Split;
import dev.tiller.shard.replica.SplitPoint;
import dev.tiller.shard.replica.SplitResult;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes one split command at a time as far as the service: it chooses the keys and has the replicas
 * checkpoint the shard. The children are unavailable during the checkpoint that the split itself
 * needs, so little should be left for that one. Owned by the shard's loop.
 */
final class SplitDriver {
  /** Holds the parameters of {@link dev.tiller.shard.replica.ReplicaManager#splitShard}. */
  record Attempt(
      long expectedEndKey, int firstChildShardId, CompletableFuture<SplitResult> result) {}

  private final ShardIo shard;
  private final RaftNode node;
  private final ReplicaRows rows;
  private final MembershipDriver membershipDriver;
  private final SnapshotSenders snapshotSenders;
  private final Supplier<@Nullable LeaderRowStore> sessionSupplier;
  private final ShardLoop loop;
  private @Nullable Attempt lastAttempt;

  SplitDriver(
      ShardIo shard,
      RaftNode node,
      ReplicaRows rows,
      MembershipDriver membershipDriver,
      SnapshotSenders snapshotSenders,
      Supplier<@Nullable LeaderRowStore> sessionSupplier) {
    this.shard = shard;
    this.node = node;
    this.rows = rows;
    this.membershipDriver = membershipDriver;
    this.snapshotSenders = snapshotSenders;
    this.sessionSupplier = sessionSupplier;
    this.loop = shard.loop;
  }

  void startSplit(Attempt attempt, SplitPoint point) {
    LeaderRowStore session = sessionSupplier.get();
    ShardService service = session == null ? null : session.acquireService();
    KeyRange range = rows.getRange();
    boolean isBusy = lastAttempt != null && !lastAttempt.result().isDone();
    // After a merge, a late command can name the right end key again.
    boolean isRepeated = rows.hasSplitInto(attempt.firstChildShardId());
    if (service == null || isBusy || isRepeated || range.end() != attempt.expectedEndKey()) {
      attempt.result().complete(SplitResult.NOT_READY);
      return;
    }
    lastAttempt = attempt;
    if (point instanceof SplitPoint.AtKeys atKeys) {
      onKeysChosen(attempt, atKeys.routeKeys());
    } else if (point instanceof SplitPoint.ByLoad) {
      alignKeys(attempt, service.chooseSplitKeys(point.partCount()));
    } else {
      loop.host.storage.submitRead(
          () -> StoredRanges.findMedian(loop.host.storage.getStore(), range),
          loop.eventLoop,
          median -> onMedianFound(attempt, median));
    }
  }

  private void onMedianFound(Attempt attempt, StoredRanges.Median median) {
    if (median.isDivider()) {
      alignKeys(attempt, List.of(median.routeKey()));
      return;
    }
    LeaderRowStore session = sessionSupplier.get();
    ShardService service = session == null ? null : session.acquireService();
    onKeysChosen(attempt, service == null ? List.of() : service.divideRowsOf(median.routeKey()));
  }

  private void alignKeys(Attempt attempt, List<Long> splitKeys) {
    LeaderRowStore session = sessionSupplier.get();
    ShardService service = session == null ? null : session.acquireService();
    boolean isValid =
        new Split(attempt.firstChildShardId(), splitKeys).dividesRange(rows.getRange());
    onKeysChosen(
        attempt, service != null && isValid ? service.alignSplitKeys(splitKeys) : splitKeys);
  }

  private void onKeysChosen(Attempt attempt, List<Long> splitKeys) {
    Split split = new Split(attempt.firstChildShardId(), splitKeys);
    if (!split.dividesRange(rows.getRange())) {
      refuseSplit(attempt, SplitResult.INDIVISIBLE, "no key divides the shard");
      return;
    }
    Runnable proposeSplit =
        () -> runIfReady(attempt, session -> session.startSplit(split, attempt.result()));
    long startMs = loop.eventLoop.getMonotonicMs();
    checkpointReplicas(
        attempt,
        () -> {
          if (loop.eventLoop.getMonotonicMs() - startMs < loop.host.settings.tickMs()) {
            proposeSplit.run();
          } else {
            // The second checkpoint covers what was written during the first.
            checkpointReplicas(attempt, proposeSplit);
          }
        });
  }

  private void checkpointReplicas(Attempt attempt, Runnable onDurable) {
    runIfReady(
        attempt,
        session -> {
          requestFollowerCheckpoints();
          rows.flushCheckpoint(onDurable);
        });
  }

  private void requestFollowerCheckpoints() {
    PeerMessage.Builder request =
        PeerMessage.newBuilder().setCheckpointRequest(CheckpointRequest.getDefaultInstance());
    for (int voterId : node.getMembership().getVotersList()) {
      if (voterId != loop.getBrokerId()) {
        shard.sendMessage(voterId, request);
      }
    }
  }

  /** Runs the next {@code step} of an attempt, or ends the attempt if the shard cannot split. */
  private void runIfReady(Attempt attempt, Consumer<LeaderRowStore> step) {
    LeaderRowStore session = sessionSupplier.get();
    if (session == null || rows.getRange().end() != attempt.expectedEndKey()) {
      refuseSplit(attempt, SplitResult.NOT_READY, "the leadership ended");
    } else if (!membershipDriver.isStable()) {
      refuseSplit(attempt, SplitResult.NOT_READY, "the membership is changing");
    } else if (snapshotSenders.isStreaming()) {
      refuseSplit(attempt, SplitResult.NOT_READY, "a snapshot is being sent");
    } else if (node.isTransferringLeadership()) {
      refuseSplit(attempt, SplitResult.NOT_READY, "the leadership is being transferred");
    } else {
      step.accept(session);
    }
  }

  private void refuseSplit(Attempt attempt, SplitResult result, String reason) {
    loop.getOwner().waits.recordIncident(Incident.Kind.REFUSED_SPLIT, shard.shardId, reason);
    attempt.result().complete(result);
  }
}
