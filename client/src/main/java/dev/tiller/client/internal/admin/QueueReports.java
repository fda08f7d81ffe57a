package dev.tiller.client.internal.admin;

import dev.tiller.client.admin.MessageAdmin;
import dev.tiller.client.admin.QueueOrder;
import dev.tiller.client.admin.QueueStats;
import dev.tiller.client.admin.RankedQueue;
import dev.tiller.client.admin.RankingQuery;
import dev.tiller.client.admin.WorkerInfo;
import dev.tiller.client.internal.ClientContext;
import dev.tiller.client.internal.Operation;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.TopQueues;
import dev.tiller.protocol.wire.GetQueueStats;
import dev.tiller.protocol.wire.ListWorkers;
import dev.tiller.protocol.wire.QueueRank;
import dev.tiller.protocol.wire.RankQueues;
import dev.tiller.protocol.wire.ShardAdminRequest;
import dev.tiller.protocol.wire.ShardQueueStats;
import dev.tiller.protocol.wire.WorkerGroup;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** The reads that combine one answer from each of many shards. */
final class QueueReports {
  private static final Comparator<WorkerGroup> WORKER_ORDER =
      Comparator.comparing(WorkerGroup::getHost)
          .thenComparing(WorkerGroup::getPrincipal)
          .thenComparing(WorkerGroup::getPolling);

  private final ClientContext context;

  QueueReports(ClientContext context) {
    this.context = context;
  }

  void readStats(Operation<QueueStats> operation, int queueId) {
    List<ShardQueueStats> parts = new ArrayList<>();
    new ShardFanOut(
            context.getRouter().getTable(),
            operation,
            ShardAdminRequest.newBuilder()
                .setGetQueueStats(GetQueueStats.newBuilder().addQueueIds(queueId)),
            response -> parts.addAll(response.getQueueStatsList()),
            () -> operation.complete(ShardConversions.sumStats(parts)))
        .visitQueue(queueId);
  }

  void listWorkers(Operation<List<WorkerInfo>> operation, int queueId) {
    NavigableMap<WorkerGroup, WorkerGroup> groups = new TreeMap<>(WORKER_ORDER);
    new ShardFanOut(
            context.getRouter().getTable(),
            operation,
            ShardAdminRequest.newBuilder().setListWorkers(ListWorkers.getDefaultInstance()),
            response -> response.getWorkersList().forEach(group -> addGroup(groups, group)),
            () ->
                operation.complete(
                    groups.values().stream().map(QueueReports::toWorkerInfo).toList()))
        .visitQueue(queueId);
  }

  /** Completes {@code operation} with the names of the selected queues, in order. */
  void rankNames(Operation<List<String>> operation, RankingQuery query) {
    RankQueues.Builder request =
        RankQueues.newBuilder()
            .setOrder(RankQueues.Order.valueOf(query.order().name()))
            .setMaxCount(query.maxCount())
            .setNamePrefix(query.namePrefix())
            .setNameContains(query.nameContains());
    TopQueues topQueues = new TopQueues(query.maxCount());
    Map<String, Long> partialValues = new HashMap<>();
    Consumer<QueueRank> collector =
        rank -> {
          if (rank.getPartial()) {
            partialValues.merge(
                rank.getName(),
                rank.getValue(),
                query.order() == QueueOrder.AGE ? Long::max : Long::sum);
          } else {
            topQueues.addRank(rank);
          }
        };
    Runnable onFinished =
        () -> {
          partialValues.forEach(
              (name, value) ->
                  topQueues.addRank(QueueRank.newBuilder().setName(name).setValue(value).build()));
          operation.complete(topQueues.listRanks().stream().map(QueueRank::getName).toList());
        };
    new ShardFanOut(
            context.getRouter().getTable(),
            operation,
            ShardAdminRequest.newBuilder().setRankQueues(request),
            response -> response.getQueueRanksList().forEach(collector),
            onFinished)
        .visitRange(0, RouteKeys.END_KEY);
  }

  /**
   * Applies the counts that were read after the selection. Ages were read at different times, so
   * they keep the selection's order.
   */
  static List<RankedQueue> sortQueues(Stream<RankedQueue> queues, QueueOrder order) {
    ToLongFunction<RankedQueue> value =
        queue ->
            switch (order) {
              case DEPTH -> queue.stats().ready();
              case AGE -> Long.signum(queue.stats().oldestAge().toMillis());
              case PARKED -> queue.stats().parkedKeys();
              case RATE -> 1;
            };
    return queues
        .filter(queue -> value.applyAsLong(queue) > 0)
        .sorted(Comparator.comparingLong(value).reversed())
        .toList();
  }

  /** Every worker subscribes to every shard of its queue, so counts are not added. */
  private static void addGroup(NavigableMap<WorkerGroup, WorkerGroup> groups, WorkerGroup group) {
    groups.merge(
        group, group, BinaryOperator.maxBy(Comparator.comparingInt(WorkerGroup::getWorkerCount)));
    if (groups.size() > MessageAdmin.MAX_RESULT_COUNT) {
      groups.pollLastEntry();
    }
  }

  private static WorkerInfo toWorkerInfo(WorkerGroup group) {
    return new WorkerInfo(
        group.getHost(),
        group.getPrincipal(),
        group.getPolling(),
        group.getWorkerCount(),
        Duration.ofMillis(group.getIdleMs()));
  }
}
