package dev.tiller.verifier.workload;

import dev.tiller.verifier.workload.Workload.Burst;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * When sends are due and which intervals are measured, in microseconds from the start of the run.
 *
 * @param steps the measured intervals, one per rate
 * @param segments consecutive intervals of constant rate that cover the whole run
 */
public record Schedule(List<Interval> steps, List<Interval> segments) {
  static final double MIN_DURATION_SECONDS = 0.1;

  private static final int MAX_STEP_COUNT = 100;

  /** The unmeasured time at each rate after the first. */
  private static final long TRANSITION_US = 2_000_000;

  private static final int RAMP_SEGMENT_COUNT = 10;

  /** A half-open interval and its send rate. */
  public record Interval(long startUs, long endUs, double sendsPerSecond) {
    public double computeDurationSeconds() {
      return (endUs - startUs) / 1e6;
    }
  }

  /** Creates the schedule that {@code workload} specifies. */
  public static Schedule create(Workload workload) {
    return create(
        workload.warmupSeconds(),
        workload.durationSeconds(),
        List.of(workload.sendsPerSecond()),
        workload.bursts());
  }

  /** Creates a warm-up at the first rate, followed by one step with all bursts for each rate. */
  public static Schedule create(
      double warmupSeconds, double durationSeconds, List<Double> rates, List<Burst> bursts) {
    requireRange("the warm-up", warmupSeconds, 0, WorkloadParser.MAX_SECONDS);
    requireRange("the duration", durationSeconds, MIN_DURATION_SECONDS, WorkloadParser.MAX_SECONDS);
    requireRange("the number of rates", rates.size(), 1, MAX_STEP_COUNT);
    List<Interval> steps = new ArrayList<>();
    List<Interval> segments = new ArrayList<>();
    long timeUs = 0;
    for (double rate : rates) {
      requireRange("the rate", rate, 0, WorkloadParser.MAX_SENDS_PER_SECOND);
      long startUs = timeUs + (steps.isEmpty() ? toMicros(warmupSeconds) : TRANSITION_US);
      Interval step = new Interval(startUs, startUs + toMicros(durationSeconds), rate);
      segments.add(new Interval(timeUs, startUs, rate));
      segments.addAll(splitAtBursts(step, bursts));
      steps.add(step);
      timeUs = step.endUs();
    }
    return new Schedule(List.copyOf(steps), List.copyOf(segments));
  }

  /** Returns a copy whose warm-up rises to the first rate in equal increments. */
  public Schedule withWarmupRamp() {
    Interval warmup = segments.get(0);
    List<Interval> rampedSegments = new ArrayList<>();
    for (int index = 0; index < RAMP_SEGMENT_COUNT; index++) {
      rampedSegments.add(
          new Interval(
              warmup.endUs() * index / RAMP_SEGMENT_COUNT,
              warmup.endUs() * (index + 1) / RAMP_SEGMENT_COUNT,
              warmup.sendsPerSecond() * (index + 1) / RAMP_SEGMENT_COUNT));
    }
    rampedSegments.addAll(segments.subList(1, segments.size()));
    return new Schedule(steps, List.copyOf(rampedSegments));
  }

  /** Returns the index of the step that contains {@code timeUs}, or -1. */
  public int findStep(long timeUs) {
    int index = findLatestStep(timeUs);
    return index >= 0 && timeUs < steps.get(index).endUs() ? index : -1;
  }

  /** Returns the index of the last step that has started at {@code timeUs}, or -1. */
  public int findLatestStep(long timeUs) {
    int index = steps.size() - 1;
    while (index >= 0 && timeUs < steps.get(index).startUs()) {
      index--;
    }
    return index;
  }

  public long computeEndUs() {
    return steps.get(steps.size() - 1).endUs();
  }

  public double computePeakRate() {
    return segments.stream().mapToDouble(Interval::sendsPerSecond).max().orElse(0);
  }

  /** The multipliers of overlapping bursts are multiplied. */
  private static List<Interval> splitAtBursts(Interval step, List<Burst> bursts) {
    long lengthUs = step.endUs() - step.startUs();
    NavigableSet<Long> boundaries = new TreeSet<>(List.of(lengthUs));
    for (Burst burst : bursts) {
      boundaries.add(toMicros(burst.startSeconds()));
      boundaries.add(toMicros(burst.startSeconds() + burst.durationSeconds()));
    }
    List<Interval> segments = new ArrayList<>();
    long fromUs = 0;
    for (long toUs : boundaries.subSet(0L, false, lengthUs, true)) {
      double rate = step.sendsPerSecond();
      for (Burst burst : bursts) {
        if (toMicros(burst.startSeconds()) <= fromUs
            && fromUs < toMicros(burst.startSeconds() + burst.durationSeconds())) {
          rate *= burst.multiplier();
        }
      }
      segments.add(new Interval(step.startUs() + fromUs, step.startUs() + toUs, rate));
      fromUs = toUs;
    }
    return segments;
  }

  private static long toMicros(double seconds) {
    return Math.round(seconds * 1e6);
  }

  private static void requireRange(String name, double value, double min, double max) {
    if (!(value >= min && value <= max)) {
      throw new IllegalArgumentException(
          name + " must be from " + min + " to " + (long) max + ", but is " + value);
    }
  }
}
