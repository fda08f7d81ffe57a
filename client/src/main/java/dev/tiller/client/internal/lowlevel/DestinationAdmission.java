package dev.tiller.client.internal.lowlevel;

import dev.tiller.client.ErrorCode;
import dev.tiller.client.TillerException;
import dev.tiller.client.internal.ClientCall;
import dev.tiller.client.internal.ClientContext;
import dev.tiller.client.proxy.spi.DestinationSet;
import dev.tiller.client.proxy.spi.ResponseBudget;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.packed.MessageView;
import dev.tiller.protocol.routing.ShardLocation;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * Admits a proxy's operations before they are sent, so that those for unavailable shards cannot
 * take the memory of all others. Writes of messages are charged to their destinations. Under
 * pressure, an operation also needs retry memory unless all its shards answer a probe. Owned by the
 * loop.
 */
public final class DestinationAdmission {
  private static final int UNKNOWN_SHARD_ID = -1;
  private static final long REFRESH_INTERVAL_MS = 1000;

  private final ClientContext context;
  private final ShardProber prober;
  private long nextRefreshMs = Long.MIN_VALUE;

  DestinationAdmission(ClientContext context) {
    this.context = context;
    prober = new ShardProber(context);
  }

  /** Fails {@code operation}, or runs {@code submit}, which sends it to {@code routeKey}. */
  public void admitOperation(
      ClientCall<?> operation, long routeKey, List<MessageView> messages, Runnable submit) {
    ResponseBudget budget = operation.getRetention().findBudget();
    if (budget != null && !tryChargeDestinations(operation, budget, messages)) {
      refuseOperation(operation, "the destinations of these messages");
    } else if (budget != null && budget.isUnderPressure()) {
      probeShards(operation, budget, routeKey, messages, submit);
    } else {
      submit.run();
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The future of observeEnd never fails.
  private boolean tryChargeDestinations(
      ClientCall<?> operation, ResponseBudget budget, List<MessageView> messages) {
    if (messages.isEmpty()) {
      return true;
    }
    for (DestinationSet destinations : listDestinationSets(messages)) {
      if (!budget.tryAcquireDestinations(destinations)) {
        return false;
      }
      operation.observeEnd().thenRun(() -> budget.releaseDestinations(destinations));
    }
    return true;
  }

  private void probeShards(
      ClientCall<?> operation,
      ResponseBudget budget,
      long routeKey,
      List<MessageView> messages,
      Runnable submit) {
    Set<ShardProber.Probe> probes = new LinkedHashSet<>();
    ShardLocation source = context.getRouter().getTable().findShard(routeKey);
    if (source != null) {
      ShardProber.Probe probe = prober.probeShard(source);
      if (probe.isPending()) {
        DestinationSet quota =
            new DestinationSet(DestinationSet.Kind.PROBE, Set.of(source.getShardId()));
        if (!budget.tryAcquireDestinations(quota)) {
          refuseOperation(operation, "shard " + source.getShardId());
          return;
        }
        probe.whenFinished(() -> budget.releaseDestinations(quota));
      }
      probes.add(probe);
    }
    messages.stream()
        .map(message -> context.getRouter().getTable().findShard(message.routeKey()))
        .filter(Objects::nonNull)
        .distinct()
        .forEach(shard -> probes.add(prober.probeShard(shard)));
    awaitProbes(operation, probes.iterator(), submit);
  }

  private void awaitProbes(
      ClientCall<?> operation, Iterator<ShardProber.Probe> probes, Runnable submit) {
    while (probes.hasNext()) {
      ShardProber.Probe probe = probes.next();
      if (probe.isPending() || probe.hasFailed()) {
        probe.whenFinished(() -> onProbeFinished(operation, probe, probes, submit));
        return;
      }
    }
    operation.runUnlessFinished(submit);
  }

  private void onProbeFinished(
      ClientCall<?> operation,
      ShardProber.Probe probe,
      Iterator<ShardProber.Probe> remainingProbes,
      Runnable submit) {
    if (!probe.hasFailed()) {
      awaitProbes(operation, remainingProbes, submit);
    } else if (operation.getRetention().tryReserveRetryMemory()) {
      operation.runUnlessFinished(submit);
    } else {
      refreshRoutingIfDue();
      operation.failWithoutRetryMemory("a shard of this request does not answer");
    }
  }

  private void refuseOperation(ClientCall<?> operation, String destinations) {
    refreshRoutingIfDue();
    operation.fail(
        new TillerException(
            ErrorCode.OVERLOADED, "too many earlier HTTP requests wait for " + destinations));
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
