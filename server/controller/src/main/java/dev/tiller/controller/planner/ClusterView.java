package dev.tiller.controller.planner;

import java.util.List;

/**
 * The planner's input.
 *
 * @param shards in order of range, including the controller's
 * @param loadVariance the sum, over all shards, of the variance of the load around its sustained
 *     value
 */
public record ClusterView(
    long nowMs,
    List<BrokerView> brokers,
    List<ShardView> shards,
    double loadVariance,
    ExpectedRates expectedRates,
    boolean balancingEnabled) {}
