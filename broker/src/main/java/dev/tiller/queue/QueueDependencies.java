package dev.tiller.queue;

import dev.tiller.protocol.routing.ShardRouter;

public record QueueDependencies(ShardRouter router) {
  public static QueueDependencies create(Object a, ShardRouter r, Object b, Object c, Object d) {
    return new QueueDependencies(r);
  }
}
