package dev.tiller.gateway;

import dev.tiller.transport.netty.ServerCertificate;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Where a gateway listens and which broker it is a client of.
 *
 * @param tls null on a cluster without security; otherwise requests need HTTPS and a token
 */
public record GatewayConfiguration(String listenAddress, String brokerAddress, @Nullable Tls tls) {
  /** The PEM file of the authority that the gateway trusts, and the certificate that it serves. */
  public record Tls(Path caFile, ServerCertificate certificate) {}
}
