package dev.tiller.queue.runtime;

import com.google.protobuf.Message;
import dev.tiller.protocol.Failures;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.AdminCursor;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.QueueDescriptor;
import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.ShardAdminRequest;
import dev.tiller.protocol.wire.ShardAdminResponse;
import dev.tiller.protocol.wire.Ticket;
import dev.tiller.shard.AuditLog;
import dev.tiller.shard.Call;
import dev.tiller.shard.Principal;
import dev.tiller.shard.RowKey;
import org.jspecify.annotations.Nullable;

/** A {@link ShardAdminRequest} whose cursor lies in this shard, and its response so far. */
public final class AdminCall {
  public final ShardAdminRequest request;
  public final AdminCursor cursor;
  public final Ticket ticket;
  public final Principal principal;
  public final ShardAdminResponse.Builder response = ShardAdminResponse.newBuilder();
  private final ShardRuntime runtime;
  public final Call call;

  /** Wraps {@code call}. */
  public AdminCall(ShardRuntime runtime, Call call) {
    this.runtime = runtime;
    this.call = call;
    request = call.getRequest().getShardAdmin();
    cursor = request.getCursor();
    ticket = call.getRequest().getTicket();
    principal = call.getPrincipal();
  }

  public long getRouteKey() {
    return cursor.getRouteKey();
  }

  public int getQueueId() {
    return RouteKeys.getQueueId(cursor.getRouteKey());
  }

  /** Returns the key of {@code table} at which the cursor stands. */
  public RowKey getCursorKey(int table) {
    return new RowKey(table, cursor.getRouteKey(), cursor.getSuffix());
  }

  /** Returns the size of the page for a request's {@code maxCount}, where 0 selects the largest. */
  public int getPageCount(int maxCount) {
    int pageRows = runtime.sizes.pageRows();
    return maxCount > 0 ? Math.min(maxCount, pageRows) : pageRows;
  }

  /**
   * Continues at {@code nextKey}. If that is null, continues in the next shard unless this one
   * reaches {@code endKey}.
   */
  public void setNextCursor(@Nullable RowKey nextKey, long endKey) {
    if (nextKey != null) {
      response.getNextCursorBuilder().setRouteKey(nextKey.routeKey()).setSuffix(nextKey.suffix());
    } else if (runtime.range.end() < endKey) {
      response.getNextCursorBuilder().setRouteKey(runtime.range.end());
    }
  }

  /** Logs a change in the open batch. */
  public void logChange(String action, Message parameters) {
    AuditLog.recordChange(runtime.store, principal, action, parameters);
  }

  /** Logs a change to the cursor's queue. */
  public void logQueueChange(String action, Message parameters) {
    QueueDescriptor queue = runtime.catalog.findQueue(getQueueId());
    logChange(
        "%s queue=%s shard=%d"
            .formatted(action, queue == null ? getQueueId() : queue.getName(), runtime.shardId),
        parameters);
  }

  /** Logs a step that has moved or deleted {@code messageCount} messages, unless that is 0. */
  public void logMessageCount(String action, long messageCount, Message parameters) {
    if (messageCount > 0) {
      logQueueChange(action + " count=" + messageCount, parameters);
    }
  }

  /** Sends the response once the open batch has committed. */
  public void respondAfterCommit() {
    runtime.respondAfterCommit(call, Response.newBuilder().setShardAdmin(response));
  }

  /** Sends a refusal once the open batch has committed. */
  public void failAfterCommit(FailureCode code, String detail) {
    runtime.failAfterCommit(call, Failures.create(code, detail));
  }

  /** Sends a refusal that does not depend on replicated state. */
  public void failImmediately(Failure failure) {
    call.fail(failure);
  }
}
