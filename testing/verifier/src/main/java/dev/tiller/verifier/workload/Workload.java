package dev.tiller.verifier.workload;

import java.util.List;

/** The content of a workload file. docs/internals/benchmarking.md defines the fields. */
public record Workload(
    String name,
    long seed,
    double warmupSeconds,
    double durationSeconds,
    double sendsPerSecond,
    List<Burst> bursts,
    Queues queues,
    Keys keys,
    PayloadBytes payloadBytes,
    Producers producers,
    long backlogMessages,
    List<Stage> stages) {

  public Workload withSeed(long newSeed) {
    return new Workload(
        name,
        newSeed,
        warmupSeconds,
        durationSeconds,
        sendsPerSecond,
        bursts,
        queues,
        keys,
        payloadBytes,
        producers,
        backlogMessages,
        stages);
  }

  /** An interval, counted from the end of the warm-up, in which the rate is multiplied. */
  public record Burst(double startSeconds, double durationSeconds, double multiplier) {}

  /** The queues of each stage and the skew of their traffic. */
  public record Queues(int count, double zipf) {}

  /** The keys of each stage and their skew within a queue. */
  public record Keys(int count, double zipf, double unkeyedFraction) {}

  /** The inclusive range of payload sizes. */
  public record PayloadBytes(int min, int max) {}

  /** The producers. A {@code sendsPerSession} of 0 is unlimited. */
  public record Producers(
      int count, double namedFraction, int sendsPerSession, double resendFraction) {}

  /** The percentiles of a log-normal handler time. */
  public record HandlerTime(double p50Ms, double p99Ms) {
    private static final double STANDARD_NORMAL_P99 = 2.3263478740408408;

    /** Maps a sample of the standard normal distribution to a handler time. */
    public long computeDurationUs(double standardNormal) {
      double sigma = Math.log(p99Ms / p50Ms) / STANDARD_NORMAL_P99;
      return Math.round(1000 * p50Ms * Math.exp(sigma * standardNormal));
    }
  }

  /** One stage of the pipeline. */
  public record Stage(
      int workers,
      int concurrency,
      int leaseMs,
      HandlerTime handlerTime,
      int lagMs,
      int stateBytes,
      int outputs,
      boolean rekey,
      double failFraction,
      double abandonFraction) {}
}
