package dev.tiller.verifier.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.tiller.verifier.workload.Workload.Burst;
import dev.tiller.verifier.workload.Workload.HandlerTime;
import dev.tiller.verifier.workload.Workload.Producers;
import dev.tiller.verifier.workload.Workload.Stage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkloadParserTest {
  static final Path EXAMPLES = Path.of("../../workloads");
  private static final Path FREIGHT = EXAMPLES.resolve("freight.json");

  @TempDir Path directory;

  @Test
  void readsTheOptionalFields() {
    Workload workload = WorkloadParser.parseFile(EXAMPLES.resolve("freight-peak.json"));

    assertThat(workload.bursts()).containsExactly(new Burst(60, 5, 1.5));
    assertThat(workload.producers()).isEqualTo(new Producers(2000, 0.1, 200, 0.01));
    assertThat(workload.stages().get(0))
        .isEqualTo(new Stage(250, 16, 10_000, new HandlerTime(3, 20), 0, 256, 1, true, 0.001, 0));
  }

  @Test
  void appliesDefaults() throws IOException {
    Workload workload = parseText(Files.readString(FREIGHT).replace("\"warmup_s\": 20,", ""));

    assertThat(workload.warmupSeconds()).isEqualTo(10);
    assertThat(workload.backlogMessages()).isZero();
    assertThat(workload.producers()).isEqualTo(new Producers(16, 0, 0, 0));
    assertThat(workload.stages().get(1).rekey()).isFalse();
  }

  @Test
  void acceptsSizesAndDurationsWithUnits() throws IOException {
    String text =
        Files.readString(FREIGHT)
            .replace("4096", "\"4KiB\"")
            .replace("30000", "\"30s\"")
            .replace("\"duration_s\": 30", "\"duration_s\": \"0.5m\"");

    assertThat(parseText(text)).isEqualTo(WorkloadParser.parseFile(FREIGHT));
  }

  @Test
  void ignoresAByteOrderMarkAndWindowsLineEnds() throws IOException {
    String text = "\uFEFF" + Files.readString(FREIGHT).replace("\n", "\r\n\r\n");

    assertThat(parseText(text)).isEqualTo(WorkloadParser.parseFile(FREIGHT));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "seed": 1,     | ''                    | field seed is missing
          "rekey"        | "re_key"              | field stages[0].re_key is unknown
          "rekey": true  | "rekey": 1            | stages[0].rekey must be true or false
          "count": 16    | "count": 1.5          | producers.count must be an integer
          "max": 4096    | "max": 10             | payload_bytes.max must be an integer from 1024
          "zipf": 0.8    | "zipf": "high"        | keys.zipf must be a number from 0 to 10
          "outputs": 0   | "outputs": 1          | stages[1].outputs must be 0 in the last stage
          "p99": 0       | "p99": 5              | stages[0].handler_ms.p50 must be positive
          "seed": 1,     | "seed": 1, "seed": 2, | invalid JSON in line 3
          """)
  void namesTheInvalidField(String original, String replacement, String expectedMessage) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> parseText(Files.readString(FREIGHT).replace(original, replacement)))
        .withMessageContainingAll("workload.json", expectedMessage);
  }

  @Test
  void rejectsAnEmptyOrMissingFile() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> parseText(""))
        .withMessageContaining("must be a JSON object");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> WorkloadParser.parseFile(directory.resolve("absent.json")))
        .withMessageContaining("absent.json");
  }

  private Workload parseText(String text) throws IOException {
    return WorkloadParser.parseFile(Files.writeString(directory.resolve("workload.json"), text));
  }
}
