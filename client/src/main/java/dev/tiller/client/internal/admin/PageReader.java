package dev.tiller.client.internal.admin;

import dev.tiller.client.TillerException;
import dev.tiller.client.admin.Page;
import dev.tiller.client.internal.ClientCall;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.AdminCursor;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.ShardAdminRequest;
import dev.tiller.protocol.wire.ShardAdminResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads one {@link Page} of a queue from as many responses as it takes. Owned by the loop. */
final class PageReader<T> {
  private final ClientCall<Page<T>> operation;
  private final IntFunction<ShardAdminRequest.Builder> requestFactory;
  private final Function<ShardAdminResponse, Stream<T>> itemGetter;
  private final int maxCount;
  private long remainingBytes;
  private final List<T> items = new ArrayList<>();

  /** {@code requestFactory} creates the request for the first items, given their number. */
  PageReader(
      ClientCall<Page<T>> operation,
      IntFunction<ShardAdminRequest.Builder> requestFactory,
      Function<ShardAdminResponse, Stream<T>> itemGetter,
      int maxCount,
      long maxBytes) {
    this.operation = operation;
    this.requestFactory = requestFactory;
    this.itemGetter = itemGetter;
    this.maxCount = maxCount;
    remainingBytes = maxBytes;
  }

  /** Ends the operation with the page at {@code cursor}, or with the first one if that is null. */
  void readPage(@Nullable String cursor) {
    ShardAdminRequest.Builder request = requestFactory.apply(maxCount);
    AdminCursor position =
        resolveCursor(operation, cursor, request.getCursor(), Cursors.computeRequestType(request));
    if (position != null) {
      requestItems(position);
    }
  }

  /**
   * Parses {@code cursor}, whose default is {@code firstCursor}. Fails {@code operation} and
   * returns null if {@link Cursors#parseCursor} refuses it.
   */
  static @Nullable AdminCursor resolveCursor(
      ClientCall<?> operation, @Nullable String cursor, AdminCursor firstCursor, int requestType) {
    if (cursor == null || cursor.isEmpty()) {
      return firstCursor;
    }
    try {
      return Cursors.parseCursor(
          cursor, RouteKeys.getQueueId(firstCursor.getRouteKey()), requestType);
    } catch (TillerException refusal) {
      operation.fail(refusal);
      return null;
    }
  }

  private void requestItems(AdminCursor cursor) {
    ShardAdminRequest.Builder request =
        requestFactory.apply(maxCount - items.size()).setCursor(cursor);
    operation.callKey(
        cursor.getRouteKey(),
        Request.newBuilder().setShardAdmin(request),
        operation.afterRead(
            response -> onResponse(response.getShardAdmin(), Cursors.computeRequestType(request))));
  }

  private void onResponse(ShardAdminResponse response, int requestType) {
    itemGetter.apply(response).forEach(items::add);
    remainingBytes -= response.getSerializedSize();
    if (!response.hasNextCursor()) {
      operation.complete(new Page<>(List.copyOf(items), null));
    } else if (items.size() >= maxCount
        || (!items.isEmpty() && (remainingBytes <= 0 || operation.getRetention().isFull()))) {
      operation.complete(
          new Page<>(
              List.copyOf(items), Cursors.formatCursor(response.getNextCursor(), requestType)));
    } else {
      operation.restartTimeout();
      requestItems(response.getNextCursor());
    }
  }
}
