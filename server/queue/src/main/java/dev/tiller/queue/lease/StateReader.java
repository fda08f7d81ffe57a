package dev.tiller.queue.lease;

import com.google.protobuf.ByteString;
import dev.tiller.protocol.Failures;
import dev.tiller.protocol.Limits;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.Validation;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.ReadState;
import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.StateResult;
import dev.tiller.queue.outbox.Outbox;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.Call;
import dev.tiller.shard.Principal;
import dev.tiller.shard.RowKey;
import org.jspecify.annotations.Nullable;

/** Answers linearizable reads of a key's state. */
public final class StateReader {
  private final ShardRuntime runtime;
  private final Outbox outbox;

  /** Creates a reader. */
  public StateReader(ShardRuntime runtime, Outbox outbox) {
    this.runtime = runtime;
    this.outbox = outbox;
  }

  /**
   * Handles a {@link ReadState}. The commit of the open batch proves leadership, and the reply then
   * waits until the commit that wrote the state is complete.
   */
  public void onReadState(Call call) {
    ReadState request = call.getRequest().getReadState();
    Failure failure = checkRequest(call.getPrincipal(), request);
    if (failure != null) {
      call.fail(failure);
      return;
    }
    RowKey owner = new RowKey(Tables.KEY, request.getRouteKey(), request.getKey());
    // The outputs of a prepared commit may already be visible.
    outbox.getPrepares().answerWhenDecided(owner, call, () -> readState(call, owner));
  }

  private void readState(Call call, RowKey owner) {
    runtime.store.afterCommit(
        () ->
            runtime.store.get(
                owner.withTable(Tables.STATE), state -> onStateRead(call, owner, state)));
  }

  private void onStateRead(Call call, RowKey owner, @Nullable ByteString state) {
    int queueId = RouteKeys.getQueueId(owner.routeKey());
    if (runtime.catalog.isDeleted(queueId)) {
      // The row may have been deleted with its queue, which must not look like an absent state.
      call.fail(ShardRuntime.createQueueNotFound(queueId));
    } else {
      outbox.answerWhenStored(owner, call, () -> sendState(call, state));
    }
  }

  private @Nullable Failure checkRequest(Principal principal, ReadState request) {
    ByteString key = request.getKey();
    int queueId = RouteKeys.getQueueId(request.getRouteKey());
    Failure failure = runtime.checkRouteKey(request.getRouteKey());
    if (failure == null) {
      failure = Validation.checkRange("key size in bytes", key.size(), 1, Limits.MAX_KEY_BYTES);
    }
    if (failure == null && request.getRouteKey() != RouteKeys.ofKey(queueId, key)) {
      failure =
          Failures.create(
              FailureCode.INVALID_REQUEST,
              "route_key " + request.getRouteKey() + " does not match the key");
    }
    return failure != null ? failure : runtime.checkStateAccess(principal, queueId);
  }

  private static void sendState(Call call, @Nullable ByteString state) {
    StateResult.Builder result = StateResult.newBuilder();
    call.respond(Response.newBuilder().setState(state == null ? result : result.setState(state)));
  }
}
