package dev.tiller.controller.planner;

import java.util.List;

/**
 * The planner's input.
 *
 * @param shards in order of range, including the controller's
 */
public record ClusterView(
    long nowMs,
    List<BrokerView> brokers,
    List<ShardView> shards,
    List<ExpectedRate> expectedRates,
    boolean balancingEnabled) {}
