package dev.tiller.broker;

import dev.tiller.protocol.wire.BrokerMetrics;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.distribution.CountAtBucket;
import java.util.concurrent.TimeUnit;

/** Converts a registry to the answer to {@code GetMetrics}. */
final class MetricsSnapshot {
  private MetricsSnapshot() {}

  /**
   * Sums each meter's first measurement, which for a timer is its count, over the labels. A timer's
   * cumulative buckets are added as {@code NAME.le.MILLISECONDS}.
   */
  static BrokerMetrics.Builder collectValues(MeterRegistry registry) {
    BrokerMetrics.Builder metrics = BrokerMetrics.newBuilder();
    for (Meter meter : registry.getMeters()) {
      String name = meter.getId().getName();
      addValue(metrics, name, meter.measure().iterator().next().getValue());
      if (meter instanceof Timer timer) {
        for (CountAtBucket bucket : timer.takeSnapshot().histogramCounts()) {
          addValue(
              metrics,
              name + ".le." + Math.round(bucket.bucket(TimeUnit.MILLISECONDS)),
              bucket.count());
        }
      }
    }
    return metrics;
  }

  private static void addValue(BrokerMetrics.Builder metrics, String name, double value) {
    metrics.putValues(name, metrics.getValuesOrDefault(name, 0) + value);
  }
}
