package dev.tiller.verifier.load;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.tiller.verifier.attribution.Attributor;
import dev.tiller.verifier.attribution.Samples;
import dev.tiller.verifier.measurement.CommitBursts;
import dev.tiller.verifier.measurement.Event;
import dev.tiller.verifier.measurement.Measurements;
import dev.tiller.verifier.measurement.Recorder;
import dev.tiller.verifier.measurement.StepResult;
import dev.tiller.verifier.verification.EffectChecker;
import dev.tiller.verifier.verification.Verdict;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * The verified result of a run. docs/internals/benchmarking.md defines the fields.
 *
 * @param passed whether every effect was verified; it says nothing about speed
 */
public record LoadResult(
    String workload,
    boolean passed,
    @JsonUnwrapped StepResult lastStep,
    @JsonUnwrapped Verdict verdict,
    long sends,
    long commits,
    long redeliveries,
    long rejectedCommits,
    long refusedSends,
    long skippedSends,
    long unknownOutcomes,
    long resends,
    long undetectedResends,
    long sessions,
    double backlogDrainS,
    Map<String, Long> errors,
    List<StepResult> steps,
    List<Measurements.Second> timeline) {

  /** Merges and verifies the summaries of all parts of one run, given in any order. */
  public static LoadResult mergeParts(List<PartSummary> summaries) {
    PartSummary sum = PartSummary.sumSummaries(sortParts(summaries));
    Recorder sharedQueueStalls = new Recorder(sum.plan().schedule());
    Samples partSamples = Samples.decodeCompressed(sum.samples());
    List<Samples> samples = new ArrayList<>(List.of(partSamples));
    sum.commitBursts()
        .forEach(
            (queue, bursts) ->
                CommitBursts.recordStalls(
                    bursts,
                    (startUs, endUs) -> {
                      sharedQueueStalls.recordStall(startUs, endUs);
                      samples.add(partSamples.confirmStall(queue, startUs, endUs));
                    }));
    Attributor attributor = new Attributor(sum.plan().schedule(), Samples.concatenate(samples));
    Measurements total = sum.measurements().mergeWith(sharedQueueStalls.createSnapshot());
    List<StepResult> steps = new ArrayList<>();
    for (int index = 0; index < total.steps().size(); index++) {
      steps.add(
          StepResult.compute(
              sum.plan().schedule().steps().get(index),
              total.steps().get(index),
              sum.brokerUsage().get(index),
              sum.part().count(),
              attributor.attributeStep(index)));
    }
    Verdict verdict = EffectChecker.checkEffects(sum.effects());
    boolean allSendsFailed =
        total.countEvents(Event.SAVED_SEND) == 0
            && total.countEvents(Event.REFUSED_SEND) + total.countEvents(Event.UNKNOWN_OUTCOME) > 0;
    return new LoadResult(
        sum.plan().workload().name(),
        verdict.violations().isEmpty()
            && total.countEvents(Event.UNDETECTED_RESEND) == 0
            && !allSendsFailed,
        steps.get(steps.size() - 1),
        verdict,
        total.countEvents(Event.SAVED_SEND),
        total.countEvents(Event.COMMIT),
        total.countEvents(Event.DELIVERY) - total.countEvents(Event.COMMIT),
        total.countEvents(Event.REJECTED_COMMIT),
        total.countEvents(Event.REFUSED_SEND),
        total.countEvents(Event.SKIPPED_SEND),
        total.countEvents(Event.UNKNOWN_OUTCOME),
        total.countEvents(Event.RESEND),
        total.countEvents(Event.UNDETECTED_RESEND),
        total.countEvents(Event.OPENED_SESSION),
        total.backlogDrainUs() / 1e6,
        sum.errors(),
        steps,
        total.seconds());
  }

  private static List<PartSummary> sortParts(List<PartSummary> summaries) {
    PartSummary reference = summaries.get(0);
    SortedMap<Integer, PartSummary> byIndex = new TreeMap<>();
    for (PartSummary summary : summaries) {
      int index = summary.part().index();
      if (!summary.plan().equals(reference.plan())
          || summary.part().count() != reference.part().count()) {
        throw new IllegalArgumentException(
            "parts %d and %d differ in their start time, workload, rates or part count"
                .formatted(reference.part().index(), index));
      }
      if (byIndex.put(index, summary) != null) {
        throw new IllegalArgumentException("part " + index + " is given twice");
      }
    }
    List<Integer> missing =
        IntStream.range(0, reference.part().count())
            .filter(index -> !byIndex.containsKey(index))
            .boxed()
            .toList();
    if (!missing.isEmpty()) {
      throw new IllegalArgumentException("the run cannot be verified without parts " + missing);
    }
    return List.copyOf(byIndex.values());
  }
}
