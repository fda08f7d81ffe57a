package dev.tiller.verifier.attribution;

import dev.tiller.verifier.attribution.Samples.MessageSample;
import dev.tiller.verifier.attribution.Samples.StallSample;
import dev.tiller.verifier.workload.Schedule;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Keeps a random sample of one client's messages for each step and power of two of the latency, and
 * its longest stalls. Not thread-safe.
 */
public final class TraceSampler {
  /** Shorter stalls are not attributed. */
  public static final int MIN_STALL_MS = 100;

  private static final int RESERVOIR_SIZE = 64;
  private static final int MAX_STALL_COUNT = 4096;

  private record StallKey(int startSecond, int shardId, boolean confirmed) {}

  private final Schedule schedule;
  private final SplittableRandom random = new SplittableRandom(0);
  private final List<Reservoir> reservoirs;
  private final Map<StallKey, StallSample> stalls = new LinkedHashMap<>();

  public TraceSampler(Schedule schedule) {
    this.schedule = schedule;
    reservoirs =
        Stream.generate(Reservoir::new)
            .limit((long) schedule.steps().size() * Integer.SIZE)
            .toList();
  }

  /** Records the reply to a last-stage commit, in the step in which its send was scheduled. */
  public void recordLatency(DeliveryTrace trace, long scheduledUs, long nowUs) {
    int stepIndex = schedule.findStep(scheduledUs);
    if (stepIndex < 0) {
      return;
    }
    int latencyMs = (int) Math.max(0, (nowUs - scheduledUs) / 1000);
    int bitCount = Integer.SIZE - Integer.numberOfLeadingZeros(latencyMs);
    Reservoir reservoir = reservoirs.get(stepIndex * Integer.SIZE + bitCount);
    long index =
        reservoir.messageCount < RESERVOIR_SIZE
            ? reservoir.messageCount
            : random.nextLong(reservoir.messageCount + 1);
    reservoir.messageCount++;
    if (index < RESERVOIR_SIZE) {
      MessageSample sample =
          new MessageSample(
              stepIndex, latencyMs, 1, trace.findLongestSegment(0, (int) (nowUs / 1000)));
      if (index == reservoir.samples.size()) {
        reservoir.samples.add(sample);
      } else {
        reservoir.samples.set((int) index, sample);
      }
    }
  }

  /**
   * Records an interval without a commit on a queue, throughout which a message waited.
   *
   * @param confirmed false if other parts also consume the queue
   */
  public void recordStall(
      DeliveryTrace trace, String queue, long startUs, long endUs, boolean confirmed) {
    int startMs = (int) (startUs / 1000);
    int endMs = (int) (endUs / 1000);
    if (endMs - startMs < MIN_STALL_MS) {
      return;
    }
    addStall(
        new StallSample(
            queue, startMs, endMs - startMs, confirmed, trace.findLongestSegment(startMs, endMs)));
    if (stalls.size() > MAX_STALL_COUNT) {
      List<StallSample> retained = selectStalls(MAX_STALL_COUNT / 2);
      stalls.clear();
      retained.forEach(this::addStall);
    }
  }

  /** Merges the samplers of one part, of which there is at least one. */
  public static Samples mergeSamplers(List<TraceSampler> samplers, SampleLimits limits) {
    TraceSampler merged = new TraceSampler(samplers.get(0).schedule);
    samplers.forEach(sampler -> sampler.stalls.values().forEach(merged::addStall));
    Map<Integer, List<MessageSample>> samplesByStep =
        samplers.stream()
            .flatMap(sampler -> sampler.reservoirs.stream())
            .flatMap(Reservoir::streamWeightedSamples)
            .sorted(Comparator.comparingInt(MessageSample::latencyMs).reversed())
            .collect(Collectors.groupingBy(MessageSample::stepIndex));
    List<MessageSample> messages = new ArrayList<>();
    for (List<MessageSample> samples : samplesByStep.values()) {
      messages.addAll(
          merged.resampleMessages(samples, limits.messageCount() / samplesByStep.size()));
    }
    return new Samples(
        messages,
        merged.selectStalls(limits.stallCount()),
        List.of(),
        List.of(),
        List.of(),
        List.of());
  }

  /**
   * Replaces each group of consecutive samples by one member. Beyond the slowest 1%, groups grow
   * geometrically, because any share of one part's messages can be among the slowest 1% of all.
   */
  private List<MessageSample> resampleMessages(List<MessageSample> slowestFirst, int maxCount) {
    long totalWeight = slowestFirst.stream().mapToLong(MessageSample::weight).sum();
    double groupFraction = (1 - Math.log(Attribution.SLOWEST_FRACTION)) / Math.max(1, maxCount);
    List<MessageSample> selection = new ArrayList<>();
    MessageSample selected = slowestFirst.get(0);
    long earlierWeight = 0;
    long groupWeight = 0;
    for (MessageSample sample : slowestFirst) {
      groupWeight += sample.weight();
      selected = random.nextLong(groupWeight) < sample.weight() ? sample : selected;
      if (groupWeight
              >= groupFraction
                  * Math.max((double) earlierWeight, Attribution.SLOWEST_FRACTION * totalWeight)
          || earlierWeight + groupWeight == totalWeight) {
        selection.add(changeWeight(selected, groupWeight));
        earlierWeight += groupWeight;
        groupWeight = 0;
      }
    }
    return selection;
  }

  private void addStall(StallSample stall) {
    stalls.merge(
        new StallKey(stall.startMs() / 1000, stall.segment().shardId(), stall.confirmed()),
        stall,
        (first, second) -> second.durationMs() > first.durationMs() ? second : first);
  }

  private List<StallSample> selectStalls(int maxCount) {
    return SampleLimits.selectLongest(
        stalls.values(),
        stall -> List.of(stall.startMs() / 2000, stall.confirmed()),
        StallSample::durationMs,
        maxCount);
  }

  private static MessageSample changeWeight(MessageSample sample, long weight) {
    return new MessageSample(
        sample.stepIndex(), sample.latencyMs(), weight, sample.longestSegment());
  }

  private static final class Reservoir {
    final List<MessageSample> samples = new ArrayList<>();
    long messageCount;

    /** The weights add up to {@code messageCount}. */
    Stream<MessageSample> streamWeightedSamples() {
      return IntStream.range(0, samples.size())
          .mapToObj(
              index -> changeWeight(samples.get(index), (messageCount + index) / samples.size()));
    }
  }
}
