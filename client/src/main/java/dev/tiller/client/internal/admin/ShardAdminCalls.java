package dev.tiller.client.internal.admin;

import dev.tiller.client.internal.ClientCall;
import dev.tiller.protocol.routing.RetryingRequest;
import dev.tiller.protocol.wire.AdminCursor;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.ShardAdminRequest;
import dev.tiller.protocol.wire.ShardAdminResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Sends administrative requests to queue shards and follows their cursors. Called on the loop. */
final class ShardAdminCalls {
  private ShardAdminCalls() {}

  /** Starts a request whose cursor is at {@code routeKey}. */
  static ShardAdminRequest.Builder createRequest(long routeKey) {
    return ShardAdminRequest.newBuilder().setCursor(AdminCursor.newBuilder().setRouteKey(routeKey));
  }

  /** Makes a request that has an effect and no result, and ends the operation. */
  static void writeShard(ClientCall<Void> operation, ShardAdminRequest.Builder request) {
    callShard(operation, request, operation.afterWrite(response -> operation.complete(null)));
  }

  /**
   * Reads pages until the last one or until {@code maxCount} items, and passes the items on. Unless
   * {@code maxCount} is the largest integer, a full response budget also ends the list.
   */
  static <T> void collectPages(
      ClientCall<?> operation,
      ShardAdminRequest.Builder request,
      Function<ShardAdminResponse, List<T>> itemGetter,
      int maxCount,
      Consumer<Stream<T>> nextStep) {
    List<T> items = new ArrayList<>();
    visitPages(
        operation,
        request,
        page -> {
          items.addAll(itemGetter.apply(page));
          return maxCount == Integer.MAX_VALUE
              || items.isEmpty()
              || (items.size() < maxCount && !operation.getRetention().isFull());
        },
        () -> nextStep.accept(items.stream().limit(maxCount)));
  }

  /** Repeats a request with each next cursor while {@code visitor} returns true. */
  private static void visitPages(
      ClientCall<?> operation,
      ShardAdminRequest.Builder request,
      Predicate<ShardAdminResponse> visitor,
      Runnable nextStep) {
    Consumer<Response> pageHandler =
        response -> {
          ShardAdminResponse page = response.getShardAdmin();
          if (visitor.test(page) && page.hasNextCursor()) {
            operation.restartTimeout();
            visitPages(operation, request.setCursor(page.getNextCursor()), visitor, nextStep);
          } else {
            nextStep.run();
          }
        };
    callShard(operation, request, operation.afterRead(pageHandler));
  }

  private static void callShard(
      ClientCall<?> operation,
      ShardAdminRequest.Builder request,
      RetryingRequest.Callback callback) {
    operation.callKey(
        request.getCursor().getRouteKey(), Request.newBuilder().setShardAdmin(request), callback);
  }
}
