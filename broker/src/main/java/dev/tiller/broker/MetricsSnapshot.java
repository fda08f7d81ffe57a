package dev.tiller.broker;

import dev.tiller.protocol.wire.BrokerMetrics;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;

/** Converts a registry to the answer to {@code GetMetrics}. */
final class MetricsSnapshot {
  private MetricsSnapshot() {}

  /** Sums each meter's first measurement, which for a timer is its count, over the labels. */
  static BrokerMetrics.Builder collectValues(MeterRegistry registry) {
    BrokerMetrics.Builder metrics = BrokerMetrics.newBuilder();
    for (Meter meter : registry.getMeters()) {
      String name = meter.getId().getName();
      double value = meter.measure().iterator().next().getValue();
      metrics.putValues(name, metrics.getValuesOrDefault(name, 0) + value);
    }
    return metrics;
  }
}
