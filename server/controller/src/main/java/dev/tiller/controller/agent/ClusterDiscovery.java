package dev.tiller.controller.agent;

import dev.tiller.controller.metadata.ClusterMetadata;
import dev.tiller.controller.metadata.MetadataUpdate;
import dev.tiller.protocol.Failures;
import dev.tiller.protocol.wire.FailureCode;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to fill an empty metadata cache from the seeds, which binds the process to a cluster.
 * Another cluster may have reused a seed's address. So it chooses the first cluster that lists this
 * broker's address, or else the cluster of all seeds that answer. Owned by the agent's loop.
 */
final class ClusterDiscovery {
  private final AgentContext context;
  private final MetadataSynchronizer.Callback callback;
  private final List<String> seedAddresses;
  private final Set<String> pendingAddresses;
  private final Map<String, String> clusterIdsByAddress = new TreeMap<>();
  private @Nullable MetadataUpdate lastUpdate;
  private boolean finished;

  ClusterDiscovery(AgentContext context, MetadataSynchronizer.Callback callback) {
    this.context = context;
    this.callback = callback;
    seedAddresses =
        context.configuration().seedAddresses().stream()
            .filter(address -> !address.equals(context.configuration().address()))
            .distinct()
            .toList();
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
    clusterIdsByAddress.put(address, metadata.getCluster().getClusterId());
    lastUpdate = update;
    if (!finished && metadata.findBrokerId(context.configuration().address()) != 0) {
      adoptCluster(update);
    }
    onQueryEnded(address);
  }

  private void onQueryEnded(String address) {
    pendingAddresses.remove(address);
    if (finished || lastUpdate == null || !pendingAddresses.isEmpty()) {
      return;
    }
    if (Set.copyOf(clusterIdsByAddress.values()).size() == 1) {
      adoptCluster(lastUpdate);
    } else {
      callback.onRefreshed(
          Failures.create(
              FailureCode.CONFLICT,
              "the seeds belong to different clusters: " + clusterIdsByAddress));
    }
  }

  private void adoptCluster(MetadataUpdate update) {
    finished = true;
    // A bootstrap order may have filled the cache during the queries.
    if (context.getClusterId().isEmpty()) {
      context.membership().applyUpdate(update);
    }
    clusterIdsByAddress.forEach(
        (address, clusterId) -> {
          if (!clusterId.equals(context.getClusterId())) {
            // Its handshake had no cluster ID, so the other cluster would keep answering on it.
            context.client().closeConnection(address);
          }
        });
    callback.onRefreshed(null);
  }
}
