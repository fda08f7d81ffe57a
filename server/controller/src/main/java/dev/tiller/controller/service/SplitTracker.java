package dev.tiller.controller.service;

import dev.tiller.controller.PlannerSettings;
import dev.tiller.controller.metadata.ClusterMetadata;
import dev.tiller.controller.wire.ReplicaCommand;
import dev.tiller.controller.wire.ReplicaReport;
import dev.tiller.controller.wire.ShardRecord;
import dev.tiller.controller.wire.SplitFailure;
import dev.tiller.shard.replica.SplitPoint;
import dev.tiller.transport.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows each split until its children are reported or its leader reports a failure, and remembers
 * the outcome for the planner. Owned by the shard's loop.
 */
final class SplitTracker {
  private static final Logger LOGGER = LoggerFactory.getLogger(SplitTracker.class);

  /** After this many load windows without a result, the planner may decide anew at once. */
  private static final int RESULT_TIMEOUT_WINDOWS = 10;

  /** The backoff doubles with each failure up to this. An indivisible shard starts there. */
  private static final int MAX_BACKOFF_WINDOWS = 15;

  /** How long the parts of a split by load may be placed without a measurement. */
  private static final int NEW_PART_WINDOWS = 5;

  /** Sends already wait for a second or more if this multiple of the completed load is offered. */
  private static final double URGENT_LOAD_FACTOR = 1.5;

  private record PendingSplit(
      ReplicaCommand command,
      int maxChildCount,
      double operationsPerS,
      boolean hadBacklog,
      long storedBytes,
      long deadlineMs) {}

  private record Backoff(int windowCount, long endMs) {}

  private final MetadataStore store;
  private final ClusterMetadata metadata;
  private final ClusterObserver observer;
  private final EventLoop loop;
  private final PlannerSettings settings;
  private final Map<Integer, PendingSplit> pendingSplits = new HashMap<>();
  private final Map<Integer, Backoff> backoffs = new HashMap<>();
  private final Map<Integer, Long> newPartEndsMs = new HashMap<>();
  private final Map<Integer, Long> urgencyEndsMs = new HashMap<>();

  SplitTracker(
      MetadataStore store, ClusterObserver observer, EventLoop loop, PlannerSettings settings) {
    this.store = store;
    this.metadata = store.getMetadata();
    this.observer = observer;
    this.loop = loop;
    this.settings = settings;
  }

  /** Takes new child IDs each time. No command leaves before the counter is durable. */
  void startSplit(ShardRecord shard, SplitPoint point) {
    int shardId = shard.getRoute().getShardId();
    int lastShardId = metadata.getCluster().getLastShardId();
    int maxChildCount = point.partCount() - 1;
    store.putCluster(metadata.getCluster().toBuilder().setLastShardId(lastShardId + maxChildCount));
    ReplicaCommand.Split.Builder split =
        ReplicaCommand.Split.newBuilder()
            .setExpectedEndKey(shard.getRoute().getEndKey())
            .setFirstChildShardId(lastShardId + 1);
    if (point instanceof SplitPoint.AtKeys atKeys) {
      split.getAtKeysBuilder().addAllRouteKeys(atKeys.routeKeys());
    } else if (point instanceof SplitPoint.BySize) {
      split.setBySize(true);
    } else {
      split.setByLoadPartCount(point.partCount());
    }
    ReplicaReport report = observer.findLeaderReport(shard);
    pendingSplits.put(
        shardId,
        new PendingSplit(
            ReplicaCommand.newBuilder().setShardId(shardId).setSplit(split).build(),
            maxChildCount,
            Math.max(observer.getOfferedOperationsPerS(shard), observer.getSustainedLoad(shardId)),
            observer.getOfferedOperationsPerS(shard)
                > URGENT_LOAD_FACTOR * observer.getOperationsPerS(shardId),
            report == null ? 0 : report.getStoredBytes(),
            computeEndMs(RESULT_TIMEOUT_WINDOWS)));
  }

  @Nullable ReplicaCommand findCommand(int shardId) {
    PendingSplit pending = pendingSplits.get(shardId);
    return pending == null ? null : pending.command();
  }

