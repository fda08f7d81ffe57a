package dev.tiller.gateway;

import io.vertx.core.Future;
import io.vertx.core.Handler;
import io.vertx.core.Vertx;
import io.vertx.ext.web.RoutingContext;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * Answers a route that needs no token with one computation at a time. Requests that arrive during a
 * computation share the next one, so no result predates its request. A request is dropped when its
 * connection closes, so the limit on connections bounds those that wait. Thread-safe.
 */
final class SharedResultHandler<T> implements Handler<RoutingContext> {
  private final Function<Vertx, Future<T>> computation;
  private final BiConsumer<RoutingContext, T> responder;
  private Set<RoutingContext> currentRequests = new HashSet<>();
  private Set<RoutingContext> nextRequests = new HashSet<>();
  private boolean computing;

  SharedResultHandler(
      Function<Vertx, Future<T>> computation, BiConsumer<RoutingContext, T> responder) {
    this.computation = computation;
    this.responder = responder;
  }

  @Override
  public void handle(RoutingContext request) {
    request.addEndHandler(unused -> removeRequest(request));
    synchronized (this) {
      nextRequests.add(request);
    }
    startComputation(request.vertx());
  }

  private synchronized void removeRequest(RoutingContext request) {
    currentRequests.remove(request);
    nextRequests.remove(request);
  }

  private void startComputation(Vertx vertx) {
    synchronized (this) {
      if (computing || nextRequests.isEmpty()) {
        return;
      }
      computing = true;
      currentRequests = nextRequests;
      nextRequests = new HashSet<>();
    }
    Future.succeededFuture(vertx)
        .compose(computation)
        .onComplete(
            result -> {
              List<RoutingContext> requests = finishComputation();
              startComputation(vertx);
              for (RoutingContext request : requests) {
                if (result.succeeded()) {
                  responder.accept(request, result.result());
                } else {
                  request.fail(result.cause());
                }
              }
            });
  }

  private synchronized List<RoutingContext> finishComputation() {
    List<RoutingContext> requests = List.copyOf(currentRequests);
    currentRequests.clear();
    computing = false;
    return requests;
  }
}
