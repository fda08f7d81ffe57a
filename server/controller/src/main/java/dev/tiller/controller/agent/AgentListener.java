package dev.tiller.controller.agent;

import dev.tiller.protocol.wire.Routing;

/** Receives a control agent's events, on the agent's loop. */
public interface AgentListener {
  /** Reports the broker's identity, once, directly before the agent starts the replicas. */
  void onJoined(String clusterId, int brokerId);

  /** Reports a new value of {@link ControlAgent#getRouting}. */
  void onRoutingChanged(Routing routing);

  /** Reports, once, that an operator removed this broker from the cluster. It should shut down. */
  void onRemoved();

  /** Reports, once, that the storage hangs and that no shard needs this broker. It must halt. */
  void onStorageHung(long hangMs);
}
