package dev.tiller.broker;

import dev.tiller.broker.security.ClusterCredential;
import java.util.List;

/**
 * Where a broker is and how it finds its cluster.
 *
 * @param advertisedAddress where clients and other brokers reach {@code listenAddress}
 * @param zone the failure domain; may be empty
 * @param clusterId the only cluster to which the broker may belong; empty for any
 */
public record BrokerIdentity(
    String listenAddress,
    String advertisedAddress,
    String zone,
    List<String> seedAddresses,
    ClusterCredential credential,
    String clusterId) {
  /** Lets the seeds decide the cluster. */
  public BrokerIdentity(
      String listenAddress,
      String advertisedAddress,
      String zone,
      List<String> seedAddresses,
      ClusterCredential credential) {
    this(listenAddress, advertisedAddress, zone, seedAddresses, credential, "");
  }
}
