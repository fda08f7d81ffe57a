package dev.tiller.gateway;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * What a gateway reports about the broker in its own process.
 *
 * @param metrics returns the Prometheus text format
 */
public record BrokerProbes(
    Supplier<String> metrics, Supplier<CompletableFuture<Boolean>> readiness) {}
