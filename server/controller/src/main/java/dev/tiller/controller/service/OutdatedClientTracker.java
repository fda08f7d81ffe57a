package dev.tiller.controller.service;

import dev.tiller.controller.agent.OutdatedClients;
import dev.tiller.controller.wire.ClusterRecord;
import dev.tiller.transport.EventLoop;

/**
 * Stores whether any broker reports {@link OutdatedClients}, so that the delay of merges survives a
 * restart of all brokers. Needs feature level 4. Owned by the controller's loop.
 */
final class OutdatedClientTracker {
  private final MetadataStore store;
  private final ClusterObserver observer;
  private final EventLoop loop;
  private final long inheritedUntilMs;

  OutdatedClientTracker(MetadataStore store, ClusterObserver observer, EventLoop loop) {
    this.store = store;
    this.observer = observer;
    this.loop = loop;
    boolean isInherited = store.getMetadata().getCluster().getHasOutdatedClients();
    inheritedUntilMs = loop.getMonotonicMs() + (isInherited ? OutdatedClients.RETENTION_MS : 0);
  }

  /** Returns whether such a client may be running, and stores a change of the result. */
  boolean pollClients() {
    boolean mayRun = observer.hasOutdatedClients() || loop.getMonotonicMs() < inheritedUntilMs;
    ClusterRecord cluster = store.getMetadata().getCluster();
    if (mayRun != cluster.getHasOutdatedClients()) {
      store.putCluster(cluster.toBuilder().setHasOutdatedClients(mayRun));
    }
    return mayRun;
  }
}
