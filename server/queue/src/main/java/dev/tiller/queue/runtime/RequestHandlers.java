package dev.tiller.queue.runtime;

import static com.google.common.base.Preconditions.checkState;

import dev.tiller.protocol.Limits;
import dev.tiller.protocol.Validation;
import dev.tiller.protocol.wire.AdminCursor;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.ShardAdminRequest;
import dev.tiller.shard.Call;
import dev.tiller.shard.Principal;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Passes each Protocol Buffers request of a queue shard to the handler of its type. */
public final class RequestHandlers {
  private final ShardRuntime runtime;
  private final Map<Request.BodyCase, Consumer<Call>> handlers =
      new EnumMap<>(Request.BodyCase.class);
  private final Map<ShardAdminRequest.BodyCase, AdminRequestHandler> adminHandlers =
      new EnumMap<>(ShardAdminRequest.BodyCase.class);

  /** Creates an empty registry. */
  public RequestHandlers(ShardRuntime runtime) {
    this.runtime = runtime;
    handlers.put(Request.BodyCase.SHARD_ADMIN, this::handleAdminCall);
  }

  /** Registers a handler, which must check the route key, the parameters and the rights itself. */
  public void addHandler(Request.BodyCase bodyCase, Consumer<Call> handler) {
    checkState(handlers.put(bodyCase, handler) == null, "%s has two handlers", bodyCase);
  }

  /** Registers the handler of an administrative request. */
  public void addAdminHandler(ShardAdminRequest.BodyCase bodyCase, AdminRequestHandler handler) {
    checkState(adminHandlers.put(bodyCase, handler) == null, "%s has two handlers", bodyCase);
  }

  /** Returns the check that the caller has {@code right} on the cursor's queue. */
  public AdminRequestHandler.AccessCheck requireQueueRight(Principal.Right right) {
    return (principal, queueId) -> runtime.checkAccess(principal, right, queueId);
  }

  /** Runs the handler of {@code call}, or refuses it. */
  public void handleCall(Call call) {
    Request.BodyCase bodyCase = call.getRequest().getBodyCase();
    Consumer<Call> handler = handlers.get(bodyCase);
    if (handler == null) {
      call.fail(FailureCode.INVALID_REQUEST, "a queue shard cannot handle " + bodyCase);
    } else {
      handler.accept(call);
    }
  }

  private void handleAdminCall(Call originalCall) {
    AdminCall call = new AdminCall(runtime, originalCall);
    AdminRequestHandler handler = adminHandlers.get(call.request.getBodyCase());
    Failure failure = checkCursor(call.cursor);
    if (failure == null && handler != null) {
      failure = handler.parameterCheck().checkParameters(call.request);
      if (failure == null) {
        failure = handler.accessCheck().checkAccess(call.principal, call.getQueueId());
      }
    }
    if (failure != null) {
      call.failImmediately(failure);
    } else if (handler == null) {
      originalCall.fail(FailureCode.INVALID_REQUEST, "the request has no body");
    } else {
      handler.executor().accept(call);
    }
  }

  private @Nullable Failure checkCursor(AdminCursor cursor) {
    Failure failure = runtime.checkRouteKey(cursor.getRouteKey());
    return failure != null
        ? failure
        : Validation.checkRange(
            "cursor size in bytes", cursor.getSuffix().size(), 0, 2 * Limits.MAX_KEY_BYTES);
  }
}
