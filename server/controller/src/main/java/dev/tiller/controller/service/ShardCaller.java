package dev.tiller.controller.service;

import dev.tiller.protocol.routing.ResponseHandler;
import dev.tiller.protocol.wire.Request;

/** How the controller reaches the leaders of queue shards. Used on the controller's loop. */
public interface ShardCaller {
  /** Makes one attempt of a request at the probable leader of {@code routeKey}'s shard. */
  void sendToKey(long routeKey, Request.Builder request, ResponseHandler handler);
}
