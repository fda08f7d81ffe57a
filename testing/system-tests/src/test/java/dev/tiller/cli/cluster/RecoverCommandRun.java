package dev.tiller.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tiller.cli.Tiller;
import dev.tiller.localcluster.Json;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.stream.Stream;

/** One run of {@code tiller cluster recover} in this JVM. */
public record RecoverCommandRun(int exitCode, String output, String errorOutput) {
  public static RecoverCommandRun runCommand(Object... arguments) {
    return runClusterCommand("recover", arguments);
  }

  static RecoverCommandRun runClusterCommand(String verb, Object... arguments) {
    StringWriter output = new StringWriter();
    StringWriter errorOutput = new StringWriter();
    int exitCode =
        Tiller.createCommandLine()
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(errorOutput))
            .execute(
                Stream.concat(Stream.of("cluster", verb), Stream.of(arguments))
                    .map(Object::toString)
                    .toArray(String[]::new));
    return new RecoverCommandRun(exitCode, output.toString(), errorOutput.toString());
  }

  /** Forms a cluster of three replicas on empty brokers, and returns the JSON result. */
  public static JsonNode recoverCluster(Path oldDirectory, Path backupDirectory, String addresses) {
    RecoverCommandRun run =
        runCommand(
            oldDirectory,
            "--to",
            backupDirectory,
            "--brokers",
            addresses,
            "--replicas=3",
            "--timeout=3m",
            "--yes",
            "--json");
    JsonNode result = run.parseResult();
    // The restore continues only with the same replica count.
    assertThat(run.errorOutput()).containsPattern("continue with: .* --replicas 3");
    return result;
  }

  /** Requires success, and returns the JSON result. */
  JsonNode parseResult() {
    assertThat(exitCode).as(errorOutput).isZero();
    try {
      return Json.MAPPER.readTree(output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
