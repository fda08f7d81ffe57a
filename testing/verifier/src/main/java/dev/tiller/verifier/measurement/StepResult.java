package dev.tiller.verifier.measurement;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.tiller.verifier.attribution.Attribution;
import dev.tiller.verifier.workload.Schedule.Interval;
import org.HdrHistogram.Histogram;

/** The figures of one measured interval. docs/internals/benchmarking.md defines them. */
public record StepResult(
    double offeredSendsPerS,
    double sendsPerS,
    double commitsPerS,
    Latency latencyMs,
    Latency sendLatencyMs,
    double maxStallMs,
    double brokerCpuUsPerCommit,
    double brokerAllocatedBytesPerCommit,
    double clientCpuUsPerCommit,
    double diskBytesPerCommit,
    DiskBytes diskBytesByCause,
    double networkBytesPerCommit,
    double networkReceivedBytesPerCommit,
    double framesPerCommit,
    double receivedFramesPerCommit,
    @JsonProperty("fsyncs_per_1000_commits") double fsyncsPer1000Commits,
    long peakLeases,
    long peakBrokerLeases,
    long peakBrokerJvmBytes,
    long expiredLeases,
    long splits,
    long moves,
    long leaderTransfers,
    Attribution attribution) {

  /**
   * Percentiles of the time from a scheduled send to its reply, or to that of its last-stage
   * commit.
   */
  public record Latency(double p50, double p99, double p999, double max) {}

  public static StepResult compute(
      Interval interval,
      Measurements.Step step,
      BrokerUsage usage,
      int partCount,
      Attribution attribution) {
    double commitCount = (double) step.commitCount();
    DiskBytes diskBytes =
        DiskBytes.compute(name -> (double) Math.round(divideIncrease(usage, commitCount, name)));
    return new StepResult(
        interval.sendsPerSecond(),
        divideRounded((double) step.sendCount(), interval.computeDurationSeconds()),
        divideRounded(commitCount, interval.computeDurationSeconds()),
        computeLatency(step.latencies()),
        computeLatency(step.sendLatencies()),
        toMillis(step.maxStallUs()),
        divideIncrease(usage, commitCount * 1000, MetricNames.CPU_TIME_NS),
        divideIncrease(usage, commitCount, MetricNames.ALLOCATED_BYTES),
        divideIncrease(usage, commitCount * 1000 / partCount, MetricNames.CLIENT_CPU_TIME_NS),
        diskBytes.sumWrittenBytes(),
        diskBytes,
        divideIncrease(usage, commitCount, MetricNames.SENT_BYTES),
        divideIncrease(usage, commitCount, MetricNames.RECEIVED_BYTES),
        divideIncrease(usage, commitCount, MetricNames.SENT_FRAMES),
        divideIncrease(usage, commitCount, MetricNames.RECEIVED_FRAMES),
        divideIncrease(usage, commitCount / 1000, MetricNames.WAL_FLUSHES),
        usage.peakLeases(),
        usage.brokerPeaks().getOrDefault(MetricNames.ACTIVE_LEASES, 0.0).longValue(),
        usage.brokerPeaks().getOrDefault(MetricNames.JVM_MEMORY_BYTES, 0.0).longValue(),
        roundIncrease(usage, MetricNames.EXPIRED_LEASES),
        roundIncrease(usage, MetricNames.SPLITS),
        roundIncrease(usage, MetricNames.MOVES),
        roundIncrease(usage, MetricNames.LEADER_TRANSFERS),
        attribution);
  }

  private static Latency computeLatency(byte[] encodedLatencies) {
    Histogram latenciesUs = Measurements.Step.decodeLatencies(encodedLatencies);
    return new Latency(
        toMillis(latenciesUs.getValueAtPercentile(50)),
        toMillis(latenciesUs.getValueAtPercentile(99)),
        toMillis(latenciesUs.getValueAtPercentile(99.9)),
        toMillis(latenciesUs.getMaxValue()));
  }

  private static long roundIncrease(BrokerUsage usage, String counter) {
    return Math.round(usage.increases().getOrDefault(counter, 0.0));
  }

  private static double divideIncrease(BrokerUsage usage, double divisor, String counter) {
    return divideRounded(usage.increases().getOrDefault(counter, 0.0), divisor);
  }

  private static double toMillis(long micros) {
    return divideRounded((double) micros, 1000);
  }

  /** Rounds to two decimals. A divisor of 0 yields 0, because JSON has no infinity. */
  private static double divideRounded(double dividend, double divisor) {
    return divisor == 0 ? 0 : Math.round(100 * dividend / divisor) / 100.0;
  }
}
