package dev.tiller.transport;

import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;

/** Maps {@code host:port} to the socket address to connect to. Thread-safe and non-blocking. */
public interface AddressResolver {
  /** TLS verifies the host string of the result, which is unresolved if the host is unknown. */
  CompletableFuture<InetSocketAddress> resolveAddress(String address);
}
