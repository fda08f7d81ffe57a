package dev.tiller.controller.service;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.tiller.controller.metadata.ClusterMetadata;
import dev.tiller.controller.wire.ClusterRecord;
import dev.tiller.protocol.FeatureLevel;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.LogCatalogVersion;
import dev.tiller.protocol.wire.ShardRoute;
import dev.tiller.transport.EventLoop;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Starts merges. It keeps new queues out of the chosen shards and drains every outbox, so that no
 * record for their ranges remains. Otherwise: (1) record 5 waits for a retired shard; (2) record 6
 * raises its predecessor's watermark; (3) after the merge, record 5 counts as a duplicate.
 *
 * <p>Until then nothing is stored, so an attempt can end at any time. See {@code
 * docs/internals/merges.md}. Owned by the controller's loop.
 */
final class ShardMerger {
  /** An outbox that waits for disk space may never drain. */
  private static final int DRAIN_TIMEOUT_MS = 30_000;

  private final MetadataStore store;
  private final ClusterMetadata metadata;
  private final ShardCaller shards;
  private final MergeCandidates candidates;
  private final RetirementDriver retirements;
  private final BooleanSupplier isPostponed;
  private final EventLoop loop;
  private final RangeSet<Long> reservedKeys = TreeRangeSet.create();
  private @Nullable ShardBarrier drain;

  /** No shard is retired while {@code isPostponed}. */
  ShardMerger(
      MetadataStore store,
      ShardCaller shards,
      MergeCandidates candidates,
      RetirementDriver retirements,
      BooleanSupplier isPostponed,
      EventLoop loop) {
    this.store = store;
    this.metadata = store.getMetadata();
    this.shards = shards;
    this.candidates = candidates;
    this.retirements = retirements;
    this.isPostponed = isPostponed;
    this.loop = loop;
  }

  /** Looks for shards to merge at every interval. */
  void schedulePolls() {
    loop.schedule(
        candidates.getPollIntervalMs(),
        () -> {
          schedulePolls();
          pollCandidates();
        });
  }

  /** Returns whether a new queue must not get {@code queueId}, because its shard may retire. */
  boolean isReserved(int queueId) {
    long startKey = RouteKeys.getQueueStart(queueId);
    long endKey = RouteKeys.getQueueEnd(queueId);
    for (long key = startKey; key < endKey; key = metadata.getShardAt(key).getRoute().getEndKey()) {
      if (metadata.getShardAt(key).hasRetirement()) {
        return true;
      }
    }
    return reservedKeys.intersects(Range.closedOpen(startKey, endKey));
  }

  private void pollCandidates() {
    if (drain != null
        || RetirementDriver.isMerging(metadata)
        || !metadata.hasFeatureLevel(FeatureLevel.V4)
        || isPostponed.getAsBoolean()) {
      return;
    }
    List<ShardRoute> routes = candidates.pollShards();
    if (!routes.isEmpty()) {
      startDrain(routes);
    }
  }

  private void startDrain(List<ShardRoute> routes) {
    routes.forEach(
        route -> reservedKeys.add(Range.closedOpen(route.getStartKey(), route.getEndKey())));
    ClusterRecord cluster = metadata.getCluster();
    int generation = cluster.getLastGeneration() + 1;
    store.putCluster(cluster.toBuilder().setLastGeneration(generation));
    LogCatalogVersion request =
        LogCatalogVersion.newBuilder()
            .setVersion(metadata.getVersion())
            .setNewGeneration(generation)
            .build();
    ShardBarrier barrier =
        new ShardBarrier(
            store,
            shards,
            loop,
            0,
            number -> request.toBuilder(),
            range -> onDrained(routes, generation));
    drain = barrier;
    store.runWhenDurable(() -> barrier.raiseNumber(generation));
    loop.schedule(
        DRAIN_TIMEOUT_MS,
        () -> {
          if (barrier.equals(drain)) {
            endDrain();
          }
        });
  }

  private void onDrained(List<ShardRoute> routes, int generation) {
    if (requireNonNull(drain).getLoggedNumber() < generation) {
      return;
    }
    endDrain();
    store.putCluster(metadata.getCluster().toBuilder().setDrainedGeneration(generation));
    if (!isPostponed.getAsBoolean()) {
      retirements.retireShards(routes);
    }
  }

  private void endDrain() {
    requireNonNull(drain).cancel();
    drain = null;
    reservedKeys.clear();
  }
}
