package dev.tiller.protocol;

import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Response;

/** Creates and classifies failures. */
public final class Failures {
  /** Refuses a request on a connection whose token has been revoked. */
  public static final Failure TOKEN_REVOKED =
      create(FailureCode.UNAUTHENTICATED, "the token was revoked");

  private Failures() {}

  /** Creates a failure. */
  public static Failure create(FailureCode code, String detail) {
    return Failure.newBuilder().setCode(code).setDetail(detail).build();
  }

  /** Creates a final response that carries a failure. */
  public static Response.Builder createResponse(FailureCode code, String detail) {
    return Response.newBuilder().setFailure(create(code, detail));
  }

  /** Refuses a request that needs a cluster at a broker that has none. */
  public static Failure createNoCluster(String address) {
    return create(
        FailureCode.UNAVAILABLE,
        "broker %s has not joined a cluster; run \"tiller cluster init\" or check its seed addresses"
            .formatted(address));
  }

  /** Refuses a connection to another cluster. The expected broker may return to the address. */
  public static Failure createOtherCluster(String clusterId, String expectedClusterId) {
    return create(
        FailureCode.UNAVAILABLE,
        "the broker belongs to cluster %s, but the caller to cluster %s"
            .formatted(clusterId, expectedClusterId));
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
