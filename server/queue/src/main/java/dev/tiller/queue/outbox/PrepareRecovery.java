package dev.tiller.queue.outbox;

import static java.util.Objects.requireNonNull;

import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.routing.ShardLocation;
import dev.tiller.protocol.wire.PositionRange;
import dev.tiller.protocol.wire.QueryWatermark;
import dev.tiller.protocol.wire.TransferRequest;
import dev.tiller.protocol.wire.TransferResponse;
import dev.tiller.queue.rows.Issuer;
import dev.tiller.queue.runtime.DependentTask;
import dev.tiller.queue.runtime.IssuerHistory;
import dev.tiller.queue.runtime.ShardRuntime;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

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
            .setMinRouteKey(routeKeys.getMin())
            .setMaxRouteKey(routeKeys.getMax());
    groups.stream()
        .collect(Collectors.groupingBy(this::findIssuerId, TreeMap::new, Collectors.toList()))
        .values()
        .forEach(issuerGroups -> query.addPrepares(computePositionRange(issuerGroups)));
    runtime.sendTransfer(
        routeKeys.getMin(),
        TransferRequest.newBuilder().setQueryWatermark(query),
        response -> {
          if (response.hasFailure()) {
            outbox.raiseEpochIfFenced(response.getFailure(), query.getSourceEpoch());
            long delayMs = runtime.router.getSettings().getRetryDelayMs(failureCount + 1);
            runtime.scheduleTask(delayMs, () -> queryDestinations(groups, failureCount + 1));
          } else {
            for (PreparedGroup group : groups) {
              boolean stored = isStored(group, response.getTransfer());
              // Earlier versions did not limit the size of these decisions.
              new DependentTask(runtime.batchGate).start(() -> decideGroup(group, stored));
            }
          }
        });
  }

  private long findIssuerId(PreparedGroup group) {
    return outbox.getIssuers().findPositionIssuer(group.position).getId();
  }

  /** Returns the span of the outputs of {@code groups}, which have one issuer. */
  private PositionRange computePositionRange(List<PreparedGroup> groups) {
    LongSummaryStatistics positions =
        groups.stream()
            .flatMapToLong(group -> LongStream.of(group.position, getLastPosition(group)))
            .summaryStatistics();
    return PositionRange.newBuilder()
        .setIssuerId(findIssuerId(groups.get(0)))
        .setFirstPosition(positions.getMin())
        .setLastPosition(positions.getMax())
        .build();
  }

  private static long getLastPosition(PreparedGroup group) {
    return group.position + group.atomicCount - 1;
  }

  /**
   * A watermark from before a restore covers only the positions of its own issuer. It may have
   * passed a prepare that a lost leader dropped, or skipped or divided after a fallback.
   */
  private boolean isStored(PreparedGroup group, TransferResponse response) {
    // A transfer after a restore can lower the watermark, so a stored prepare can be denied.
    if (wasStoredByIssuer(group, response)) {
      return true;
    }
    IssuerHistory issuers = outbox.getIssuers();
    long issuerId = response.getWatermarkIssuerId();
    if (DeniedPrepares.overlapsRange(
        response.getDeniedPreparesList(), computePositionRange(List.of(group)))) {
      return false;
    }
    if (issuers.findPositionIssuer(response.getWatermark()).getId() != issuerId
        && findIssuerId(group) != issuerId) {
      return false;
    }
    int queueId = RouteKeys.getQueueId(group.commit.outputRouteKey());
    return getLastPosition(group)
        <= response.getWatermarksByQueueOrDefault(queueId, response.getWatermark());
  }

  /**
   * Needs no denials, which may be missing: only a leader with a later epoch drops a prepare, and
   * no transfer ends at a dropped position.
   */
  private boolean wasStoredByIssuer(PreparedGroup group, TransferResponse response) {
    Issuer issuer = outbox.getIssuers().findPositionIssuer(group.position);
    long lastPosition = getLastPosition(group);
    return response.getEarlierWatermarksList().stream()
        // All leaders of earlier data formats share the ID 0.
        .filter(earlier -> earlier.getIssuerId() == issuer.getId() && issuer.getId() != 0)
        .anyMatch(
            earlier ->
                earlier.getLastPosition() == lastPosition
                    || (earlier.getEpoch() == issuer.getEpoch()
                        && earlier.getPosition() >= lastPosition));
  }

  private void decideGroup(PreparedGroup group, boolean committed) {
    (committed ? runtime.metrics.recoveredPrepares : runtime.metrics.droppedPrepares).increment();
    runtime.store.afterCommit(() -> sender.unblockGroup(group, OutputGroup.State.FINISHED));
    group.dropped = !committed;
    outbox.removeRecords(List.of(requireNonNull(group.lastRecord)));
  }
}
