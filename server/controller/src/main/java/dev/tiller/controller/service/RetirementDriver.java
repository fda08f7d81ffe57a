package dev.tiller.controller.service;

import static java.util.Objects.requireNonNull;

import dev.tiller.controller.metadata.ClusterMetadata;
import dev.tiller.controller.wire.ClusterRecord;
import dev.tiller.controller.wire.MetadataRecord;
import dev.tiller.controller.wire.Retirement;
import dev.tiller.controller.wire.ShardRecord;
import dev.tiller.protocol.routing.RouterSettings;
import dev.tiller.protocol.wire.AbsorbShards;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.ShardRoute;
import dev.tiller.protocol.wire.TransferRequest;
import dev.tiller.protocol.wire.TransferResponse;
import dev.tiller.transport.EventLoop;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes each shard whose record has a {@link Retirement} to its refusal, or to its deletion once
 * its predecessor has absorbed it. Every step can be repeated, so any leader of the controller
 * continues from the records. Owned by the controller's loop.
 */
final class RetirementDriver {
  private static final Logger LOGGER = LoggerFactory.getLogger(RetirementDriver.class);

  private final MetadataStore store;
  private final ClusterMetadata metadata;
  private final ShardCaller shards;
  private final ShardOperations operations;
  private final MetadataBarrier barrier;
  private final EventLoop loop;
  private final MeterRegistry meters;

  /** The shards whose decision is being requested, and the first of each run being absorbed. */
  private final Set<Integer> pendingShardIds = new HashSet<>();

  RetirementDriver(
      MetadataStore store,
      ShardCaller shards,
      ShardOperations operations,
      MetadataBarrier barrier,
      EventLoop loop,
      MeterRegistry meters) {
    this.store = store;
    this.metadata = store.getMetadata();
    this.shards = shards;
    this.operations = operations;
    this.barrier = barrier;
    this.loop = loop;
    this.meters = meters;
  }

  static boolean isMerging(ClusterMetadata metadata) {
    return metadata.getShards().stream().anyMatch(ShardRecord::hasRetirement);
  }

  static Request.Builder createRetireRequest(ShardRoute route, long rangeVersion) {
    Request.Builder request = Request.newBuilder();
    request
        .getTransferBuilder()
        .getRetireShardBuilder()
        .setStartKey(route.getStartKey())
        .setEndKey(route.getEndKey())
        .setRangeVersion(rangeVersion);
    return request;
  }

  /** Starts to retire shards for whose ranges no queue and no outbox record exists. */
  void retireShards(List<ShardRoute> routes) {
    Retirement retirement =
        Retirement.newBuilder().setRangeVersion(metadata.getVersion() + 1).build();
    for (ShardRoute route : routes) {
      store.putShard(getShard(route).toBuilder().setRetirement(retirement));
    }
    store.runWhenDurable(this::resumeRetirements);
  }

  /**
   * Sends the requests that the records call for, and that are not under way. It considers all
   * runs, because a split may have divided the one whose last decision has just arrived.
   */
  void resumeRetirements() {
    for (List<ShardRecord> run : listRuns()) {
      List<ShardRecord> undecided = run.stream().filter(RetirementDriver::isUndecided).toList();
      for (ShardRecord shard : undecided) {
        if (pendingShardIds.add(shard.getRoute().getShardId())) {
          sendRetireRequest(shard.getRoute(), 1);
        }
      }
      // A run is absorbed as a whole, so that its predecessor restarts its service only once.
      if (undecided.isEmpty() && pendingShardIds.add(run.get(0).getRoute().getShardId())) {
        sendAbsorbRequest(run, 1);
      }
    }
  }

  private void sendRetireRequest(ShardRoute route, int attempt) {
    ShardRecord shard = getShard(route);
    sendRequest(
        route.getStartKey(),
        createRetireRequest(shard.getRoute(), shard.getRetirement().getRangeVersion()),
        attempt,
        answer -> recordDecision(route, answer),
        () -> sendRetireRequest(route, attempt + 1));
  }

  private void recordDecision(ShardRoute route, TransferResponse answer) {
    ShardRecord.Builder shard = getShard(route).toBuilder();
    if (answer.hasFinalRow()) {
      shard.getRetirementBuilder().setFinalRow(answer.getFinalRow());
    } else {
      shard.clearRetirement();
    }
    store.putShard(shard);
    pendingShardIds.remove(route.getShardId());
    resumeRetirements();
  }

