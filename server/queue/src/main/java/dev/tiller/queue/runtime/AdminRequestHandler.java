package dev.tiller.queue.runtime;

import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.ShardAdminRequest;
import dev.tiller.shard.Principal;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Handles one type of {@link ShardAdminRequest}. The executor runs only if both checks pass.
 *
 * @param executor must end the call, with a response of at most one page
 */
public record AdminRequestHandler(
    ParameterCheck parameterCheck, AccessCheck accessCheck, Consumer<AdminCall> executor) {
  /** Validates a request. */
  public interface ParameterCheck {
    /** Returns the refusal, or null. */
    @Nullable Failure checkParameters(ShardAdminRequest request);
  }

  /** Authorizes a request. */
  public interface AccessCheck {
    /** Returns the refusal, or null. {@code queueId} is the queue of the request's cursor. */
    @Nullable Failure checkAccess(Principal principal, int queueId);
  }

  /** Creates a handler for a request whose parameters are all valid. */
  public AdminRequestHandler(AccessCheck accessCheck, Consumer<AdminCall> executor) {
    this(request -> null, accessCheck, executor);
  }
}
