package dev.tiller.gateway;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * What a gateway reports about the broker in its own process.
 *
 * @param clusterId returns the empty string until the broker has a cluster
 * @param metrics returns the Prometheus text format
 */
public record BrokerProbes(
    Supplier<String> clusterId, Supplier<String> metrics, Probe canServe, Probe safeToStop) {
  /** One condition of the broker. */
  public interface Probe {
    /** Returns the reason that the condition does not hold, or empty if it holds. */
    CompletableFuture<Optional<String>> checkCondition();
  }
}