  /** Ends the split that {@code failure} names, unless a later one has replaced it. */
  void recordFailure(SplitFailure failure) {
    int shardId = failure.getShardId();
    ReplicaCommand command = findCommand(shardId);
    if (command == null
        || command.getSplit().getFirstChildShardId() != failure.getFirstChildShardId()) {
      return;
    }
    pendingSplits.remove(shardId);
    Backoff previous = backoffs.get(shardId);
    int doubledCount = previous == null ? 1 : 2 * previous.windowCount();
    // A new leader has no samples of the load yet.
    boolean lasting =
        failure.getIndivisible() && observer.getUnchangedMs(shardId) >= settings.loadWindowMs();
    int windowCount = lasting ? MAX_BACKOFF_WINDOWS : Math.min(doubledCount, MAX_BACKOFF_WINDOWS);
    backoffs.put(shardId, new Backoff(windowCount, computeEndMs(windowCount)));
    LOGGER.info(
        "Shard {} did not split: {}",
        shardId,
        failure.getIndivisible()
            ? "no key divides it"
            : "its outbox did not drain or its leader changed");
  }

  /** Ends a shard's split if it has taken effect or has no result for too long. */
  void retireSplit(ShardRecord shard) {
    int shardId = shard.getRoute().getShardId();
    PendingSplit pending = pendingSplits.get(shardId);
    if (pending == null) {
      return;
    }
    if (shard.getRoute().getEndKey() != pending.command().getSplit().getExpectedEndKey()) {
      pendingSplits.remove(shardId);
      backoffs.remove(shardId);
      recordParts(pending);
    } else if (loop.getMonotonicMs() >= pending.deadlineMs()) {
      pendingSplits.remove(shardId);
    }
  }

  boolean isInBackoff(int shardId) {
    Backoff backoff = backoffs.get(shardId);
    return backoff != null && loop.getMonotonicMs() < backoff.endMs();
  }

  /** Returns whether a failed split will be repeated so soon that balancing should wait for it. */
  boolean isAwaitingRetry(int shardId) {
    Backoff backoff = backoffs.get(shardId);
    return backoff != null && backoff.windowCount() < MAX_BACKOFF_WINDOWS && isInBackoff(shardId);
  }

  /** Returns the value of {@link dev.tiller.controller.planner.ShardView#newPart}. */
  boolean isNewPart(int shardId) {
    return loop.getMonotonicMs() < newPartEndsMs.getOrDefault(shardId, Long.MIN_VALUE);
  }

  /** Returns the value of {@link dev.tiller.shard.replica.MoveTarget#urgent}. */
  boolean isMoveUrgent(int shardId) {
    return loop.getMonotonicMs() < urgencyEndsMs.getOrDefault(shardId, Long.MIN_VALUE);
  }

  void forgetShard(int shardId) {
    Stream.of(pendingSplits, backoffs, newPartEndsMs, urgencyEndsMs)
        .forEach(map -> map.remove(shardId));
  }

  void onActionStarted(int shardId) {
    newPartEndsMs.remove(shardId);
  }

  private void recordParts(PendingSplit applied) {
    ReplicaCommand.Split split = applied.command().getSplit();
    List<Integer> partIds = new ArrayList<>(List.of(applied.command().getShardId()));
    for (int offset = 0; offset < applied.maxChildCount(); offset++) {
      partIds.add(split.getFirstChildShardId() + offset);
    }
    partIds.removeIf(partId -> metadata.findShard(partId) == null);
    observer.divideLoad(partIds, applied.operationsPerS());
    if (split.hasByLoadPartCount()
        && applied.operationsPerS() >= settings.minSplitOperationsPerS()
        && applied.storedBytes() / partIds.size() < PlannerSettings.SMALL_SHARD_BYTES) {
      partIds.forEach(partId -> newPartEndsMs.put(partId, computeEndMs(NEW_PART_WINDOWS)));
      if (applied.hadBacklog() && applied.storedBytes() < PlannerSettings.SMALL_SHARD_BYTES) {
        partIds.forEach(partId -> urgencyEndsMs.put(partId, computeEndMs(NEW_PART_WINDOWS)));
      }
    }
  }

  private long computeEndMs(int windowCount) {
    return loop.getMonotonicMs() + (long) windowCount * settings.loadWindowMs();
  }
}
