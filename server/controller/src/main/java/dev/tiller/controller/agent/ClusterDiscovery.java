package dev.tiller.controller.agent;

import dev.tiller.controller.RequestChecks;
import dev.tiller.controller.metadata.ClusterMetadata;
import dev.tiller.controller.metadata.MetadataUpdate;
import dev.tiller.protocol.Failures;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to fill an empty metadata cache from the seeds, which binds the process to a cluster.
 * Another cluster may have reused a seed's address. So it chooses the configured cluster, or
 * without one the only one that lists this broker's address, or else that of a majority of the
 * other seeds. Owned by the agent's loop.
 */
final class ClusterDiscovery {
  private final AgentContext context;
  private final MetadataSynchronizer.Callback callback;
  private final String expectedClusterId;
  private final List<String> seedAddresses;
  private final Set<String> pendingAddresses;
  private final Map<String, String> clusterIdsByAddress = new TreeMap<>();
  private final Map<String, MetadataUpdate> updatesByClusterId = new TreeMap<>();
  private final Map<String, MetadataUpdate> listingUpdatesByClusterId = new TreeMap<>();
  private boolean finished;

  ClusterDiscovery(AgentContext context, MetadataSynchronizer.Callback callback) {
    this.context = context;
    this.callback = callback;
    expectedClusterId = context.configuration().clusterId();
    seedAddresses = context.configuration().listOtherSeeds();
    pendingAddresses = new HashSet<>(seedAddresses);
  }

  /** Asks one seed first, so that brokers that await cluster init do not each poll every seed. */
  void querySeeds(int attemptIndex) {
    if (seedAddresses.isEmpty()) {
      callback.onRefreshed(Failures.create(FailureCode.UNAVAILABLE, "no other broker is known"));
      return;
    }
    String firstAddress = seedAddresses.get(Math.floorMod(attemptIndex, seedAddresses.size()));
    ControlClient client = context.client();
    client.fetchMetadata(
        client.getAgent(firstAddress),
        0,
        update -> {
          onMetadata(firstAddress, update);
          if (!finished) {
            seedAddresses.stream().filter(pendingAddresses::contains).forEach(this::querySeed);
          }
        },
        callback::onRefreshed);
  }

  private void querySeed(String address) {
    ControlClient client = context.client();
    client.fetchMetadata(
        client.getAgent(address),
        0,
        update -> onMetadata(address, update),
        failure -> {
          // Another cluster has answered after the choice.
          if (failure.getCode() == FailureCode.CONFLICT) {
            client.closeConnection(address);
          }
          onQueryEnded(address);
        });
  }

  private void onMetadata(String address, MetadataUpdate update) {
    ClusterMetadata metadata = ClusterMetadata.fromRecords(update.records());
    String clusterId = metadata.getCluster().getClusterId();
    clusterIdsByAddress.put(address, clusterId);
    updatesByClusterId.put(clusterId, update);
    if (!finished && expectedClusterId.equals(clusterId)) {
      adoptCluster(update);
    } else if (expectedClusterId.isEmpty()
        && metadata.findBrokerId(context.configuration().address()) != 0) {
      listingUpdatesByClusterId.putIfAbsent(clusterId, update);
      // The other seeds may show a second such cluster, but a silent one must not delay the join
      // until its connect fails.
      context
          .getLoop()
          .schedule(
              context.configuration().routerSettings().silenceTimeoutMs(), this::chooseCluster);
    }
    onQueryEnded(address);
  }

  private void onQueryEnded(String address) {
    pendingAddresses.remove(address);
    if (pendingAddresses.isEmpty()) {
      chooseCluster();
    }
  }

  private void chooseCluster() {
    if (finished) {
      return;
    }
    if (!expectedClusterId.isEmpty()) {
      refuseJoin(
          "cluster-id is %s but the seeds that answer belong to %s"
              .formatted(expectedClusterId, clusterIdsByAddress));
      return;
    }
    if (listingUpdatesByClusterId.size() > 1) {
      refuseJoin(
          "several clusters list this broker's address: the seeds belong to %s; set cluster-id"
              .formatted(clusterIdsByAddress));
      return;
    }
    if (!listingUpdatesByClusterId.isEmpty()) {
      adoptCluster(listingUpdatesByClusterId.values().iterator().next());
      return;
    }
    for (Map.Entry<String, MetadataUpdate> entry : updatesByClusterId.entrySet()) {
      if (2 * Collections.frequency(clusterIdsByAddress.values(), entry.getKey())
          > seedAddresses.size()) {
        adoptCluster(entry.getValue());
        return;
      }
    }
    refuseJoin(
        "no cluster has a majority of the %d other seeds: %s; start them, or set cluster-id"
            .formatted(seedAddresses.size(), clusterIdsByAddress));
  }

  private void adoptCluster(MetadataUpdate update) {
    // A bootstrap order may have filled the cache during the queries.
    if (!context.getClusterId().isEmpty()) {
      finishAttempt(null);
      return;
    }
    Failure refusal =
        RequestChecks.checkJoinAllowed(ClusterMetadata.fromRecords(update.records()).getCluster());
    if (refusal == null) {
      context.membership().applyUpdate(update);
    }
    finishAttempt(refusal);
  }

  private void refuseJoin(String reason) {
    finishAttempt(Failures.create(FailureCode.CONFLICT, reason));
  }

  private void finishAttempt(@Nullable Failure failure) {
    finished = true;
    clusterIdsByAddress.forEach(
        (address, clusterId) -> {
          if (!clusterId.equals(context.getClusterId())) {
            // Its handshake had no cluster ID, so the other cluster would keep answering on it.
            context.client().closeConnection(address);
          }
        });
    callback.onRefreshed(failure);
  }
}
