package dev.tiller.cli.chaos;

import dev.tiller.cli.bench.MachineOptions;
import dev.tiller.cli.dev.LocalClusterOptions;
import dev.tiller.verifier.chaos.ChaosRun;
import dev.tiller.verifier.chaos.FaultKind;
import dev.tiller.verifier.recording.HistoryReport;
import dev.tiller.verifier.recording.Recording;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code tiller chaos} command. */
@Command(
    name = "chaos",
    description =
        "Run a workload under faults and check the clients' history against the guarantees.",
    footerHeading = "%nExamples:%n",
    footer = {
      "  tiller chaos --workload workloads/freight.json --faults all --seed 1",
      "  tiller chaos record --workload W --bootstrap B --history DIR",
      "  tiller chaos check DIR"
    })
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public final class ChaosCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private LoadOptions loadOptions;
  @Mixin private ReportOptions reportOptions;
  @Mixin private LocalClusterOptions clusterOptions;
  @Mixin private MachineOptions machineOptions;

  @Option(
      names = "--faults",
      split = ",",
      paramLabel = "FAULT",
      defaultValue = "all",
      description =
          "Any of kill, pause, partition, power-loss, wipe, rollback, corrupt, corrupt-shards,"
              + " disk-full, slow-disk, sync-failure, split, merge, move and controller-failover; or all"
              + " (the default) or none.")
  private List<String> faultNames;

  @Option(
      names = "--brokers",
      paramLabel = "N",
      description = "The number of brokers to start (default: ${DEFAULT-VALUE}).")
  private int brokerCount = 3;

  @Override
  public Integer call() throws IOException {
    ChaosRun run =
        new ChaosRun(
            loadOptions.createRecordingOptions(spec),
            FaultKind.parseNames(faultNames),
            brokerCount,
            clusterOptions::configureBroker);
    machineOptions.pinCurrentProcess();
    HistoryReport report = run.runAndCheck(machineOptions.getDataDirectory());
    return reportOptions.printReport(report, spec.commandLine().getOut());
  }

  @Command(
      name = "record",
      description = {
        "Record a history on a running cluster, while you inject faults.",
        "End all faults before the workload ends."
      })
  void recordHistory(
      @Mixin LoadOptions load,
      @Option(
              names = "--bootstrap",
              required = true,
              paramLabel = "HOST:PORT,...",
              description = "The cluster.")
          String bootstrap,
      @Option(
              names = "--history",
              required = true,
              paramLabel = "DIR",
              description = "A new directory for the history.")
          Path directory)
      throws IOException {
    try (Recording recording =
        new Recording(load.createRecordingOptions(spec), bootstrap, directory)) {
      recording.start();
      recording.finish();
    }
  }

  @Command(name = "check", description = "Check a recorded history against the guarantees.")
  int checkHistory(
      @Parameters(paramLabel = "DIR", description = "The history's directory.") Path directory,
      @Mixin ReportOptions output)
      throws IOException {
    return output.printReport(
        HistoryReport.checkHistory(directory, Map.of()), spec.commandLine().getOut());
  }
}
