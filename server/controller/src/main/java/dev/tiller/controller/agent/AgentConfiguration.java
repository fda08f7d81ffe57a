package dev.tiller.controller.agent;

import dev.tiller.controller.ControlSettings;
import dev.tiller.protocol.routing.RouterSettings;
import java.util.List;

/**
 * What the operator tells a broker about itself and its cluster.
 *
 * @param address the advertised {@code host:port}, which identifies the broker if its data is lost
 * @param zone the failure domain; may be empty
 * @param seedAddresses brokers to ask for the cluster; may be empty, and may include this broker
 * @param clusterId the only cluster to which the broker may belong; empty for any
 * @param credential the token with which brokers authenticate; empty without security
 */
public record AgentConfiguration(
    String address,
    String zone,
    List<String> seedAddresses,
    String clusterId,
    String credential,
    ControlSettings settings,
    RouterSettings routerSettings) {
  /** Returns the seeds without this broker and without repetitions. */
  List<String> listOtherSeeds() {
    return seedAddresses.stream().filter(seed -> !seed.equals(address)).distinct().toList();
  }

  /** Leaves out the credential. */
  @Override
  public String toString() {
    return "AgentConfiguration[address=%s, zone=%s, seedAddresses=%s]"
        .formatted(address, zone, seedAddresses);
  }
}
