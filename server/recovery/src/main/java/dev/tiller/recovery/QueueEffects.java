package dev.tiller.recovery;

import static java.util.Objects.requireNonNull;

import dev.tiller.controller.metadata.ClusterMetadata;
import dev.tiller.controller.wire.QueueRecord;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.QueueDescriptor;
import dev.tiller.protocol.wire.TopicSubscription;
import dev.tiller.queue.outbox.OutboxRows;
import dev.tiller.queue.rows.WatermarkRow;
import dev.tiller.queue.runtime.RowCodec;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.recovery.RecoveryReport.AffectedQueue;
import dev.tiller.recovery.RecoveryReport.Loss;
import dev.tiller.shard.Row;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Lists the queues that the rows do not prove exact. Watermarks show which shards exchange records,
 * but not which of their queues, so a link between two shards counts for all their queues.
 */
final class QueueEffects {
  /** A prepared commit of a queue, which only its destination's watermark decides. */
  private record Prepare(ShardPlan source, int queueId, long outputRouteKey, long lastPosition) {}

  private final ShardLayout layout;
  private final ClusterMetadata metadata;

  /** By source: the IDs of the shards that have stored a record of it. */
  private final Map<ShardPlan, BitSet> destinationIds = new HashMap<>();

  /** By destination that may be behind, and by source. */
  private final Map<ShardPlan, Map<ShardPlan, WatermarkRow>> watermarks = new HashMap<>();

  /** Those of intact sources whose destination may be behind. */
  private final List<Prepare> prepares = new ArrayList<>();

  /** By source that may be behind: the destinations of its pending records. */
  private final Map<ShardPlan, Set<ShardPlan>> pendingDestinations = new HashMap<>();

  private final Set<ShardPlan> upstreamShards = new HashSet<>();

  QueueEffects(ShardLayout layout, ClusterMetadata metadata) {
    this.layout = layout;
    this.metadata = metadata;
  }

  /**
   * Records one shard's links. If a later finding shows that a shard with a majority is behind,
   * every queue is listed, so no link is missed.
   */
  void inspectShard(ShardPlan shard, RowScanner rows) {
    for (Row row : TransferRepair.scanWatermarks(layout, shard, rows)) {
      ShardPlan source = layout.getShardAt(Tables.getLeadingNumber(row.key()));
      WatermarkRow watermark = RowCodec.parseRow(WatermarkRow.parser(), row.value());
      if (watermark.getPosition() > 0) {
        destinationIds.computeIfAbsent(source, unused -> new BitSet()).set(shard.shardId);
      }
      if (shard.lagReason != null) {
        watermarks.computeIfAbsent(shard, unused -> new HashMap<>()).put(source, watermark);
      }
    }
    for (Row row : rows.scanTable(Tables.OUTBOX, shard.range)) {
      OutboxRows.Value value = OutboxRows.parseValue(row.value());
      // An earlier release has stored outputs with negative route keys.
      ShardPlan destination = layout.getShardAt(Math.max(0, value.readRouteKey()));
      if (shard.lagReason != null) {
        pendingDestinations.computeIfAbsent(shard, unused -> new HashSet<>()).add(destination);
      } else if (destination.lagReason != null && value.isPrepare()) {
        prepares.add(
            new Prepare(
                shard,
                RouteKeys.getQueueId(requireNonNull(value.owner()).routeKey()),
                value.readRouteKey(),
                value.groupPosition() + value.atomicCount() - 1));
      }
    }
  }

  /**
   * Returns the list in order of names, and sets {@link ShardPlan#mayUndoCommits}.
   *
   * @param catalogVersion that of the surviving metadata
   */
  List<AffectedQueue> listQueues(long catalogVersion) {
    Set<Integer> undoneQueueIds = findUndoneCommits();
    findRepeats();
    findUpstreamShards();
    Set<ShardPlan> repeatingShards = addDestinations(shard -> shard.mayStoreRepeats);
    Set<ShardPlan> downstreamShards = addDestinations(shard -> shard.lagReason != null);
    List<AffectedQueue> queues = new ArrayList<>();
    for (QueueRecord record : metadata.getQueues().values()) {
      QueueDescriptor queue = record.getQueue();
      Collection<ShardPlan> shards = layout.listShardsOfQueue(queue.getQueueId());
      Loss loss =
          Collections.max(shards.stream().map(shard -> getLoss(shard, catalogVersion)).toList());
      boolean isUndone = undoneQueueIds.contains(queue.getQueueId());
      if (loss == Loss.NONE && isUndone) {
        loss = Loss.COMMITS;
      }
      boolean isBehind = shards.stream().anyMatch(shard -> shard.lagReason != null);
      boolean mayRepeat =
          isBehind || isUndone || shards.stream().anyMatch(repeatingShards::contains);
      boolean isUpstream = shards.stream().anyMatch(upstreamShards::contains);
      boolean isDownstream = !isBehind && shards.stream().anyMatch(downstreamShards::contains);
      if (loss != Loss.NONE || mayRepeat || isUpstream || isDownstream) {
        queues.add(new AffectedQueue(queue.getName(), loss, mayRepeat, isUpstream, isDownstream));
      }
    }
    return queues;
  }

