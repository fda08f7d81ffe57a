package dev.tiller.verifier.load;

import dev.tiller.verifier.attribution.Samples;
import dev.tiller.verifier.measurement.BrokerUsage;
import dev.tiller.verifier.measurement.CommitBursts;
import dev.tiller.verifier.measurement.Measurements;
import dev.tiller.verifier.verification.EffectSummary;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * All that one part contributes to a {@link LoadResult}. Its size does not depend on the number of
 * messages.
 *
 * @param brokerUsage one element per step in part 0, which samples the brokers; otherwise empty
 * @param commitBursts by name, for the queues that this part consumes together with others
 * @param errors the number of client errors by operation and code
 * @param samples the compressed {@link Samples}
 */
@SuppressWarnings("ArrayRecordComponent") // Jackson writes the array as Base64.
public record PartSummary(
    LoadPlan plan,
    Part part,
    EffectSummary effects,
    Measurements measurements,
    List<BrokerUsage> brokerUsage,
    Map<String, List<CommitBursts.Burst>> commitBursts,
    Map<String, Long> errors,
    byte[] samples) {
  /** Adds up {@code summaries}. The plan, the part and the broker usage are those of the first. */
  static PartSummary sumSummaries(List<PartSummary> summaries) {
    PartSummary first = summaries.get(0);
    EffectSummary effects = first.part.createEffectSummary();
    Map<String, List<CommitBursts.Burst>> commitBursts = new TreeMap<>();
    Map<String, Long> errors = new TreeMap<>();
    for (PartSummary summary : summaries) {
      effects.addAll(summary.effects);
      summary.commitBursts.forEach(
          (queue, bursts) ->
              commitBursts.computeIfAbsent(queue, unused -> new ArrayList<>()).addAll(bursts));
      summary.errors.forEach((kind, count) -> errors.merge(kind, count, Long::sum));
    }
    Measurements measurements =
        summaries.stream()
            .map(PartSummary::measurements)
            .reduce(Measurements::mergeWith)
            .orElseThrow();
    Samples samples =
        Samples.concatenate(
            summaries.stream().map(summary -> Samples.decodeCompressed(summary.samples)).toList());
    return new PartSummary(
        first.plan,
        first.part,
        effects,
        measurements,
        first.brokerUsage,
        commitBursts,
        errors,
        samples.encodeCompressed());
  }
}
