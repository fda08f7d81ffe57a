package dev.tiller.cli.chaos;

import static java.util.Objects.requireNonNullElse;

import dev.tiller.cli.common.Milliseconds;
import dev.tiller.cli.common.Seconds;
import dev.tiller.verifier.load.LoadPlan;
import dev.tiller.verifier.recording.RecordingOptions;
import dev.tiller.verifier.workload.Schedule;
import dev.tiller.verifier.workload.Workload;
import dev.tiller.verifier.workload.WorkloadParser;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

/** The options that define the load of a recorded history. */
final class LoadOptions {
  @Option(names = "--workload", paramLabel = "FILE", description = "The workload to run.")
  private @Nullable Path workloadFile;

  @Option(
      names = "--seed",
      paramLabel = "S",
      description = "Overrides the file's seed, which selects traffic and faults.")
  private @Nullable Long seed;

  @Option(names = "--rate", paramLabel = "SENDS_PER_S", description = "Overrides the file's rate.")
  private @Nullable Double rate;

  @Option(
      names = "--duration",
      paramLabel = "SECONDS",
      converter = Seconds.class,
      description = "Overrides the file's measured time.")
  private @Nullable Double durationSeconds;

  @Option(
      names = "--warmup",
      paramLabel = "SECONDS",
      converter = Seconds.class,
      description = "Overrides the file's warm-up.")
  private @Nullable Double warmupSeconds;

  @Option(
      names = "--processes",
      paramLabel = "N",
      description =
          "The number of producer processes, and of worker processes (default: ${DEFAULT-VALUE}).")
  private int processCount = 2;

  @Option(
      names = "--max-lease-ms",
      paramLabel = "MS",
      converter = Milliseconds.class,
      description = "Shortens leases, so that paused workers outlast them (default: 2000).")
  private double maxLeaseMs = 2000;

  RecordingOptions createRecordingOptions(CommandSpec spec) {
    if (workloadFile == null) {
      throw new ParameterException(
          spec.commandLine(), "Missing required option: '--workload=FILE'");
    }
    Workload workload = WorkloadParser.parseFile(workloadFile);
    Schedule schedule =
        Schedule.create(
            requireNonNullElse(warmupSeconds, workload.warmupSeconds()),
            requireNonNullElse(durationSeconds, workload.durationSeconds()),
            List.of(requireNonNullElse(rate, workload.sendsPerSecond())),
            workload.bursts());
    LoadPlan plan = LoadPlan.create(workload.withSeed(requireNonNullElse(seed, workload.seed())));
    return new RecordingOptions(plan.withSchedule(schedule), processCount, (int) maxLeaseMs);
  }
}
