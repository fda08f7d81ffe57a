package dev.tiller.protocol;

import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Response;

/** Creates and classifies failures. */
public final class Failures {
  private Failures() {}

  /** Creates a failure. */
  public static Failure create(FailureCode code, String detail) {
    return Failure.newBuilder().setCode(code).setDetail(detail).build();
  }

  /** Creates a final response that carries a failure. */
  public static Response.Builder createResponse(FailureCode code, String detail) {
    return Response.newBuilder().setFailure(create(code, detail));
  }

  /** Returns whether the same request may succeed later. */
  public static boolean isRetriable(FailureCode code) {
    return switch (code) {
      case OUTCOME_UNKNOWN, UNAVAILABLE, OVERLOADED, NOT_LEADER, WRONG_SHARD, STALE_METADATA ->
          true;
      default -> false;
    };
  }
}
