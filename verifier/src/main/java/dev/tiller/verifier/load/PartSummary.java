package dev.tiller.verifier.load;

import dev.tiller.verifier.measurement.BrokerUsage;
import dev.tiller.verifier.measurement.Measurements;
import dev.tiller.verifier.verification.EffectSummary;
import java.util.List;
import java.util.Map;

/**
 * All that one part contributes to a {@link LoadResult}. Its size does not depend on the number of
 * messages.
 *
 * @param brokerUsage one element per step in part 0, which samples the brokers; otherwise empty
 * @param errors the number of client errors by operation and code
 */
public record PartSummary(
    LoadPlan plan,
    Part part,
    EffectSummary effects,
    Measurements measurements,
    List<BrokerUsage> brokerUsage,
    Map<String, Long> errors) {}
