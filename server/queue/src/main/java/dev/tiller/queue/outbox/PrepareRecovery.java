package dev.tiller.queue.outbox;

import static java.util.Objects.requireNonNull;

import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.routing.ShardLocation;
import dev.tiller.protocol.wire.QueryWatermark;
import dev.tiller.protocol.wire.TransferRequest;
import dev.tiller.protocol.wire.TransferResponse;
import dev.tiller.queue.runtime.DependentTask;
import dev.tiller.queue.runtime.ShardRuntime;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Decides the commits that earlier leaders prepared, by asking each destination for its watermark.
 * A commit at or below it has happened. One above it never will, because the query fences those
 * leaders, so it is dropped.
 *
 * <p>Each blocks its stream until its decision has committed. Otherwise: (1) position 5 is not
 * stored; (2) position 6 raises the watermark; (3) this leader or the next finds 5 below the
 * watermark, and its outputs are lost.
 */
final class PrepareRecovery {
  private final ShardRuntime runtime;
  private final Outbox outbox;
  private final TransferSender sender;

  PrepareRecovery(ShardRuntime runtime, Outbox outbox, TransferSender sender) {
    this.runtime = runtime;
    this.outbox = outbox;
    this.sender = sender;
  }

  void startQueries(List<PreparedGroup> groups) {
    if (!groups.isEmpty()) {
      // Until a batch has committed this leader's epoch, the next leader may get the same one.
      runtime.store.afterCommit(() -> queryDestinations(groups, 0));
    }
  }

  private void queryDestinations(List<PreparedGroup> groups, int failureCount) {
    groups.stream()
        .collect(Collectors.groupingBy(this::findDestinationId, TreeMap::new, Collectors.toList()))
        .values()
        .forEach(destinationGroups -> queryDestination(destinationGroups, failureCount));
  }

  private int findDestinationId(PreparedGroup group) {
    ShardLocation shard = runtime.router.getTable().findShard(group.commit.outputRouteKey());
    return shard == null ? 0 : shard.getShardId();
  }

  private void queryDestination(List<PreparedGroup> groups, int failureCount) {
    LongSummaryStatistics routeKeys =
        groups.stream().mapToLong(group -> group.commit.outputRouteKey()).summaryStatistics();
    QueryWatermark.Builder query =
        QueryWatermark.newBuilder()
            .setSourceStartKey(runtime.range.start())
            .setSourceEpoch(outbox.getEpoch())
            .setSourceLeaderId(outbox.getIssuers().findPositionIssuer(Long.MAX_VALUE).getId())
            .setMinRouteKey(routeKeys.getMin())
            .setMaxRouteKey(routeKeys.getMax());
    runtime.sendTransfer(
        routeKeys.getMin(),
        TransferRequest.newBuilder().setQueryWatermark(query),
        response -> {
          if (response.hasFailure()) {
            outbox.reportRollbackIfFenced(response.getFailure(), query.getSourceEpoch());
            long delayMs = runtime.router.getSettings().getRetryDelayMs(failureCount + 1);
            runtime.scheduleTask(delayMs, () -> queryDestinations(groups, failureCount + 1));
          } else if (hasUnknownWatermark(groups, response.getTransfer())) {
            outbox.reportUnknownWatermark(response.getTransfer());
          } else {
            for (PreparedGroup group : groups) {
              boolean stored = isStored(group, response.getTransfer());
              // Earlier versions did not limit the size of these decisions.
              new DependentTask(runtime.batchGate).start(() -> decideGroup(group, stored));
            }
          }
        });
  }

  /** A watermark below all prepares may have an issuer that is already forgotten. */
  private boolean hasUnknownWatermark(List<PreparedGroup> groups, TransferResponse response) {
    long watermark = response.getWatermark();
    return groups.stream().anyMatch(group -> group.position <= watermark)
        && outbox.getIssuers().isUnknownWatermark(watermark, response.getWatermarkIssuerId());
  }

  private static boolean isStored(PreparedGroup group, TransferResponse response) {
    int queueId = RouteKeys.getQueueId(group.commit.outputRouteKey());
    long lastPosition = group.position + group.atomicCount - 1;
    return lastPosition <= response.getWatermarksByQueueOrDefault(queueId, response.getWatermark());
  }

  private void decideGroup(PreparedGroup group, boolean committed) {
    (committed ? runtime.metrics.recoveredPrepares : runtime.metrics.droppedPrepares).increment();
    runtime.store.afterCommit(() -> sender.unblockGroup(group, OutputGroup.State.FINISHED));
    group.dropped = !committed;
    outbox.removeRecords(List.of(requireNonNull(group.lastRecord)));
  }
}
