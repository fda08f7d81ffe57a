package dev.tiller.protocol.routing;

import dev.tiller.protocol.wire.Response;

/**
 * Receives a request's partial responses and then exactly one final response, on the caller's loop
 * and never inline. A lost connection yields {@code OUTCOME_UNKNOWN}, or {@code UNAVAILABLE} if the
 * request was never written.
 */
public interface ResponseHandler {
  /** Receives a response. Its {@code bytes} fields are slices of a whole frame. */
  void onResponse(Response response);
}
