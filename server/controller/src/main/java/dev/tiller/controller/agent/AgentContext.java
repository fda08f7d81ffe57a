package dev.tiller.controller.agent;

import dev.tiller.controller.ControlSettings;
import dev.tiller.controller.RefusalException;
import dev.tiller.controller.metadata.ClusterMetadata;
import dev.tiller.protocol.Failures;
import dev.tiller.transport.EventLoop;

/** What the parts of one control agent share. */
record AgentContext(
    AgentConfiguration configuration,
    AgentEnvironment environment,
    ClusterMetadata metadata,
    Membership membership,
    ControlClient client) {
  EventLoop getLoop() {
    return environment.loop();
  }

  ControlSettings getSettings() {
    return configuration.settings();
  }

  /**
   * Returns the ID of the cluster that the broker belongs to or is joining, or the empty string.
   */
  String getClusterId() {
    return metadata.getCluster().getClusterId();
  }

  /** Returns the refusal of a request that needs a cluster. */
  RefusalException createNoClusterRefusal() {
    return new RefusalException(Failures.createNoCluster(configuration.address()));
  }
}
