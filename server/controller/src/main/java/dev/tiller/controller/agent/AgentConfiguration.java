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
 * @param credential the token with which brokers authenticate; empty without security
 */
public record AgentConfiguration(
    String address,
    String zone,
    List<String> seedAddresses,
    String credential,
    ControlSettings settings,
    RouterSettings routerSettings) {
  /** Leaves out the credential. */
  @Override
  public String toString() {
    return "AgentConfiguration[address=%s, zone=%s, seedAddresses=%s]"
        .formatted(address, zone, seedAddresses);
  }
}
