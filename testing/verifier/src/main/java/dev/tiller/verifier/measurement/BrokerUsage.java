package dev.tiller.verifier.measurement;

import java.util.Map;

/**
 * The brokers' metrics over one measured interval.
 *
 * @param increases each counter's increase, summed over the brokers
 * @param brokerPeaks each gauge's highest sample on one broker
 * @param peakLeases the highest sampled number of leases on all brokers together
 */
public record BrokerUsage(
    Map<String, Double> increases, Map<String, Double> brokerPeaks, long peakLeases) {}
