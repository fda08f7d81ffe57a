package dev.tiller.controller.agent;

import dev.tiller.controller.wire.InternalRequest;
import dev.tiller.controller.wire.JoinCluster;
import dev.tiller.protocol.wire.Failure;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Obtains an ID for a broker with an empty data directory. It never creates a replica: the shards'
 * leaders do that by snapshot. Owned by the agent's loop.
 */
final class ClusterJoiner {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClusterJoiner.class);

  /** Each attempt starts with the next seed, so a prime lets the lines name all of them. */
  private static final int ATTEMPTS_PER_LOG_LINE = 41;

  private final AgentContext context;
  private final MetadataSynchronizer synchronizer;
  private int discoveryCount;
  private int failedAttemptCount;

  ClusterJoiner(AgentContext context, MetadataSynchronizer synchronizer) {
    this.context = context;
    this.synchronizer = synchronizer;
  }

  /** Tries until the broker has an ID, which a bootstrap order may also supply. */
  void joinCluster() {
    if (context.membership().hasAssignedId()) {
      return;
    }
    if (context.getClusterId().isEmpty()) {
      new ClusterDiscovery(context, this::onRefreshed).querySeeds(discoveryCount++);
    } else {
      synchronizer.refreshFromPeer(this::onRefreshed);
    }
  }

  private void onRefreshed(@Nullable Failure failure) {
    if (failure != null) {
      scheduleRetry(failure);
    } else if (!context.membership().hasAssignedId()) {
      registerWithController();
    }
  }

  /** Asks the controller first, because a peer may list an ID that has since been removed. */
  private void registerWithController() {
    JoinCluster.Builder join =
        JoinCluster.newBuilder()
            .setClusterId(context.getClusterId())
            .setAddress(context.configuration().address())
            .setZone(context.configuration().zone());
    context
        .client()
        .getController()
        .sendRequest(
            InternalRequest.newBuilder().setJoinCluster(join),
            response -> synchronizer.refreshFromController(this::adoptIdOrRetry),
            this::adoptIdOrRetry);
  }

  private void adoptIdOrRetry(@Nullable Failure failure) {
    if (!context.membership().adoptListedId(!synchronizer.isVerified())) {
      scheduleRetry(failure);
    }
  }

  private void scheduleRetry(@Nullable Failure failure) {
    if (failure != null && failedAttemptCount++ % ATTEMPTS_PER_LOG_LINE == 0) {
      LOGGER.info(
          "Waiting for cluster init or for a seed to join through: {}", failure.getDetail());
    }
    context.getLoop().schedule(context.getSettings().heartbeatIntervalMs() / 2, this::joinCluster);
  }
}
