package dev.tiller.client.internal.admin;

import dev.tiller.client.ErrorCode;
import dev.tiller.client.TillerException;
import dev.tiller.client.admin.QueueOrder;
import dev.tiller.client.admin.QueueRanking;
import dev.tiller.client.admin.QueueStats;
import dev.tiller.client.admin.RankedQueue;
import dev.tiller.client.admin.RankingQuery;
import dev.tiller.client.internal.ClientCall;
import dev.tiller.client.internal.ClientContext;
import dev.tiller.client.internal.Errors;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.TopQueues;
import dev.tiller.protocol.Validation;
import dev.tiller.protocol.wire.QueueRank;
import dev.tiller.protocol.wire.RankQueues;
import dev.tiller.protocol.wire.ShardAdminRequest;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** One ranking: merges the candidates of all shards, and then reads the counts of the winners. */
final class RankingCall {
  private final ClientContext context;
  private final QueueReports reports;
  private final RankingQuery query;
  private final TopQueues topQueues;
  private final Map<String, QueueRank> partialRanks = new HashMap<>();
  private volatile boolean complete = true;

  RankingCall(ClientContext context, QueueReports reports, RankingQuery query) {
    Errors.throwIfRefused(
        Validation.checkRange("limit", query.maxCount(), 1, RankingQuery.MAX_COUNT));
    this.context = context;
    this.reports = reports;
    this.query = query;
    topQueues = new TopQueues(query.maxCount());
  }

  CompletableFuture<QueueRanking> rankQueues() {
    return ClientCall.start(context, this::selectQueues).thenCompose(this::readQueues);
  }

  private void selectQueues(ClientCall<List<QueueRank>> operation) {
    operation.halveTimeout();
    RankQueues.Builder request =
        RankQueues.newBuilder()
            .setOrder(RankQueues.Order.valueOf(query.order().name()))
            .setMaxCount(query.maxCount())
            .setNamePrefix(query.namePrefix())
            .setNameContains(query.nameContains());
    new ShardFanOut(
            context.getRouter().getTable(),
            operation,
            ShardAdminRequest.newBuilder().setRankQueues(request),
            response -> response.getQueueRanksList().forEach(this::addRank),
            () -> operation.complete(mergeRanks()))
        .skipFailures(this::recordIfUnavailable)
        .visitRange(0, RouteKeys.END_KEY);
  }

  private void addRank(QueueRank rank) {
    if (rank.getPartial()) {
      partialRanks.merge(rank.getName(), rank, this::mergeParts);
    } else {
      topQueues.addRank(rank);
    }
  }

  private QueueRank mergeParts(QueueRank first, QueueRank second) {
    if (query.order() == QueueOrder.AGE) {
      return first.getValue() >= second.getValue() ? first : second;
    }
    return first.toBuilder()
        .setValue(first.getValue() + second.getValue())
        .setWithoutDeadLetters(first.getWithoutDeadLetters() && second.getWithoutDeadLetters())
        .build();
  }

  private List<QueueRank> mergeRanks() {
    partialRanks.values().stream()
        .filter(rank -> !rank.getWithoutDeadLetters())
        .forEach(topQueues::addRank);
    return topQueues.listRanks();
  }

  private CompletableFuture<QueueRanking> readQueues(List<QueueRank> ranks) {
    List<CompletableFuture<Optional<RankedQueue>>> reads =
        ranks.stream().map(rank -> readQueue(rank.getName())).toList();
    boolean exactOrder = ranks.stream().noneMatch(QueueRank::getUpperBound);
    return CompletableFuture.allOf(reads.toArray(CompletableFuture[]::new))
        .thenApply(
            unused ->
                createRanking(reads.stream().flatMap(read -> read.join().stream()), exactOrder));
  }

  /** The result is empty if the queue has been deleted or is unavailable. */
  private CompletableFuture<Optional<RankedQueue>> readQueue(String name) {
    CompletableFuture<QueueStats> read =
        ClientCall.start(
            context,
            operation -> {
              operation.halveTimeout();
              operation.resolveQueue(name, queueId -> reports.readStats(operation, queueId));
            });
    return read.thenApply(stats -> Optional.of(new RankedQueue(name, stats)))
        .exceptionallyCompose(
            failure ->
                failure.getCause() instanceof TillerException cause
                        && (cause.getCode() == ErrorCode.QUEUE_NOT_FOUND
                            || recordIfUnavailable(cause))
                    ? CompletableFuture.completedFuture(Optional.empty())
                    : CompletableFuture.failedFuture(failure));
  }

  private boolean recordIfUnavailable(TillerException failure) {
    if (failure.getCode() != ErrorCode.UNAVAILABLE && failure.getCode() != ErrorCode.OVERLOADED) {
      return false;
    }
    complete = false;
    return true;
  }

  private QueueRanking createRanking(Stream<RankedQueue> queues, boolean exactOrder) {
    Comparator<RankedQueue> lowestFirst =
        exactOrder
            ? Comparator.comparingLong(this::getValue)
            : Comparator.comparing(queue -> queue.stats().oldestAge());
    return new QueueRanking(
        queues
            .filter(queue -> getValue(queue) > 0)
            .sorted(lowestFirst.reversed())
            .limit(query.maxCount())
            .toList(),
        complete);
  }

  /**
   * Counts may have changed since the selection. Ages were read at different times, so they keep
   * the selection's order unless that used an upper bound.
   */
  private long getValue(RankedQueue queue) {
    return switch (query.order()) {
      case DEPTH, DEAD_LETTERS -> queue.stats().ready();
      case AGE -> Long.signum(queue.stats().ready() + queue.stats().leased());
      case PARKED -> queue.stats().parkedKeys();
      case RATE -> 1;
    };
  }
}
