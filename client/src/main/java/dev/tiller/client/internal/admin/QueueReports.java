package dev.tiller.client.internal.admin;

import dev.tiller.client.admin.MessageAdmin;
import dev.tiller.client.admin.QueueStats;
import dev.tiller.client.admin.WorkerInfo;
import dev.tiller.client.internal.ClientCall;
import dev.tiller.client.internal.ClientContext;
import dev.tiller.protocol.wire.GetQueueStats;
import dev.tiller.protocol.wire.ListWorkers;
import dev.tiller.protocol.wire.ShardAdminRequest;
import dev.tiller.protocol.wire.ShardQueueStats;
import dev.tiller.protocol.wire.WorkerGroup;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BinaryOperator;

/** The reads that combine one answer from each shard of a queue. */
final class QueueReports {
  private static final Comparator<WorkerGroup> WORKER_ORDER =
      Comparator.comparing(WorkerGroup::getHost)
          .thenComparing(WorkerGroup::getPrincipal)
          .thenComparing(WorkerGroup::getPolling);

  private final ClientContext context;

  QueueReports(ClientContext context) {
    this.context = context;
  }

  void readStats(ClientCall<QueueStats> operation, int queueId) {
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

  void listWorkers(ClientCall<List<WorkerInfo>> operation, int queueId) {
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
