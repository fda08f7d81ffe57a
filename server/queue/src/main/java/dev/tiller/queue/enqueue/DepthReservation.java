package dev.tiller.queue.enqueue;

import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.routing.ShardLocation;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.ReserveDepth;
import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.TransferRequest;
import dev.tiller.queue.runtime.DependentTask;
import dev.tiller.queue.runtime.ShardRuntime;
import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The capacity that one send reserves in other shards, for its queues that have a {@code
 * max_depth}. A destination cannot refuse a forwarded message, whose sequence is already consumed,
 * so it decides before the source accepts the send.
 */
public final class DepthReservation {
  /** Below {@link ReservedDepths#VALIDITY_MS}, which must also cover the transfer. */
  private static final long TIMEOUT_MS = 2000;

  private final ShardRuntime runtime;

  /** By the first route key of a queue's part. */
  private final Map<Long, ReserveDepth.Builder> requests = new LinkedHashMap<>();

  private final Int2ObjectMap<Failure> refusalsByQueue = new Int2ObjectArrayMap<>();

  DepthReservation(ShardRuntime runtime) {
    this.runtime = runtime;
  }

  void addMessage(long routeKey) {
    ShardLocation shard = runtime.router.getTable().findShard(routeKey);
    long queueStart = RouteKeys.getQueueStart(RouteKeys.getQueueId(routeKey));
    ReserveDepth.Builder request =
        requests.computeIfAbsent(
            shard == null ? queueStart : Math.max(queueStart, shard.getStartKey()),
            unused ->
                ReserveDepth.newBuilder()
                    .setRouteKey(routeKey)
                    .setReservationId(runtime.random.nextLong()));
    request.setMessageCount(request.getMessageCount() + 1);
  }

  /** Asks the destinations, and makes {@code operation} wait for their answers. */
  public void reserveCapacity(DependentTask operation) {
    for (ReserveDepth.Builder request : requests.values()) {
      operation.addDependency();
      runtime.callTransfer(
          request.getRouteKey(),
          TransferRequest.newBuilder().setReserveDepth(request),
          TIMEOUT_MS,
          response -> {
            recordResponse(RouteKeys.getQueueId(request.getRouteKey()), response);
            operation.resolveDependency();
          });
    }
  }

  /** Ends the reservation, once the send is refused or its destinations have stored it. */
  public void releaseCapacity() {
    for (ReserveDepth.Builder request : requests.values()) {
      runtime.sendTransfer(
          request.getRouteKey(),
          TransferRequest.newBuilder().setReleaseDepthId(request.getReservationId()),
          response -> {});
    }
  }

  /** Returns a refusal by one of the queue's shards, or null. */
  @Nullable Failure findRefusal(int queueId) {
    return refusalsByQueue.get(queueId);
  }

  private void recordResponse(int queueId, Response response) {
    if (response.hasFailure()) {
      refusalsByQueue.putIfAbsent(queueId, SendAdmission.DESTINATION_REFUSAL);
    } else if (response.getTransfer().hasDepthRefusal()) {
      refusalsByQueue.put(queueId, response.getTransfer().getDepthRefusal());
    }
  }
}
