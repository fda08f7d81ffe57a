package dev.tiller.simulator.workload;

import dev.tiller.broker.Broker;
import dev.tiller.client.internal.ClientCall;
import dev.tiller.client.internal.ClientContext;
import dev.tiller.client.internal.assembly.DefaultClient;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.AdminCursor;
import dev.tiller.protocol.wire.ListProducers;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.ShardAdminRequest;
import dev.tiller.protocol.wire.ShardAdminResponse;
import dev.tiller.protocol.wire.ShardRoute;
import dev.tiller.simulator.cluster.SimulatedBroker;
import dev.tiller.simulator.cluster.SimulatedCluster;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/** Reads from the leaders of all queue shards concurrently, through the operator's client. */
record ShardProbe(SimulatedCluster cluster) {
  private static final int PAGE_SIZE = 100;

  /** Completes when the answers cover every route key, even if shards split meanwhile. */
  CompletableFuture<Void> readAllShards() {
    NavigableSet<Long> startKeys = listStartKeys();
    return CompletableFuture.allOf(
        startKeys.stream()
            .map(
                startKey ->
                    readRange(
                        AdminCursor.newBuilder().setRouteKey(startKey).build(),
                        Objects.requireNonNullElse(startKeys.higher(startKey), RouteKeys.END_KEY)))
            .toArray(CompletableFuture<?>[]::new));
  }

  private NavigableSet<Long> listStartKeys() {
    NavigableSet<Long> startKeys = new TreeSet<>(List.of(0L));
    for (SimulatedBroker machine : cluster.listBrokers()) {
      Broker broker = machine.findBroker();
      if (broker != null) {
        for (ShardRoute route : broker.getControlAgent().getRouting().getShardsList()) {
          startKeys.add(route.getStartKey());
        }
      }
    }
    startKeys.remove(RouteKeys.CONTROLLER_KEY);
    return startKeys;
  }

  /** Lists producers, because that listing continues through every shard. */
  private CompletableFuture<Void> readRange(AdminCursor cursor, long endKey) {
    return cluster
        .repeatUntilSuccess(() -> readPage(cursor))
        .thenCompose(
            page ->
                page.hasNextCursor() && page.getNextCursor().getRouteKey() < endKey
                    ? readRange(page.getNextCursor(), endKey)
                    : CompletableFuture.completedFuture(null));
  }

  private CompletableFuture<ShardAdminResponse> readPage(AdminCursor cursor) {
    ClientContext context = ((DefaultClient) cluster.getOperatorClient()).getContext();
    Request.Builder request =
        Request.newBuilder()
            .setShardAdmin(
                ShardAdminRequest.newBuilder()
                    .setCursor(cursor)
                    .setListProducers(ListProducers.newBuilder().setMaxCount(PAGE_SIZE)));
    return ClientCall.start(
        context,
        operation ->
            operation.callKey(
                cursor.getRouteKey(),
                request,
                operation.afterRead(response -> operation.complete(response.getShardAdmin()))));
  }
}
