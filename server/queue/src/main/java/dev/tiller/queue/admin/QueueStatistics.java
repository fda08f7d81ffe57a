package dev.tiller.queue.admin;

import static java.util.Objects.requireNonNull;

import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.Validation;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.GetQueueStats;
import dev.tiller.protocol.wire.QueueDescriptor;
import dev.tiller.protocol.wire.ShardAdminRequest.BodyCase;
import dev.tiller.protocol.wire.ShardQueueStats;
import dev.tiller.queue.delivery.Subscriptions;
import dev.tiller.queue.ordering.DeliverableKeyCounter;
import dev.tiller.queue.ordering.KeyTable;
import dev.tiller.queue.ordering.OldestMessageFinder;
import dev.tiller.queue.ordering.OldestMessageFinder.OldestTime;
import dev.tiller.queue.ordering.QueueState;
import dev.tiller.queue.ordering.TailKeyCount;
import dev.tiller.queue.outbox.Outbox;
import dev.tiller.queue.rows.QueueRowOrBuilder;
import dev.tiller.queue.runtime.AdminCall;
import dev.tiller.queue.runtime.AdminRequestHandler;
import dev.tiller.queue.runtime.DependentTask;
import dev.tiller.queue.runtime.RequestHandlers;
import dev.tiller.queue.runtime.ShardComponent;
import dev.tiller.queue.runtime.ShardMetadata;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.shard.Principal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reports this shard's part of the statistics of queues. */
public final class QueueStatistics implements ShardComponent {
  private static final int MAX_WORKER_GROUPS = 10_000;
  private static final int MAX_QUEUES_PER_REQUEST = 100_000;

  private final ShardRuntime runtime;
  private final KeyTable keys;
  private final TailKeyCount.Scheduler tailCounts = new TailKeyCount.Scheduler();
  private final Outbox outbox;
  private final Subscriptions subscriptions;
  private final OldestMessageFinder oldestMessages;
  private final DeliverableKeyCounter deliverableKeys;
  private final QueueRanker ranker;

  /** Creates a reporter. */
  public QueueStatistics(
      ShardRuntime runtime,
      ShardMetadata metadata,
      KeyTable keys,
      Outbox outbox,
      Subscriptions subscriptions) {
    this.runtime = runtime;
    this.keys = keys;
    this.outbox = outbox;
    this.subscriptions = subscriptions;
    oldestMessages = new OldestMessageFinder(runtime, keys);
    deliverableKeys = new DeliverableKeyCounter(runtime, metadata, keys);
    ranker = new QueueRanker(runtime, keys);
  }

  @Override
  public void registerHandlers(RequestHandlers handlers) {
    // The answers have only the queues on which the caller has a right.
    handlers.addAdminHandler(
        BodyCase.GET_QUEUE_STATS,
        new AdminRequestHandler(
            request -> checkQueueIds(request.getGetQueueStats().getQueueIdsList()),
            (principal, queueId) -> null,
            call ->
                runWhenCountsAreCurrent(
                    call, () -> reportStatistics(call, call.request.getGetQueueStats()))));
    handlers.addAdminHandler(
        BodyCase.RANK_QUEUES,
        new AdminRequestHandler(
            request -> QueueRanker.checkRanking(request.getRankQueues()),
            (principal, queueId) -> null,
            call ->
                runWhenCountsAreCurrent(
                    call, () -> ranker.rankQueues(call, call.request.getRankQueues()))));
    handlers.addAdminHandler(
        BodyCase.LIST_WORKERS,
        new AdminRequestHandler(
            handlers.requireQueueRight(Principal.Right.READ), this::listWorkers));
  }

  /** A commit that an earlier leader confirmed counts as a lease until it is decided again. */
  void runWhenCountsAreCurrent(AdminCall call, Runnable action) {
    outbox.getPrepares().answerAfterRecovery(call.call, action);
  }

