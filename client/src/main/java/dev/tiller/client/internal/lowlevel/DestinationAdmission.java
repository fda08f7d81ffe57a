package dev.tiller.client.internal.lowlevel;

import dev.tiller.client.ErrorCode;
import dev.tiller.client.TillerException;
import dev.tiller.client.internal.ClientContext;
import dev.tiller.client.internal.Operation;
import dev.tiller.client.proxy.DestinationSet;
import dev.tiller.client.proxy.ResponseBudget;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.packed.MessageView;
import dev.tiller.protocol.routing.ShardLocation;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Charges a proxy's sends and commits to the destinations of their messages before they are sent,
 * so that those for an unavailable shard cannot take the memory of all others. Owned by the loop.
 */
final class DestinationAdmission {
  private static final int UNKNOWN_SHARD_ID = -1;
  private static final long REFRESH_INTERVAL_MS = 1000;

  private final ClientContext context;
  private long nextRefreshMs = Long.MIN_VALUE;

  DestinationAdmission(ClientContext context) {
    this.context = context;
  }

  /** Charges {@code operation} until it ends, or fails it and returns false. */
  @SuppressWarnings("FutureReturnValueIgnored") // The future of observeEnd never fails.
  boolean tryAdmitOperation(Operation<?> operation, List<MessageView> messages) {
    ResponseBudget budget = operation.getRetention().findBudget();
    if (budget == null || messages.isEmpty()) {
      return true;
    }
    for (DestinationSet destinations : listDestinationSets(messages)) {
      if (!budget.tryAcquireDestinations(destinations)) {
        refreshRoutingIfDue();
        operation.fail(
            new TillerException(
                ErrorCode.OVERLOADED,
                "too many earlier HTTP requests wait for the destinations of these messages"));
        return false;
      }
      operation.observeEnd().thenRun(() -> budget.releaseDestinations(destinations));
    }
    return true;
  }

  /**
   * The batches for a queue of many shards rarely have equal shards, so they count by queue too.
   */
  private List<DestinationSet> listDestinationSets(List<MessageView> messages) {
    Set<Integer> shardIds = new HashSet<>();
    Set<Integer> queueIds = new HashSet<>();
    for (MessageView message : messages) {
      ShardLocation shard = context.getRouter().getTable().findShard(message.routeKey());
      shardIds.add(shard == null ? UNKNOWN_SHARD_ID : shard.getShardId());
      queueIds.add(RouteKeys.getQueueId(message.routeKey()));
    }
    DestinationSet shards = new DestinationSet(DestinationSet.Kind.SHARDS, Set.copyOf(shardIds));
    return shardIds.size() == 1
        ? List.of(shards)
        : List.of(shards, new DestinationSet(DestinationSet.Kind.QUEUES, queueIds));
  }

  /** The table may lack a split that separates these destinations from the unavailable one. */
  private void refreshRoutingIfDue() {
    if (context.getMonotonicMs() >= nextRefreshMs) {
      nextRefreshMs = context.getMonotonicMs() + REFRESH_INTERVAL_MS;
      context.getRouter().refreshRouting();
    }
  }
}
