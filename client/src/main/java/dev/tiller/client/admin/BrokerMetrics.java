package dev.tiller.client.admin;

import java.util.Map;

/**
 * A sample of one broker's metrics.
 *
 * @param brokerId 0 until the broker belongs to a cluster
 * @param ready its replicas are verified and caught up
 * @param values counters and gauges by name, summed over their labels
 */
public record BrokerMetrics(int brokerId, boolean ready, Map<String, Double> values) {}
