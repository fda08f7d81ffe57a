package dev.tiller.cli.bench;

import dev.tiller.cli.common.ClientSecurityOptions;
import dev.tiller.cli.common.Seconds;
import dev.tiller.cli.dev.LocalClusterOptions;
import dev.tiller.client.ClientBuilder;
import dev.tiller.client.TillerClient;
import dev.tiller.localcluster.Json;
import dev.tiller.localcluster.LocalBroker;
import dev.tiller.localcluster.LocalCluster;
import dev.tiller.verifier.load.LoadPlan;
import dev.tiller.verifier.load.LoadResult;
import dev.tiller.verifier.load.LoadRun;
import dev.tiller.verifier.load.Part;
import dev.tiller.verifier.load.PartCheckpoint;
import dev.tiller.verifier.load.PartSummary;
import dev.tiller.verifier.workload.Schedule;
import dev.tiller.verifier.workload.Workload;
import dev.tiller.verifier.workload.WorkloadParser;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code tiller bench} command. */
@Command(
    name = "bench",
    description = {
      "Run a workload and verify every effect.",
      "It starts its own cluster unless --bootstrap is given."
    },
    footerHeading = "%nExamples:%n",
    footer = {
      "  tiller bench --workload workloads/freight.json --rate 2000,20000",
      "  tiller bench --workload workloads/freight.json --kill-broker-at 10",
      "  tiller bench --workload W --bootstrap B --parts 8 --part 3 --start-at T --output 3.json",
      "  tiller bench merge *.json"
    })
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public final class BenchCommand implements Callable<Integer> {
  private static final Logger LOGGER = LoggerFactory.getLogger(BenchCommand.class);
  private static final List<String> BROKER_HEAP_FLAGS =
      List.of("-Xms3g", "-Xmx3g", "-XX:+AlwaysPreTouch");
  private static final int MAX_CLIENT_COUNT = 256;

  @Spec private CommandSpec spec;
  @Mixin private LocalClusterOptions clusterOptions;
  @Mixin private MachineOptions machineOptions;

  @Option(names = "--workload", paramLabel = "FILE", description = "The workload to run.")
  private @Nullable Path workloadFile;

  @Option(
      names = "--bootstrap",
      paramLabel = "HOST:PORT,...",
      description = "Use this cluster instead of starting one.")
  private @Nullable String bootstrap;

  @Mixin private ClientSecurityOptions securityOptions;

  @Option(names = "--json", description = "Print the result as one line of JSON.")
  private boolean json;

  @Option(
      names = "--brokers",
      paramLabel = "N",
      description = "The number of brokers to start (default: ${DEFAULT-VALUE}).")
  private int brokerCount = 3;

  @Option(
      names = "--rate",
      split = ",",
      paramLabel = "SENDS_PER_S",
      description = "Overrides the file's rate. Several rates are measured in sequence.")
  private List<Double> rates = new ArrayList<>();

  @Option(
      names = "--duration",
      paramLabel = "SECONDS",
      converter = Seconds.class,
      description = "Overrides the file's measured time, for each rate.")
  private @Nullable Double durationSeconds;

  @Option(
      names = "--warmup",
      paramLabel = "SECONDS",
      converter = Seconds.class,
      description = "Overrides the file's warm-up.")
  private @Nullable Double warmupSeconds;

  @Option(names = "--ramp", description = "Raise the rate gradually during the warm-up.")
  private boolean ramp;

  @Option(
      names = "--kill-broker-at",
      paramLabel = "SECONDS",
      converter = Seconds.class,
      description = "Send SIGKILL to the busiest broker this long after the warm-up.")
  private @Nullable Double killAtSeconds;

  @Option(
      names = "--clients",
      paramLabel = "N",
      description = "The number of client I/O threads (default: half of the CPUs, at most 6).")
  private int clientCount = LoadRun.computeDefaultClientCount();

  @Option(
      names = "--client-per-worker",
      description = "Give each worker connections of its own, as if it were a separate process.")
  private boolean clientPerWorker;

  @Option(names = "--no-presplit", description = "Create the queues without their expected rates.")
  private boolean noPresplit;

  @ArgGroup(exclusive = false, heading = "%nTo divide a run among processes:%n")
  private @Nullable PartOptions partOptions;

  @SuppressWarnings("NullAway.Init") // picocli injects the fields.
  static final class PartOptions {
    @Option(
        names = "--parts",
        required = true,
        paramLabel = "N",
        description = "The number of parts.")
    int count;

    @Option(names = "--part", required = true, paramLabel = "I", description = "This part, from 0.")
    int index;

    @Option(
        names = "--start-at",
        required = true,
        paramLabel = "UNIX_SECONDS",
        description = "When all parts start the warm-up.")
    long startEpochSeconds;

    @Option(
        names = "--output",
        required = true,
        paramLabel = "FILE",
        description = "Where to write this part's summary for `bench merge`.")
    Path outputFile;

    @Option(
        names = "--checkpoint",
        paramLabel = "FILE",
        description =
            "Where to save this part's progress at the end. If the file exists, the part sends nothing and continues to drain the run.")
    @Nullable Path checkpointFile;
  }

  @Override
  public Integer call() throws IOException {
    LoadPlan plan = createPlan();
    validateOptions(plan.schedule());
    machineOptions.pinCurrentProcess();
    if (bootstrap == null) {
      return runOnOwnCluster(plan);
    }
    ClientBuilder clientBuilder = securityOptions.configureClient(TillerClient.builder(bootstrap));
    if (partOptions != null) {
      return runPart(plan, clientBuilder, partOptions);
    }
    try (LoadRun run = createRun(plan, Part.WHOLE_RUN, clientBuilder)) {
      run.prepareAndStart();
      LoadResult result = run.finishAndVerify();
      // The queues of a failed run stay for inspection.
      if (result.passed()) {
        run.deleteQueues();
      }
      return printResult(result, json);
    }
  }

  @Command(name = "merge", description = "Merge and verify the summaries of all parts of a run.")
  int mergeParts(
      @Parameters(arity = "1..*", paramLabel = "FILE", description = "The parts' --output files.")
          List<Path> files,
      @Option(names = "--json", description = "Print the result as one line of JSON.")
          boolean asJson) {
    List<PartSummary> summaries =
        files.stream().map(file -> readJsonFile(file, PartSummary.class, "summary")).toList();
    return printResult(LoadResult.mergeParts(summaries), asJson);
  }

  private LoadPlan createPlan() {
    if (workloadFile == null) {
      throw new ParameterException(
          spec.commandLine(), "Missing required option: '--workload=FILE'");
    }
    Workload workload = WorkloadParser.parseFile(workloadFile);
    Schedule schedule =
        Schedule.create(
            Objects.requireNonNullElse(warmupSeconds, workload.warmupSeconds()),
            Objects.requireNonNullElse(durationSeconds, workload.durationSeconds()),
            rates.isEmpty() ? List.of(workload.sendsPerSecond()) : rates,
            workload.bursts());
    LoadPlan plan =
        LoadPlan.create(workload).withSchedule(ramp ? schedule.withWarmupRamp() : schedule);
    return noPresplit ? plan.withoutDeclaredRates() : plan;
  }

  private void validateOptions(Schedule schedule) {
    double measuredSeconds = (schedule.computeEndUs() - schedule.steps().get(0).startUs()) / 1e6;
    requireUsage(
        killAtSeconds == null || (killAtSeconds >= 0 && killAtSeconds < measuredSeconds),
        "--kill-broker-at must be within the " + measuredSeconds + " s after the warm-up");
    requireUsage(
        killAtSeconds == null || bootstrap == null, "--kill-broker-at excludes --bootstrap");
    requireUsage(partOptions == null || bootstrap != null, "--parts requires --bootstrap");
    requireUsage(
        clientCount >= 1 && clientCount <= MAX_CLIENT_COUNT,
        "--clients must be from 1 to " + MAX_CLIENT_COUNT);
  }

  private void requireUsage(boolean condition, String message) {
    if (!condition) {
      throw new ParameterException(spec.commandLine(), message);
    }
  }

  private int runOnOwnCluster(LoadPlan plan) throws IOException {
    LOGGER.info("Starting {} brokers", brokerCount);
    try (LocalCluster cluster =
            LocalCluster.builder(brokerCount)
                .temporaryParent(machineOptions.getDataDirectory())
                .configureBrokers(broker -> broker.addJvmFlags(BROKER_HEAP_FLAGS))
                .configureBrokers(clusterOptions::configureBroker)
                .start();
        LoadRun run =
            createRun(plan, Part.WHOLE_RUN, TillerClient.builder(cluster.getBootstrap()))) {
      run.prepareAndStart();
      if (killAtSeconds != null) {
        run.sleepUntilMeasuredTime(killAtSeconds);
        LocalBroker busiest = cluster.getBrokerByAddress(run.findBusiestBroker());
        LOGGER.info("Killing {}", busiest);
        busiest.getProcess().kill();
      }
      int exitCode = printResult(run.finishAndVerify(), json);
      cluster.requireNoCrash();
      return exitCode;
    }
  }

  private LoadRun createRun(LoadPlan plan, Part part, ClientBuilder clientBuilder) {
    LoadRun run = new LoadRun(plan, part, clientBuilder, clientCount);
    if (clientPerWorker) {
      run.useClientPerWorker();
    }
    return run;
  }

  private int runPart(LoadPlan plan, ClientBuilder clientBuilder, PartOptions options)
      throws IOException {
    Instant start = Instant.ofEpochSecond(options.startEpochSeconds);
    Part part = new Part(options.index, options.count);
    try (LoadRun run = createRun(plan.withRunIdFrom(start), part, clientBuilder)) {
      Path checkpointFile = options.checkpointFile;
      if (checkpointFile != null && Files.exists(checkpointFile)) {
        run.resume(readJsonFile(checkpointFile, PartCheckpoint.class, "checkpoint"), start);
      } else {
        run.createQueues();
        run.sendBacklog();
        if (Instant.now().isAfter(start)) {
          LOGGER.warn("Part {} was not ready at the start time {}", part.index(), start);
        }
        run.start(start);
      }
      Json.writeFile(options.outputFile, run.finish());
      if (checkpointFile != null) {
        Json.writeFile(checkpointFile, run.getCheckpoint());
      }
    }
    return ExitCode.OK;
  }

  private static <T> T readJsonFile(Path file, Class<T> type, String description) {
    try {
      return Json.MAPPER.readValue(file.toFile(), type);
    } catch (IOException e) {
      throw new IllegalArgumentException(
          "cannot read " + file + " as a part's " + description + ": " + e.getMessage(), e);
    }
  }

  private int printResult(LoadResult result, boolean asJson) {
    PrintWriter out = spec.commandLine().getOut();
    if (asJson) {
      out.println(Json.formatLine(result));
    } else {
      AttributionPrinter.printSteps(result, out);
      ResultPrinter.printResult(result, out);
    }
    out.flush();
    return result.passed() ? ExitCode.OK : ExitCode.SOFTWARE;
  }
}
