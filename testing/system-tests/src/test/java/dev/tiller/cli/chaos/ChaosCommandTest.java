package dev.tiller.cli.chaos;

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
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

class ChaosCommandTest {
  @TempDir Path directory;
  private String workloadOption;

  @BeforeEach
  void writeWorkload() throws IOException {
    Path file = directory.resolve("workload.json");
    new WorkloadBuilder("test")
        .setLoad(200, 1, 25)
        .setField("backlog_messages", 50)
        .setField("queues.count", 4)
        .setField("keys.count", 200)
        .setField("keys.unkeyed_fraction", 0.1)
        .setField("producers.named_fraction", 0.5)
        .setField("producers.sends_per_session", 50)
        .setField("producers.resend_fraction", 0.1)
        .setStageField("workers", 2)
        .setStageField("fail_fraction", 0.01)
        .setHandlerTime(1, 5)
        .writeFile(file);
    workloadOption = "--workload=" + file;
  }

  @Test
  @EnabledIf(
      value = "dev.tiller.verifier.fault.FaultInjector#isSupported",
      disabledReason = "needs Linux and a C compiler")
  void historyUnderFaultsViolatesNoGuarantee() throws IOException {
    JsonNode report =
        runCommand(
            0,
            "chaos",
            workloadOption,
            "--faults=kill,pause,partition,power-loss,wipe",
            "--seed=1",
            "--processes=1",
            "--json");

    assertThat(report.get("passed").asBoolean()).isTrue();
    assertThat(report.get("faults")).isNotEmpty();
  }

  @Test
  @ExtendWith(SharedCluster.class)
  void recordedHistoryPassesItsCheckOnlyWhileItIsComplete(LocalCluster cluster) throws IOException {
    Path history = directory.resolve("history");
    runCommand(
        0,
        "chaos",
        "record",
        workloadOption,
        "--bootstrap=" + cluster.getBootstrap(),
        "--history=" + history,
        "--duration=5",
        "--processes=1");

    JsonNode report = runCommand(0, "chaos", "check", history.toString(), "--json");
    assertThat(report.get("commits").asLong()).isGreaterThanOrEqualTo(100);

    Files.delete(history.resolve("final-states.history"));
    report = runCommand(1, "chaos", "check", history.toString(), "--json");
    assertThat(report.get("state_mismatches").asLong()).isPositive();
  }

  private static JsonNode runCommand(int expectedExitCode, String... arguments) throws IOException {
    StringWriter output = new StringWriter();
    int exitCode = Tiller.createCommandLine().setOut(new PrintWriter(output)).execute(arguments);
    assertThat(exitCode).as("exit code after the output %s", output).isEqualTo(expectedExitCode);
    return Json.MAPPER.readTree(output.toString());
  }
}
