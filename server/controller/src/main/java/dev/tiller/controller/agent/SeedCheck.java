package dev.tiller.controller.agent;

import dev.tiller.controller.metadata.ClusterMetadata;
import dev.tiller.controller.metadata.MetadataUpdate;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Determines once whether a seed belongs to another cluster that lists this broker's address. The
 * broker may then have joined the wrong cluster after its disk was replaced, while its own still
 * lacks its replicas. Owned by the agent's loop.
 */
final class SeedCheck {
  private final AgentContext context;
  private final ControlClient client;
  private final Set<String> pendingAddresses;
  private final Consumer<Optional<String>> callback;
  private Optional<String> fault = Optional.empty();

  private SeedCheck(
      AgentContext context, List<String> addresses, Consumer<Optional<String>> callback) {
    this.context = context;
    this.callback = callback;
    client = context.client().createUnboundClient();
    pendingAddresses = new HashSet<>(addresses);
  }

  /** Passes the fault, if any, to {@code callback}. A configured cluster ID needs no check. */
  static void checkSeeds(AgentContext context, Consumer<Optional<String>> callback) {
    List<String> unlistedSeeds =
        context.configuration().listOtherSeeds().stream()
            .filter(address -> context.metadata().findBrokerId(address) == 0)
            .toList();
    if (unlistedSeeds.isEmpty() || !context.configuration().clusterId().isEmpty()) {
      callback.accept(Optional.empty());
    } else {
      unlistedSeeds.forEach(new SeedCheck(context, unlistedSeeds, callback)::querySeed);
    }
  }

  private void querySeed(String address) {
    context
        .getLoop()
        .schedule(context.getSettings().brokerTimeoutMs(), () -> onQueryEnded(address));
    client.fetchMetadata(
        client.getAgent(address),
        0,
        update -> onMetadata(address, update),
        failure -> onQueryEnded(address));
  }

  private void onMetadata(String address, MetadataUpdate update) {
    ClusterMetadata metadata = ClusterMetadata.fromRecords(update.records());
    String clusterId = metadata.getCluster().getClusterId();
    if (!clusterId.equals(context.getClusterId())
        && metadata.findBrokerId(context.configuration().address()) != 0) {
      fault =
          Optional.of(
              ("the broker is in cluster %s, but seed %s lists it in cluster %s;"
                      + " set cluster-id, and empty the data directory if it has joined the wrong cluster")
                  .formatted(context.getClusterId(), address, clusterId));
    }
    onQueryEnded(address);
  }

  private void onQueryEnded(String address) {
    if (pendingAddresses.remove(address) && pendingAddresses.isEmpty()) {
      client.close();
      callback.accept(fault);
    }
  }
}
