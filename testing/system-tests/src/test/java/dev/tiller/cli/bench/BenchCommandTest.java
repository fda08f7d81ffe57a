package dev.tiller.cli.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tiller.cli.SharedCluster;
import dev.tiller.cli.Tiller;
import dev.tiller.localcluster.Json;
import dev.tiller.localcluster.LocalCluster;
import dev.tiller.verifier.workload.WorkloadBuilder;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

@ExtendWith(SharedCluster.class)
class BenchCommandTest {
  /** 50 in the backlog, 50 in the warm-up, 100 in the measured second and 50 more in its burst. */
  private static final int SEND_COUNT = 250;

  @TempDir Path directory;
  private String workloadOption;
  private String bootstrapOption;

  @BeforeEach
  void writeWorkloadThatUsesEveryField(LocalCluster cluster) throws IOException {
    Path file = directory.resolve("workload.json");
    new WorkloadBuilder("test")
        .setLoad(100, 0.5, 1)
        .setField("rate.bursts", List.of(Map.of("start_s", 0, "duration_s", 0.5, "multiplier", 2)))
        .setField("backlog_messages", 50)
        .setField("queues.count", 3)
        .setField("keys.count", 100)
        .setField("keys.unkeyed_fraction", 0.1)
        .setField("producers.count", 4)
        .setField("producers.named_fraction", 0.5)
        .setField("producers.sends_per_session", 20)
        .setField("producers.resend_fraction", 0.2)
        .setField(
            "stages",
            List.of(
                Map.of("outputs", 2, "rekey", true), Map.of("outputs", 1), Map.of("outputs", 0)))
        .setStageField("workers", 2)
        .setStageField("concurrency", 32)
        .setStageField("lease_ms", 500)
        .setStageField("handler_ms", Map.of("p50", 1, "p99", 3))
        .setStageField("state_bytes", 100)
        .setStageField("fail_fraction", 0.04)
        .setStageField("abandon_fraction", 0.005)
        .writeFile(file);
    workloadOption = "--workload=" + file;
    bootstrapOption = "--bootstrap=" + cluster.getBootstrap();
  }

  @Test
  void verifiesARunInOneProcess() throws IOException {
    assertCompleteRun(
        runCommand("bench", workloadOption, bootstrapOption, "--clients=2", "--json"));
  }

  @Test
  void mergesAndVerifiesThePartsAlsoAfterTheyResume() throws IOException {
    String startOption = "--start-at=" + Instant.now().plusSeconds(4).getEpochSecond();

    assertCompleteRun(runAndMergeParts(startOption));
    // The checkpoints now exist, so the parts only drain and read the states again.
    assertCompleteRun(runAndMergeParts(startOption));
  }

  private String runAndMergeParts(String startOption) {
    List<String> files = List.of(directory + "/0.json", directory + "/1.json");
    IntConsumer partRunner =
        part ->
            runCommand(
                "bench",
                workloadOption,
                bootstrapOption,
                startOption,
                "--clients=1",
                "--parts=2",
                "--part=" + part,
                "--checkpoint=" + files.get(part) + ".checkpoint",
                "--output=" + files.get(part));
    CompletableFuture<?> secondPart = CompletableFuture.runAsync(() -> partRunner.accept(1));
    partRunner.accept(0);
    secondPart.join();

    return runCommand("bench", "merge", "--json", files.get(1), files.get(0));
  }

  private static void assertCompleteRun(String output) throws IOException {
    JsonNode result = Json.MAPPER.readTree(output);
    assertThat(result.get("passed").asBoolean()).isTrue();
    // A slow machine skips the sends that are over a second late.
    int sendCount = result.get("sends").asInt();
    assertThat(sendCount + result.get("skipped_sends").asInt()).isEqualTo(SEND_COUNT);
    assertThat(result.get("commits").asInt()).isEqualTo((1 + 2 + 2) * sendCount);
    assertThat(result.get("resends").asInt()).isPositive();
    assertThat(result.get("redeliveries").asInt()).isPositive();
    assertThat(result.get("sessions").asInt()).isGreaterThan(sendCount / 20);
  }

  private static String runCommand(String... arguments) {
    StringWriter output = new StringWriter();
    int exitCode = Tiller.createCommandLine().setOut(new PrintWriter(output)).execute(arguments);
    assertThat(exitCode).as("exit code after the output %s", output).isZero();
    return output.toString();
  }
}
