package dev.tiller.client.internal.admin;

import dev.tiller.client.TillerException;
import dev.tiller.client.internal.ClientCall;
import dev.tiller.client.internal.Errors;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.routing.RetryingRequest;
import dev.tiller.protocol.routing.RoutingTable;
import dev.tiller.protocol.routing.ShardLocation;
import dev.tiller.protocol.wire.AdminCursor;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.ShardAdminRequest;
import dev.tiller.protocol.wire.ShardAdminResponse;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Sends one read to all shards of a range in parallel. Owned by the loop. */
final class ShardFanOut {
  private static final int MAX_CONCURRENT_CALLS = 256;

  /**
   * {@code followsShard}: the table had a shard that ended at {@code startKey}, and is asked too.
   */
  private record Range(long startKey, long endKey, boolean followsShard) {}

  private final RoutingTable table;
  private final ClientCall<?> operation;
  private final ShardAdminRequest request;
  private final Consumer<ShardAdminResponse> visitor;
  private final Runnable onFinished;
  private final ArrayDeque<Range> waitingRanges = new ArrayDeque<>();
  private int callCount;
  private boolean answered;
  private Predicate<TillerException> failureFilter = failure -> false;

  /** {@code visitor} must meet the conditions of {@link ClientCall#afterTransientRead}. */
  ShardFanOut(
      RoutingTable table,
      ClientCall<?> operation,
      ShardAdminRequest.Builder request,
      Consumer<ShardAdminResponse> visitor,
      Runnable onFinished) {
    this.table = table;
    this.operation = operation;
    this.request = request.build();
    this.visitor = visitor;
    this.onFinished = onFinished;
  }

  /**
   * Continues past each shard whose failure {@code filter} accepts, provided that another has
   * answered.
   */
  ShardFanOut skipFailures(Predicate<TillerException> filter) {
    failureFilter = filter;
    return this;
  }

  void visitQueue(int queueId) {
    visitRange(RouteKeys.getQueueStart(queueId), RouteKeys.getQueueEnd(queueId));
  }

  void visitRange(long startKey, long endKey) {
    long routeKey = startKey;
    while (routeKey < endKey) {
      ShardLocation shard = table.findShard(routeKey);
      long nextKey = shard == null ? endKey : Math.min(endKey, shard.getEndKey());
      waitingRanges.add(new Range(routeKey, nextKey, routeKey != startKey));
      routeKey = nextKey;
    }
    if (callCount == 0 && waitingRanges.isEmpty()) {
      onFinished.run();
    }
    while (callCount < MAX_CONCURRENT_CALLS && !waitingRanges.isEmpty()) {
      callShard(waitingRanges.remove());
    }
  }

  private void callShard(Range range) {
    callCount++;
    ShardAdminRequest.Builder shardRequest =
        request.toBuilder().setCursor(AdminCursor.newBuilder().setRouteKey(range.startKey()));
    RetryingRequest.Callback callback =
        operation.afterTransientRead(response -> onResponse(range, response.getShardAdmin()));
    operation.callKey(
        range.startKey(),
        Request.newBuilder().setShardAdmin(shardRequest),
        (response, earlierOutcomeUnknown) -> {
          boolean skipped =
              response.hasFailure()
                  && answered
                  && failureFilter.test(Errors.toReadException(response.getFailure()));
          callback.onOutcome(
              skipped ? Response.getDefaultInstance() : response, earlierOutcomeUnknown);
        });
  }

  /** The cursor is within the range if the table has missed a split. */
  private void onResponse(Range range, ShardAdminResponse response) {
    callCount--;
    answered = true;
    ShardLocation shard = table.findShard(range.startKey());
    // After a merge, the predecessor's answer includes this range.
    if (!range.followsShard() || shard == null || shard.getStartKey() == range.startKey()) {
      visitor.accept(response);
    }
    visitRange(
        response.hasNextCursor() ? response.getNextCursor().getRouteKey() : range.endKey(),
        range.endKey());
  }
}
