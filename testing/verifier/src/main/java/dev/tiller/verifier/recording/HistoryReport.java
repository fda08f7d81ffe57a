package dev.tiller.verifier.recording;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.tiller.localcluster.Json;
import dev.tiller.verifier.attribution.Samples;
import dev.tiller.verifier.measurement.BrokerUsage;
import dev.tiller.verifier.measurement.Event;
import dev.tiller.verifier.measurement.Measurements;
import dev.tiller.verifier.measurement.StepResult;
import dev.tiller.verifier.verification.Verdict;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;

/**
 * The checked result of a recording.
 *
 * @param passed whether the history has commits and violates no guarantee
 * @param faults how often each fault was injected, as far as the caller knows
 */
public record HistoryReport(
    String workload,
    long seed,
    boolean passed,
    @JsonUnwrapped StepResult figures,
    @JsonUnwrapped Verdict verdict,
    long sends,
    long commits,
    long redeliveries,
    long rejectedCommits,
    long refusedSends,
    long unknownOutcomes,
    Map<String, Integer> faults) {

  /** Checks the history that a finished {@link Recording} left in {@code directory}. */
  public static HistoryReport checkHistory(Path directory, Map<String, Integer> faults)
      throws IOException {
    RecordingPlan plan = RecordingPlan.readFrom(directory);
    Path usageFile = directory.resolve(Recording.USAGE_FILE);
    if (Files.notExists(usageFile)) {
      throw new IOException("the recording in " + directory + " did not finish");
    }
    HistoryMeasurements measurements = new HistoryMeasurements(plan);
    HistoryCheck check = new HistoryCheck();
    HistoryReader.readEvents(
        directory,
        (event, timeNanos) -> {
          measurements.addEvent(event, timeNanos);
          check.addEvent(event, timeNanos);
        });
    Verdict verdict = check.computeVerdict();
    Measurements totals = measurements.createSnapshot();
    Path waitsFile = directory.resolve(Recording.WAITS_FILE);
    Samples brokerSamples =
        Files.exists(waitsFile)
            ? Json.MAPPER.readValue(waitsFile.toFile(), Samples.class)
            : Samples.EMPTY;
    return new HistoryReport(
        plan.getLoad().workload().name(),
        plan.getLoad().workload().seed(),
        verdict.violations().isEmpty() && totals.countEvents(Event.COMMIT) > 0,
        StepResult.compute(
            plan.getLoad().schedule().steps().get(0),
            totals.steps().get(0),
            Json.MAPPER.readValue(usageFile.toFile(), BrokerUsage.class),
            1,
            measurements.computeAttribution(brokerSamples)),
        verdict,
        totals.countEvents(Event.SAVED_SEND),
        totals.countEvents(Event.COMMIT),
        measurements.getRedeliveryCount(),
        totals.countEvents(Event.REJECTED_COMMIT),
        totals.countEvents(Event.REFUSED_SEND),
        totals.countEvents(Event.UNKNOWN_OUTCOME),
        faults);
  }
}