  void reportStatistics(AdminCall call, GetQueueStats request) {
    for (int queueId : request.getQueueIdsList()) {
      if (runtime.overlapsQueue(queueId) && runtime.catalog.findQueue(queueId) == null) {
        // Leaving the queue out would report it, or a newer queue of its name, as empty.
        Failure failure = runtime.createUnknownQueue(queueId);
        call.failAfterCommit(failure.getCode(), failure.getDetail());
        return;
      }
    }
    DependentTask operation = new DependentTask();
    List<QueueState> reportedQueues = new ArrayList<>();
    long nextRouteKey = RouteKeys.END_KEY;
    for (int queueId : request.getQueueIdsList()) {
      if (runtime.overlapsQueue(queueId) && hasAnyRight(call.principal, queueId)) {
        reportedQueues.add(keys.getQueues().acquireQueue(queueId, operation));
      }
      if (RouteKeys.getQueueEnd(queueId) > runtime.range.end()) {
        long routeKey = Math.max(runtime.range.end(), RouteKeys.getQueueStart(queueId));
        nextRouteKey = Math.min(nextRouteKey, routeKey);
      }
    }
    if (nextRouteKey != RouteKeys.END_KEY) {
      call.response.getNextCursorBuilder().setRouteKey(nextRouteKey);
    }
    operation.start(() -> reportQueues(call, reportedQueues));
  }

  void listWorkers(AdminCall call) {
    subscriptions
        .streamWorkers(call.getQueueId())
        .limit(MAX_WORKER_GROUPS)
        .forEach(call.response::addWorkers);
    call.setNextCursor(null, RouteKeys.getQueueEnd(call.getQueueId()));
    call.respondAfterCommit();
  }

  private void reportQueues(AdminCall call, List<QueueState> queues) {
    DependentTask operation = new DependentTask();
    Map<QueueState, OldestTime> oldestTimes = new HashMap<>();
    Map<QueueState, TailKeyCount> tailKeys = new HashMap<>();
    for (QueueState queue : new LinkedHashSet<>(queues)) {
      TailKeyCount tailCount = new TailKeyCount(runtime, tailCounts, keys, queue);
      tailCount.start(operation);
      tailKeys.put(queue, tailCount);
      deliverableKeys.awaitCount(queue, operation);
      operation.addDependency();
      oldestMessages.findOldestTime(
          queue,
          oldest -> {
            oldestTimes.put(queue, oldest);
            operation.resolveDependency();
          });
    }
    operation.start(
        () -> {
          // A request may repeat a queue, whose description visits all its keys in memory.
          Map<QueueState, ShardQueueStats> descriptions = new HashMap<>();
          oldestTimes.forEach(
              (queue, oldest) ->
                  descriptions.put(
                      queue, describeQueue(queue, oldest, requireNonNull(tailKeys.get(queue)))));
          queues.forEach(
              queue -> call.response.addQueueStats(requireNonNull(descriptions.get(queue))));
          call.respondAfterCommit();
        });
  }

  private boolean hasAnyRight(Principal principal, int queueId) {
    QueueDescriptor queue = runtime.catalog.findQueue(queueId);
    return queue != null && principal.canSeeQueue(queue.getName());
  }

  private ShardQueueStats describeQueue(
      QueueState queue, OldestTime oldest, TailKeyCount tailKeys) {
    QueueRowOrBuilder counts = queue.getCounts();
    return ShardQueueStats.newBuilder()
        .setQueueId(queue.queueId)
        .setReadyCount(counts.getMessageCount() - counts.getLeasedCount())
        .setLeasedCount(counts.getLeasedCount())
        .setDelayedCount(counts.getDelayedCount() + counts.getLegacyDelayedCount())
        .setParkedKeyCount(counts.getParkedKeyCount())
        .setDeliverableKeyCount(deliverableKeys.countKeys(queue) + tailKeys.getKeyCount())
        .setDeliverableKeyCountExact(deliverableKeys.isExact(queue) && tailKeys.isExact())
        .setStoredTotal(counts.getStoredTotal())
        .setCommittedTotal(counts.getCommittedTotal())
        .setFailedAttemptTotal(counts.getFailedAttemptTotal())
        .setExpiredTotal(counts.getExpiredTotal())
        .setOldestAgeMs(Math.max(0, runtime.loop.getWallClockMs() - oldest.storedAtMs()))
        .setOldestAgeUpperBound(!oldest.exact())
        .setWorkerCount(subscriptions.countWorkers(queue.queueId))
        .setOutboxLagMs(outbox.getLagMs())
        .build();
  }

  private static @Nullable Failure checkQueueIds(List<Integer> queueIds) {
    Failure failure =
        Validation.checkRange("queue count", queueIds.size(), 0, MAX_QUEUES_PER_REQUEST);
    return failure != null ? failure : Validation.checkQueueIds(queueIds);
  }
}
