package dev.tiller.protocol;

import dev.tiller.protocol.wire.CommitResult;
import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.SendResult;

/** The most frequent responses, which are encoded and decoded without allocation. */
public final class Responses {
  /** A success without a result. */
  public static final Response EMPTY = Response.getDefaultInstance();

  public static final Response COMMITTED =
      Response.newBuilder().setCommit(CommitResult.getDefaultInstance()).build();

  /** A send had no duplicates and was not throttled. */
  public static final Response SENT =
      Response.newBuilder().setSend(SendResult.getDefaultInstance()).build();

  private Responses() {}
}
