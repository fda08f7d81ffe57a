package dev.tiller.gateway.http;

import dev.tiller.client.ErrorCode;
import dev.tiller.client.TillerException;
import io.vertx.core.Handler;
import io.vertx.ext.web.RoutingContext;
import java.util.function.Supplier;

/** Names the cluster in each response, and refuses a request that names another cluster. */
public record ClusterGuard(Supplier<String> clusterId) implements Handler<RoutingContext> {
  private static final String HEADER = "Tiller-Cluster-Id";

  @Override
  public void handle(RoutingContext context) {
    String ownId = clusterId.get();
    if (!ownId.isEmpty()) {
      context.response().putHeader(HEADER, ownId);
    }
    if (!context.request().headers().getAll(HEADER).stream().allMatch(ownId::equalsIgnoreCase)) {
      throw new TillerException(
          ErrorCode.UNAVAILABLE,
          "the broker does not belong to the cluster in the " + HEADER + " header");
    }
    context.next();
  }
}
