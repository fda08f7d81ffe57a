package dev.tiller.client.internal.admin;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.tiller.client.ErrorCode;
import dev.tiller.client.TillerException;
import dev.tiller.client.admin.Page;
import dev.tiller.client.internal.Operation;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.AdminCursor;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.ShardAdminRequest;
import dev.tiller.protocol.wire.ShardAdminResponse;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads one {@link Page} of a queue from as many responses as it takes. Owned by the loop. */
final class PageReader<T> {
  private final Operation<Page<T>> operation;
  private final IntFunction<ShardAdminRequest.Builder> requestFactory;
  private final Function<ShardAdminResponse, Stream<T>> itemGetter;
  private final int maxCount;
  private long remainingBytes;
  private final List<T> items = new ArrayList<>();

  /** {@code requestFactory} creates the request for the first items, given their number. */
  PageReader(
      Operation<Page<T>> operation,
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
    AdminCursor firstCursor = requestFactory.apply(maxCount).getCursor();
    AdminCursor position = resolveCursor(operation, cursor, firstCursor);
    if (position != null) {
      requestItems(position);
    }
  }

  /**
   * Parses {@code cursor}, whose default is {@code firstCursor}. Fails {@code operation} and
   * returns null if it is malformed or belongs to another queue.
   */
  static @Nullable AdminCursor resolveCursor(
      Operation<?> operation, @Nullable String cursor, AdminCursor firstCursor) {
    AdminCursor position = cursor == null || cursor.isEmpty() ? firstCursor : parseCursor(cursor);
    if (position == null
        || RouteKeys.getQueueId(position.getRouteKey())
            != RouteKeys.getQueueId(firstCursor.getRouteKey())) {
      operation.fail(
          new TillerException(
              ErrorCode.INVALID_REQUEST, "the cursor is not from a page of this queue"));
      return null;
    }
    return position;
  }

  static String formatCursor(AdminCursor cursor) {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(cursor.toByteArray());
  }

  private void requestItems(AdminCursor cursor) {
    ShardAdminRequest.Builder request =
        requestFactory.apply(maxCount - items.size()).setCursor(cursor);
    operation.callKey(
        cursor.getRouteKey(),
        Request.newBuilder().setShardAdmin(request),
        operation.afterRead(response -> onResponse(response.getShardAdmin())));
  }

  private void onResponse(ShardAdminResponse response) {
    itemGetter.apply(response).forEach(items::add);
    remainingBytes -= response.getSerializedSize();
    if (!response.hasNextCursor()) {
      operation.complete(new Page<>(List.copyOf(items), null));
    } else if (items.size() >= maxCount
        || (!items.isEmpty() && (remainingBytes <= 0 || operation.getRetention().isFull()))) {
      operation.complete(new Page<>(List.copyOf(items), formatCursor(response.getNextCursor())));
    } else {
      operation.restartTimeout();
      requestItems(response.getNextCursor());
    }
  }

  private static @Nullable AdminCursor parseCursor(String cursor) {
    try {
      return AdminCursor.parseFrom(Base64.getUrlDecoder().decode(cursor));
    } catch (IllegalArgumentException | InvalidProtocolBufferException exception) {
      return null;
    }
  }
}
