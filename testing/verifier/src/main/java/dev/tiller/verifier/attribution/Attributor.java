package dev.tiller.verifier.attribution;

import dev.tiller.protocol.wire.Wait;
import dev.tiller.verifier.attribution.Attribution.Share;
import dev.tiller.verifier.attribution.Attribution.Stall;
import dev.tiller.verifier.attribution.Attribution.Usage;
import dev.tiller.verifier.attribution.Samples.IncidentCount;
import dev.tiller.verifier.attribution.Samples.LoopUsage;
import dev.tiller.verifier.attribution.Samples.MessageSample;
import dev.tiller.verifier.attribution.Samples.StallSample;
import dev.tiller.verifier.attribution.Samples.WaitInterval;
import dev.tiller.verifier.workload.Schedule;
import dev.tiller.verifier.workload.Schedule.Interval;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Computes the {@link Attribution} of each step from the samples of all parts. */
public final class Attributor {
  private static final int MAX_SHARE_COUNT = 20;
  private static final int MAX_STALL_COUNT = 50;

  private final Schedule schedule;
  private final Samples samples;
  private final CauseFinder causes;

  public Attributor(Schedule schedule, Samples samples) {
    this.schedule = schedule;
    this.samples = samples;
    causes = new CauseFinder(samples);
  }

  public Attribution attributeStep(int stepIndex) {
    Interval step = schedule.steps().get(stepIndex);
    List<Share> shares = listSlowestMessages(stepIndex);
    Map<String, Double> sharesByStage = new LinkedHashMap<>();
    groupShares(shares, Cause::stage)
        .forEach(share -> sharesByStage.put(share.cause().stage(), share.percent()));
    Map<Integer, Double> sharesByBroker = new LinkedHashMap<>();
    for (Share share : groupShares(shares, cause -> String.valueOf(cause.broker()))) {
      Optional.ofNullable(share.cause().broker())
          .ifPresent(brokerId -> sharesByBroker.put(brokerId, share.percent()));
    }
    return new Attribution(
        sharesByStage,
        sharesByBroker,
        groupShares(shares, Cause::formatLocation),
        listStalls(step),
        listLongestWaits(step),
        samples.incidents().stream()
            .filter(incident -> incident.stepIndex() == stepIndex)
            .collect(
                Collectors.toMap(
                    IncidentCount::name, IncidentCount::count, Long::sum, TreeMap::new)),
        listUsage(stepIndex, true),
        listUsage(stepIndex, false));
  }

  private List<Share> listSlowestMessages(int stepIndex) {
    List<MessageSample> slowestFirst =
        samples.messages().stream()
            .filter(message -> message.stepIndex() == stepIndex)
            .sorted(Comparator.comparingInt(MessageSample::latencyMs).reversed())
            .toList();
    double slowestWeight =
        Attribution.SLOWEST_FRACTION * slowestFirst.stream().mapToLong(MessageSample::weight).sum();
    double remainingWeight = slowestWeight;
    List<Share> shares = new ArrayList<>();
    for (int index = 0; remainingWeight > 0; index++) {
      MessageSample message = slowestFirst.get(index);
      double weight = Math.min(remainingWeight, (double) message.weight());
      remainingWeight -= weight;
      shares.add(
          new Share(100 * weight / slowestWeight, causes.findCause(message.longestSegment())));
    }
    return shares;
  }

  private static List<Share> groupShares(List<Share> shares, Function<Cause, String> key) {
    return shares.stream()
        .collect(Collectors.groupingBy(share -> key.apply(share.cause())))
        .values()
        .stream()
        .map(
            group ->
                new Share(
                    Math.round(10 * group.stream().mapToDouble(Share::percent).sum()) / 10.0,
                    group.get(group.size() / 2).cause()))
        .sorted(Comparator.comparingDouble(Share::percent).reversed())
        .limit(MAX_SHARE_COUNT)
        .toList();
  }

  /** Returns the longest stalls first. */
  private List<Stall> listStalls(Interval step) {
    List<StallSample> candidates =
        samples.stalls().stream()
            .filter(
                stall ->
                    stall.confirmed()
                        && 1000L * stall.startMs() < step.endUs()
                        && 1000L * (stall.startMs() + stall.durationMs()) >= step.startUs())
            .sorted(Comparator.comparingInt(StallSample::durationMs).reversed())
            .toList();
    List<Stall> stalls = new ArrayList<>();
    for (int index = 0; index < candidates.size() && stalls.size() < MAX_STALL_COUNT; index++) {
      StallSample sample = candidates.get(index);
      Stall stall =
          new Stall(
              sample.startMs() / 1000.0,
              sample.durationMs(),
              sample.queue(),
              causes.findCause(sample.segment()));
      if (stalls.stream().noneMatch(longer -> haveSameCause(longer, stall))) {
        stalls.add(stall);
      }
    }
    return stalls;
  }

  private static boolean haveSameCause(Stall first, Stall second) {
    return first.cause().stage().equals(second.cause().stage())
        && Objects.equals(first.cause().broker(), second.cause().broker())
        && first.startS() < second.startS() + second.durationMs() / 1000.0
        && second.startS() < first.startS() + first.durationMs() / 1000.0;
  }

  private List<Cause> listLongestWaits(Interval step) {
    Map<Wait.Stage, Cause> causesByStage = new LinkedHashMap<>();
    samples.waits().stream()
        .filter(wait -> wait.overlapsInterval(step.startUs() / 1000, step.endUs() / 1000))
        .sorted(Comparator.comparingInt(WaitInterval::maxWaitMs).reversed())
        .forEachOrdered(
            wait ->
                causesByStage.computeIfAbsent(wait.stage(), unused -> causes.describeWait(wait)));
    return List.copyOf(causesByStage.values());
  }

  private List<Usage> listUsage(int stepIndex, boolean ofBrokers) {
    return samples.loops().stream()
        .filter(loops -> loops.stepIndex() == stepIndex && loops.broker() == ofBrokers)
        .map(LoopUsage::usage)
        .sorted(Comparator.comparingInt(Usage::id))
        .toList();
  }
}
