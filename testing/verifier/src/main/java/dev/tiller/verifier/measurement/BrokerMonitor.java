package dev.tiller.verifier.measurement;

import com.sun.management.OperatingSystemMXBean;
import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.BrokerMetrics;
import dev.tiller.localcluster.Futures;
import dev.tiller.verifier.time.RunClock;
import dev.tiller.verifier.workload.Schedule;
import java.lang.management.ManagementFactory;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Samples the metrics of every broker in the background until it is closed. Thread-safe. */
public final class BrokerMonitor implements AutoCloseable {
  private static final long SAMPLE_INTERVAL_US = 250_000;

  private final AdminClient admin;
  private final RunClock clock;
  private final List<UsageAccumulator> accumulators;
  private final Set<String> pendingAddresses = new HashSet<>();
  private final Map<String, Double> sentBytes = new HashMap<>();
  private final Map<String, Double> recentSentBytes = new HashMap<>();
  private volatile boolean closed;

  public BrokerMonitor(AdminClient admin, Schedule schedule, RunClock clock) {
    this.admin = admin;
    this.clock = clock;
    this.accumulators =
        schedule.steps().stream()
            .map(step -> new UsageAccumulator(step, SAMPLE_INTERVAL_US))
            .toList();
  }

  /** Starts to sample. Call it once, after the start of the clock is set. */
  public void start() {
    pollBrokers();
  }

  /** Returns the address of the broker that has recently sent the most bytes, as leaders do. */
  public synchronized String findBusiestBroker() {
    return recentSentBytes.entrySet().stream()
        .max(Map.Entry.comparingByValue())
        .orElseThrow(() -> new IllegalStateException("no broker has reported its metrics"))
        .getKey();
  }

  public synchronized boolean hasSamples() {
    return !recentSentBytes.isEmpty();
  }

  /** Returns the usage in each step of the schedule. */
  public synchronized List<BrokerUsage> createSnapshot() {
    return accumulators.stream().map(UsageAccumulator::createSnapshot).toList();
  }

  /** Waits until every responsive broker was sampled after {@code timeUs}. */
  public void awaitSamplesAfter(long timeUs) {
    clock.sleepUntil(timeUs + 2 * SAMPLE_INTERVAL_US);
  }

  @Override
  public void close() {
    closed = true;
  }

  private void pollBrokers() {
    if (closed) {
      return;
    }
    sampleOwnCpuTime();
    Futures.addCallback(
        admin.getBrokerAddresses(),
        (addresses, failure) -> {
          if (failure == null) {
            requestSamples(addresses.values());
          }
          Futures.runAfterDelay(SAMPLE_INTERVAL_US, this::pollBrokers);
        });
  }

  private synchronized void sampleOwnCpuTime() {
    double cpuNanos =
        (double)
            ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime();
    Map<String, Double> values = Map.of(MetricNames.CLIENT_CPU_TIME_NS, cpuNanos);
    long nowUs = clock.getElapsedUs();
    accumulators.forEach(accumulator -> accumulator.addSample("client", nowUs, values));
  }

  private synchronized void requestSamples(Collection<String> addresses) {
    for (String address : addresses) {
      if (pendingAddresses.add(address)) {
        Futures.addCallback(
            admin.getBrokerMetrics(address), (metrics, failure) -> onSample(address, metrics));
      }
    }
  }

  private synchronized void onSample(String address, @Nullable BrokerMetrics metrics) {
    pendingAddresses.remove(address);
    if (metrics == null) {
      recentSentBytes.remove(address);
      return;
    }
    long nowUs = clock.getElapsedUs();
    accumulators.forEach(accumulator -> accumulator.addSample(address, nowUs, metrics.values()));
    double total = metrics.values().getOrDefault(MetricNames.SENT_BYTES, 0.0);
    double increase = Math.max(0, total - sentBytes.getOrDefault(address, total));
    sentBytes.put(address, total);
    recentSentBytes.merge(address, increase, (average, latest) -> (3 * average + latest) / 4);
  }
}