  /** Returns each maximal sequence of adjacent shards with a retirement, in order. */
  private List<List<ShardRecord>> listRuns() {
    List<List<ShardRecord>> runs = new ArrayList<>();
    boolean isInRun = false;
    for (ShardRecord shard : metadata.getShards()) {
      if (shard.hasRetirement()) {
        if (!isInRun) {
          runs.add(new ArrayList<>());
        }
        runs.get(runs.size() - 1).add(shard);
      }
      isInRun = shard.hasRetirement();
    }
    return runs;
  }

  private void sendAbsorbRequest(List<ShardRecord> run, int attempt) {
    ShardRoute first = run.get(0).getRoute();
    // If the predecessor has split, it refuses until the metadata has its last part.
    ShardRoute absorber = getPredecessor(first).getRoute();
    AbsorbShards absorption =
        AbsorbShards.newBuilder()
            .setStartKey(absorber.getStartKey())
            .setOldEndKey(first.getStartKey())
            .setNewEndKey(run.get(run.size() - 1).getRoute().getEndKey())
            .setRangeVersion(run.get(0).getRetirement().getRangeVersion())
            .addAllFinalRows(
                run.stream().map(shard -> shard.getRetirement().getFinalRow()).toList())
            .build();
    // The next leader must know the absorber, whose reports it would otherwise ignore.
    store.runWhenDurable(
        () ->
            sendRequest(
                absorber.getStartKey(),
                Request.newBuilder()
                    .setTransfer(TransferRequest.newBuilder().setAbsorbShards(absorption)),
                attempt,
                answer -> recordMerge(absorber, absorption, run),
                () -> sendAbsorbRequest(run, attempt + 1)));
  }

  private void recordMerge(ShardRoute absorber, AbsorbShards absorption, List<ShardRecord> run) {
    ShardRecord.Builder merged = getShard(absorber).toBuilder();
    merged
        .getRouteBuilder()
        .setEndKey(absorption.getNewEndKey())
        .setRangeVersion(absorption.getRangeVersion());
    store.putShard(merged);
    List<Integer> retiredIds = run.stream().map(shard -> shard.getRoute().getShardId()).toList();
    for (int shardId : retiredIds) {
      MetadataRecord.Builder tombstone = MetadataRecord.newBuilder();
      tombstone.getShardBuilder().getRouteBuilder().setShardId(shardId);
      store.deleteRecord(tombstone);
      operations.forgetShard(shardId);
      pendingShardIds.remove(shardId);
    }
    ClusterRecord cluster = metadata.getCluster();
    int maxRetiredId = Math.max(cluster.getMaxRetiredShardId(), Collections.max(retiredIds));
    store.putCluster(cluster.toBuilder().setMaxRetiredShardId(maxRetiredId));
    meters.counter("tiller.controller.merged.shards").increment(run.size());
    LOGGER.info("Shard {} has absorbed the empty shards {}", absorber.getShardId(), retiredIds);
    if (!isMerging(metadata)) {
      // That barrier also deletes the watermarks of the drained generation.
      long version = metadata.getVersion();
      store.runWhenDurable(() -> barrier.spreadVersion(version));
    }
  }

  private void sendRequest(
      long routeKey,
      Request.Builder request,
      int attempt,
      Consumer<TransferResponse> onAnswer,
      Runnable retry) {
    shards.sendToKey(
        routeKey,
        request,
        response -> {
          // The loop drops both tasks if this leadership has ended.
          if (response.hasFailure()) {
            loop.schedule(RouterSettings.DEFAULT.getRetryDelayMs(attempt), retry);
          } else {
            loop.execute(() -> onAnswer.accept(response.getTransfer()));
          }
        });
  }

  private static boolean isUndecided(ShardRecord shard) {
    return shard.hasRetirement() && !shard.getRetirement().hasFinalRow();
  }

  private ShardRecord getShard(ShardRoute route) {
    return requireNonNull(metadata.findShard(route.getShardId()));
  }

  private ShardRecord getPredecessor(ShardRoute route) {
    return metadata.getShardAt(route.getStartKey() - 1);
  }
}
