package dev.tiller.cli.bench;

import dev.tiller.cli.dev.LocalClusterOptions;
import dev.tiller.localcluster.Json;
import dev.tiller.localcluster.LocalBroker;
import dev.tiller.verifier.load.LoadResult;
import dev.tiller.verifier.scenario.Scenario;
import dev.tiller.verifier.scenario.ScenarioContext;
import dev.tiller.verifier.scenario.ScenarioReport;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code tiller scenario} command. */
@Command(
    name = "scenario",
    description = "Run a scale or failure scenario on a local cluster and check its criteria.",
    footerHeading = "%nExamples:%n",
    footer = {"  tiller scenario", "  tiller scenario failover-storm --scale 0.1"})
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public final class ScenarioCommand implements Callable<Integer> {
  private static final double MIN_SCALE = 0.001;
  private static final double MAX_SCALE = 20;

  @Spec private CommandSpec spec;
  @Mixin private LocalClusterOptions clusterOptions;
  @Mixin private MachineOptions machineOptions;

  @Parameters(arity = "0..1", paramLabel = "NAME", description = "Omit it to list the scenarios.")
  private @Nullable String name;

  @Option(
      names = "--scale",
      paramLabel = "FACTOR",
      description = "Multiplies the counts and rates (default: ${DEFAULT-VALUE}).")
  private double scale = 1;

  @Option(names = "--json", description = "Print the result as one line of JSON.")
  private boolean json;

  @Override
  public Integer call() throws IOException {
    if (name == null) {
      printResult(
          Scenarios.listAll(),
          Scenarios.listAll().stream()
              .map(scenario -> "%-24s %s".formatted(scenario.getName(), scenario.getDescription()))
              .toList());
      return ExitCode.OK;
    }
    if (!(scale >= MIN_SCALE && scale <= MAX_SCALE)) {
      throw new ParameterException(
          spec.commandLine(), "--scale must be from " + MIN_SCALE + " to " + MAX_SCALE);
    }
    Scenario scenario = findScenario(name);
    machineOptions.pinCurrentProcess();
    List<LocalBroker> brokers = new ArrayList<>();
    ScenarioReport report = new ScenarioReport();
    scenario.run(
        new ScenarioContext(
            scale,
            machineOptions.getDataDirectory(),
            broker -> {
              clusterOptions.configureBroker(broker);
              brokers.add(broker);
            }),
        report);
    long crashCount = brokers.stream().filter(LocalBroker::hasCrashed).count();
    report.expectAtMost("crashed_brokers", (double) crashCount, 0);
    if (!json) {
      PrintWriter out = spec.commandLine().getOut();
      for (LoadResult run : report.getRuns()) {
        AttributionPrinter.printSteps(run, out);
        ResultPrinter.printSteps(run.steps(), out);
        out.println();
      }
    }
    printResult(
        report, report.getFigures().stream().map(ScenarioReport.Figure::formatLine).toList());
    return report.isPassed() ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  private Scenario findScenario(String scenarioName) {
    return Scenarios.listAll().stream()
        .filter(scenario -> scenario.getName().equalsIgnoreCase(scenarioName))
        .findFirst()
        .orElseThrow(
            () ->
                new ParameterException(
                    spec.commandLine(),
                    "Unknown scenario '" + scenarioName + "'. `tiller scenario` lists them."));
  }

  private void printResult(Object result, List<String> textLines) {
    PrintWriter out = spec.commandLine().getOut();
    (json ? List.of(Json.formatLine(result)) : textLines).forEach(out::println);
    out.flush();
  }
}
