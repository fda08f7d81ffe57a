package dev.tiller.cli.demo;

import dev.tiller.client.TillerClient;
import dev.tiller.localcluster.Json;
import dev.tiller.localcluster.LocalCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code tiller demo} command. */
@Command(
    name = "demo",
    description = {
      "Run a pipeline on three brokers through a resend, a killed worker and a killed broker.",
      "It then reads the state back to show that each effect happened once."
    })
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public final class DemoCommand implements Callable<Integer> {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);

  @Spec private CommandSpec spec;

  @Option(names = "--json", description = "Print the result as one line of JSON.")
  private boolean json;

  @Override
  public Integer call() throws IOException {
    PrintWriter progress = spec.commandLine().getErr();
    progress.println("Starting three broker processes.");
    try (LocalCluster cluster = LocalCluster.builder(3).start();
        TillerClient client =
            TillerClient.builder(cluster.getBootstrap()).requestTimeout(REQUEST_TIMEOUT).build()) {
      Demo.Result result = new Demo(cluster, client, progress).run();
      printResult(result, spec.commandLine().getOut());
      return result.passed() ? ExitCode.OK : ExitCode.SOFTWARE;
    }
  }

  private void printResult(Demo.Result result, PrintWriter out) {
    if (json) {
      out.println(Json.formatLine(result));
      return;
    }
    out.printf(
        "%nThe state of each key, read back from the brokers, lists the orders it handled:%n");
    for (Demo.KeyResult key : result.keys()) {
      out.printf(
          "  %-9s %-12s %-6s %s%n",
          key.queue(), key.key(), key.correct() ? "ok" : "WRONG", key.orders());
    }
    out.println();
    out.println(
        result.passed()
            ? "All " + Demo.ORDER_COUNT + " orders were dispatched once and billed once, in order."
            : "FAILED: the effects differ from the orders that were sent.");
  }
}
