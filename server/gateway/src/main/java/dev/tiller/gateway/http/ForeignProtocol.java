package dev.tiller.gateway.http;

import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.ext.web.RoutingContext;
import org.jspecify.annotations.Nullable;

/** The conventions of a route that follows another product's API. Must be thread-safe. */
public interface ForeignProtocol {
  /** Returns the caller's token, or throws the refusal. */
  String readToken(HttpServerRequest request);

  /** Adds the headers of every response, with the content type of its JSON. */
  void addHeaders(HttpServerResponse response);

  /**
   * Sets the status and the headers of a failure's response, and returns the value to send as JSON.
   */
  Object formatFailure(HttpServerRequest request, @Nullable Throwable failure);

  /** Returns the protocol of the request's route, or null for Tiller's own. */
  static @Nullable ForeignProtocol findProtocol(RoutingContext context) {
    return context.get(ForeignProtocol.class.getName());
  }
}