  /** A shard logs the version of a queue's deletion before it deletes the queue's rows. */
  private static Loss getLoss(ShardPlan shard, long catalogVersion) {
    if (shard.source == null) {
      return Loss.WHOLE_SHARD;
    } else if (shard.getRow().getMinCatalogVersion() > catalogVersion) {
      return Loss.IF_DELETED;
    }
    return shard.lagReason == null ? Loss.NONE : Loss.RECENT;
  }

  /**
   * The source answers a prepared commit before it logs the decision. The recovered source drops
   * the commit if the destination has lost its outputs.
   */
  private Set<Integer> findUndoneCommits() {
    Set<Integer> queueIds = new HashSet<>();
    for (Prepare prepare : prepares) {
      WatermarkRow watermark =
          watermarks
              .getOrDefault(layout.getShardAt(prepare.outputRouteKey()), Map.of())
              .getOrDefault(prepare.source(), WatermarkRow.getDefaultInstance());
      int outputQueueId = RouteKeys.getQueueId(prepare.outputRouteKey());
      if (prepare.lastPosition()
          > watermark.getPositionsByQueueOrDefault(outputQueueId, watermark.getPosition())) {
        prepare.source().mayUndoCommits = true;
        queueIds.add(prepare.queueId());
      }
    }
    return queueIds;
  }

  /** Adds the repeats that no watermark shows to those of {@link TransferRepair}. */
  private void findRepeats() {
    for (QueueRecord topic : metadata.getTopics().values()) {
      // A lost idempotency record of a topic may be older than the watermarks and the shard.
      if (layout.listShardsOfQueue(topic.getQueue().getQueueId()).stream()
          .anyMatch(shard -> shard.lagReason != null)) {
        for (TopicSubscription subscription : topic.getQueue().getTopic().getSubscriptionsList()) {
          layout
              .listShardsOfQueue(subscription.getQueueId())
              .forEach(shard -> shard.mayStoreRepeats = true);
        }
      }
    }
    for (ShardPlan source : layout.getQueueShards()) {
      if (source.lagReason != null) {
        layout.getQueueShards().stream()
            .filter(destination -> mayRepeatWithoutWatermark(source, destination))
            .forEach(destination -> destination.mayStoreRepeats = true);
      }
    }
  }

  private boolean mayRepeatWithoutWatermark(ShardPlan source, ShardPlan destination) {
    // Before a lost split, the source has stored outputs in its later child without a transfer.
    if (!source.equals(destination) && source.getSourceRange().overlaps(destination.range)) {
      return true;
    }
    boolean mayHaveSent =
        source.storedRow == null
            || pendingDestinations.getOrDefault(source, Set.of()).contains(destination);
    return mayHaveSent && destination.mayLackWatermarks();
  }

  /** Finds the intact shards that may have sent more to a shard than its survivor has. */
  private void findUpstreamShards() {
    for (Map<ShardPlan, WatermarkRow> watermarksBySource : watermarks.values()) {
      watermarksBySource.forEach(
          (source, watermark) -> {
            boolean hasAllRecords =
                watermark.getPositionsByQueueCount() == 0
                    && watermark.getPosition() + 1 >= source.getRow().getNextOutboxPosition();
            if (source.lagReason == null && watermark.getPosition() > 0 && !hasAllRecords) {
              upstreamShards.add(source);
            }
          });
    }
  }

  /** Returns the shards that satisfy {@code isOrigin}, and all that their outputs can reach. */
  private Set<ShardPlan> addDestinations(Predicate<ShardPlan> isOrigin) {
    Map<Integer, ShardPlan> shardsById = new HashMap<>();
    layout.getQueueShards().forEach(shard -> shardsById.put(shard.shardId, shard));
    Deque<ShardPlan> unvisited =
        new ArrayDeque<>(layout.getQueueShards().stream().filter(isOrigin).toList());
    Set<ShardPlan> reached = new HashSet<>(unvisited);
    while (!unvisited.isEmpty()) {
      destinationIds.getOrDefault(unvisited.remove(), new BitSet()).stream()
          .mapToObj(shardId -> requireNonNull(shardsById.get(shardId)))
          .filter(reached::add)
          .forEach(unvisited::add);
    }
    return reached;
  }
}
