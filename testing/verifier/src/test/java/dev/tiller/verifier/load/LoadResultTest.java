package dev.tiller.verifier.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tiller.localcluster.Json;
import dev.tiller.verifier.attribution.Samples;
import dev.tiller.verifier.measurement.BrokerUsage;
import dev.tiller.verifier.measurement.MetricNames;
import dev.tiller.verifier.measurement.Recorder;
import dev.tiller.verifier.verification.Item;
import dev.tiller.verifier.verification.Operation;
import dev.tiller.verifier.workload.WorkloadParser;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LoadResultTest {
  private static final long WARMUP_US = 20_000_000;

  private final LoadPlan plan =
      LoadPlan.create(WorkloadParser.parseFile(Path.of("../../workloads", "freight.json")));

  @Test
  void mergesSerializedPartsIntoTheDocumentedFields() throws IOException {
    JsonNode result =
        Json.MAPPER.valueToTree(
            LoadResult.mergeParts(List.of(createPart(plan, 1, 2), createPart(plan, 0, 2))));

    assertThat(result.fieldNames())
        .toIterable()
        .contains(
            "sends_per_s",
            "max_stall_ms",
            "disk_bytes_per_commit",
            "disk_bytes_by_cause",
            "network_bytes_per_commit",
            "fsyncs_per_1000_commits",
            "peak_leases",
            "redeliveries",
            "lost",
            "duplicated",
            "reordered",
            "state_mismatches",
            "backlog_drain_s");
    assertThat(result.get("passed").asBoolean()).isTrue();
    assertThat(result.get("commits_per_s").asDouble()).isEqualTo(2);
    assertThat(result.get("broker_cpu_us_per_commit").asDouble()).isEqualTo(10);
    assertThat(result.at("/latency_ms/p50").asDouble()).isCloseTo(1, withinPercentage(1));
    assertThat(result.at("/latency_ms/p999").asDouble()).isCloseTo(5001, withinPercentage(1));
  }

  @Test
  void failsIfOnePartSavedAMessageThatNoPartCommitted() throws IOException {
    PartSummary sender = createPart(plan, 1, 2);
    sender.effects().recordOperation(Operation.ofSend(new Item(0, 7, 0)));

    LoadResult result = LoadResult.mergeParts(List.of(createPart(plan, 0, 2), sender));

    assertThat(result.passed()).isFalse();
    assertThat(result.verdict().lost()).isEqualTo(1);
  }

  @Test
  void refusesMissingRepeatedAndForeignParts() throws IOException {
    PartSummary first = createPart(plan, 0, 2);
    PartSummary foreign = createPart(plan.withoutDeclaredRates(), 1, 2);

    assertThatIllegalArgumentException()
        .isThrownBy(() -> LoadResult.mergeParts(List.of(first)))
        .withMessageContaining("without parts [1]");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> LoadResult.mergeParts(List.of(first, first)))
        .withMessageContaining("twice");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> LoadResult.mergeParts(List.of(first, foreign)))
        .withMessageContaining("differ");
  }

  @Test
  void keepsTheSummariesOfAThousandPartsSmall() throws IOException {
    assertThat(Json.formatLine(createPart(plan, 0, Part.MAX_COUNT))).hasSizeLessThan(40_000);
  }

  /** Part i has 30 commits with a latency of 1 ms + i * 5 s. */
  private static PartSummary createPart(LoadPlan plan, int index, int count) throws IOException {
    Part part = new Part(index, count);
    Recorder recorder = new Recorder(plan.schedule());
    long nowUs = WARMUP_US + 1000 + index * 5_000_000L;
    for (int commit = 0; commit < 30; commit++) {
      recorder.recordCommit(nowUs);
      recorder.recordLatency(WARMUP_US, nowUs);
    }
    PartSummary summary =
        new PartSummary(
            plan,
            part,
            part.createEffectSummary(),
            recorder.createSnapshot(),
            List.of(new BrokerUsage(Map.of(MetricNames.CPU_TIME_NS, 600_000.0), Map.of(), 0)),
            Map.of(),
            Map.of(),
            Samples.EMPTY.encodeCompressed());
    return Json.MAPPER.readValue(Json.formatLine(summary), PartSummary.class);
  }
}
