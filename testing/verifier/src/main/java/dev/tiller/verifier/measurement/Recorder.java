package dev.tiller.verifier.measurement;

import dev.tiller.verifier.attribution.DeliveryTrace;
import dev.tiller.verifier.attribution.TraceSampler;
import dev.tiller.verifier.workload.Schedule;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.SynchronizedHistogram;

/**
 * Collects the {@link Measurements} of one client. Any thread may count events and record sends.
 * The other methods belong to the client's callback thread while its workers run.
 */
public final class Recorder implements StallTracker.Listener {
  /** The latency target, against which each second of a run is counted. */
  public static final long SLOW_LATENCY_US = 100_000;

  private static final int SIGNIFICANT_DIGITS = 2;

  private final Schedule schedule;
  private final TraceSampler traces;
  private final Map<Event, AtomicLong> counts = new EnumMap<>(Event.class);
  private final List<StepCounters> steps = new ArrayList<>();
  private final List<SecondCounters> seconds = new ArrayList<>();
  private long backlogDrainUs;

  public Recorder(Schedule schedule) {
    this.schedule = schedule;
    traces = new TraceSampler(schedule);
    for (Event event : Event.values()) {
      counts.put(event, new AtomicLong());
    }
    schedule.steps().forEach(step -> steps.add(new StepCounters()));
  }

  public void addEvents(Event event, long count) {
    Objects.requireNonNull(counts.get(event)).addAndGet(count);
  }

  public long countEvents(Event event) {
    return Objects.requireNonNull(counts.get(event)).get();
  }

  public void recordSavedSend(long nowUs) {
    addEvents(Event.SAVED_SEND, 1);
    int step = schedule.findStep(nowUs);
    if (step >= 0) {
      steps.get(step).sendCount.incrementAndGet();
    }
  }

  /** Records the reply to a send, in the step in which it was scheduled. */
  public void recordSendLatency(long scheduledUs, long nowUs) {
    int step = schedule.findStep(scheduledUs);
    if (step >= 0) {
      steps.get(step).sendLatencies.recordValue(Math.max(0, nowUs - scheduledUs));
    }
  }

  public void recordCommit(long nowUs) {
    addEvents(Event.COMMIT, 1);
    getSecond(nowUs).commitCount++;
    int step = schedule.findStep(nowUs);
    if (step >= 0) {
      steps.get(step).commitCount++;
    }
  }

  /** Records the reply to a last-stage commit, in the step in which its send was scheduled. */
  public void recordLatency(long scheduledUs, long nowUs) {
    // The clocks of two machines may differ by more than the latency.
    long latencyUs = Math.max(0, nowUs - scheduledUs);
    SecondCounters second = getSecond(nowUs);
    second.timedCount++;
    second.slowCount += latencyUs > SLOW_LATENCY_US ? 1 : 0;
    second.maxLatencyUs = Math.max(second.maxLatencyUs, latencyUs);
    int step = schedule.findStep(scheduledUs);
    if (step >= 0) {
      steps.get(step).latencies.recordValue(latencyUs);
    }
  }

  public void recordBacklogCommit(long nowUs) {
    backlogDrainUs = nowUs;
  }

  /** Records an interval without a commit in every step that it overlaps. */
  @Override
  public void recordStall(long startUs, long endUs) {
    SecondCounters second = getSecond(startUs);
    second.maxStallUs = Math.max(second.maxStallUs, endUs - startUs);
    for (int index = schedule.findLatestStep(endUs);
        index >= 0 && startUs < schedule.steps().get(index).endUs();
        index--) {
      StepCounters step = steps.get(index);
      step.maxStallUs = Math.max(step.maxStallUs, endUs - startUs);
    }
  }

  public TraceSampler getTraces() {
    return traces;
  }

  /** Returns a listener that records stalls, and attributes them to the path of one message. */
  public StallTracker.Listener createStallListener(DeliveryTrace trace, String queue) {
    return new StallTracker.Listener() {
      @Override
      public void recordStall(long startUs, long endUs) {
        Recorder.this.recordStall(startUs, endUs);
        traces.recordStall(trace, queue, startUs, endUs, true);
      }

      @Override
      public void recordGap(long startUs, long endUs) {
        traces.recordStall(trace, queue, startUs, endUs, false);
      }
    };
  }

  public Measurements createSnapshot() {
    Map<Event, Long> totals = new EnumMap<>(Event.class);
    counts.forEach((event, count) -> totals.put(event, count.get()));
    return new Measurements(
        totals,
        steps.stream().map(StepCounters::createSnapshot).toList(),
        seconds.stream().map(SecondCounters::createSnapshot).toList(),
        backlogDrainUs);
  }

  private SecondCounters getSecond(long nowUs) {
    int index = (int) (Math.max(0, nowUs) / 1_000_000);
    while (seconds.size() <= index) {
      seconds.add(new SecondCounters());
    }
    return seconds.get(index);
  }

  private static final class StepCounters {
    final AtomicLong sendCount = new AtomicLong();
    final Histogram latencies = new Histogram(SIGNIFICANT_DIGITS);
    final Histogram sendLatencies = new SynchronizedHistogram(SIGNIFICANT_DIGITS);
    long commitCount;
    long maxStallUs;

    Measurements.Step createSnapshot() {
      return new Measurements.Step(
          sendCount.get(),
          commitCount,
          maxStallUs,
          Measurements.Step.encodeLatencies(latencies),
          Measurements.Step.encodeLatencies(sendLatencies));
    }
  }

  private static final class SecondCounters {
    long commitCount;
    long timedCount;
    long slowCount;
    long maxLatencyUs;
    long maxStallUs;

    Measurements.Second createSnapshot() {
      return new Measurements.Second(
          commitCount, timedCount, slowCount, maxLatencyUs / 1000, maxStallUs / 1000);
    }
  }
}
