package dev.tiller.verifier.measurement;

import dev.tiller.verifier.workload.Schedule.Interval;
import java.util.HashMap;
import java.util.Map;

/** Turns samples of the brokers' metrics into the usage of one interval. Not thread-safe. */
final class UsageAccumulator {
  private final Interval interval;
  private final long maxSampleAgeUs;
  private final Map<String, Sample> latestSamples = new HashMap<>();
  private final Map<String, Double> increases = new HashMap<>();
  private final Map<String, Double> brokerPeaks = new HashMap<>();
  private long peakLeases;

  private record Sample(long timeUs, Map<String, Double> values) {
    double getValue(String name) {
      return values.getOrDefault(name, 0.0);
    }
  }

  /** A broker whose last sample is older than {@code maxSampleAgeUs} holds no leases. */
  UsageAccumulator(Interval interval, long maxSampleAgeUs) {
    this.interval = interval;
    this.maxSampleAgeUs = maxSampleAgeUs;
  }

  void addSample(String address, long timeUs, Map<String, Double> values) {
    Sample sample = new Sample(timeUs, values);
    Sample previous = latestSamples.put(address, sample);
    if (previous != null) {
      addIncreases(previous, sample);
    }
    if (timeUs >= interval.startUs() && timeUs <= interval.endUs()) {
      MetricNames.GAUGES.forEach(name -> brokerPeaks.merge(name, sample.getValue(name), Math::max));
      long leaseCount =
          latestSamples.values().stream()
              .filter(latest -> timeUs - latest.timeUs <= maxSampleAgeUs)
              .mapToLong(latest -> (long) latest.getValue(MetricNames.ACTIVE_LEASES))
              .sum();
      peakLeases = Math.max(peakLeases, leaseCount);
    }
  }

  BrokerUsage createSnapshot() {
    return new BrokerUsage(Map.copyOf(increases), Map.copyOf(brokerPeaks), peakLeases);
  }

  /** An increase between two samples counts in proportion to their overlap with the interval. */
  private void addIncreases(Sample previous, Sample sample) {
    long overlapUs =
        Math.min(sample.timeUs, interval.endUs()) - Math.max(previous.timeUs, interval.startUs());
    if (overlapUs <= 0) {
      return;
    }
    double fraction = (double) overlapUs / (sample.timeUs - previous.timeUs);
    boolean restarted =
        MetricNames.COUNTERS.stream()
            .anyMatch(name -> sample.getValue(name) < previous.getValue(name));
    for (String name : MetricNames.COUNTERS) {
      double increase = sample.getValue(name) - (restarted ? 0 : previous.getValue(name));
      increases.merge(name, increase * fraction, Double::sum);
    }
  }
}
