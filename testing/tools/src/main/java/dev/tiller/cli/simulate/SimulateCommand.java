package dev.tiller.cli.simulate;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import dev.tiller.gateway.json.JsonOutput;
import dev.tiller.simulator.Campaign;
import dev.tiller.simulator.Simulation;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code tiller simulate}. */
@Command(
    name = "simulate",
    description =
        "Run brokers and clients under a seeded network, disk and clock, and check every guarantee.",
    footerHeading = "%nExamples:%n",
    footer = {"  tiller simulate --seeds 1..1000", "  tiller simulate --seeds 42 --trace"})
public final class SimulateCommand implements Callable<Integer> {
  private static final Pattern SEED_RANGE =
      Pattern.compile("([0-9]{1,18})(?:\\.\\.([0-9]{1,18}))?");
  private static final int SEEDS_PER_PROGRESS_LINE = 1000;

  @Option(
      names = "--seeds",
      required = true,
      paramLabel = "FIRST..LAST",
      description = "The seeds to run, or one seed.")
  private String seeds;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "Seeds run at once. Default: one per core.")
  private int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--trace",
      description = "Print every fault, frame, log line and client event to standard error.")
  private boolean trace;

  @Option(names = "--json", description = "Print JSON.")
  private boolean json;

  @Option(
      names = "--max-failures",
      paramLabel = "N",
      description = "Stop after this many failed seeds. Default: 100.")
  private int maxFailureCount = 100;

  private long finishedCount;

  @Override
  public Integer call() {
    Matcher range = SEED_RANGE.matcher(seeds);
    if (!range.matches()) {
      throw new IllegalArgumentException(
          "--seeds is \"" + seeds + "\" but must be like 7 or 1..1000");
    }
    long firstSeed = Long.parseLong(range.group(1));
    long lastSeed = range.group(2) == null ? firstSeed : Long.parseLong(range.group(2));
    if (lastSeed < firstSeed || threadCount < 1 || maxFailureCount < 1) {
      throw new IllegalArgumentException(
          "--seeds must be ascending, and --threads and --max-failures at least 1");
    }
    if (!trace) {
      disableLogging();
    }
    Campaign.Report report =
        new Campaign(firstSeed, lastSeed, this::printProgress)
            .runSeeds(trace ? 1 : threadCount, maxFailureCount, trace ? System.err::println : null);
    if (json) {
      System.out.println(JsonOutput.formatLine(report));
    } else {
      report.counts().forEach((name, count) -> System.out.printf("%,15d  %s%n", count, name));
      System.out.printf(
          "%,d seeds ran, %d failed.%n", report.seedCount(), report.failures().size());
    }
    return report.passed() ? 0 : 1;
  }

  /** Includes the audit log, whose level does not follow that of the root logger. */
  static void disableLogging() {
    ((LoggerContext) LoggerFactory.getILoggerFactory())
        .getLoggerList()
        .forEach(logger -> logger.setLevel(Level.OFF));
  }

  private void printProgress(Simulation.Result result) {
    Throwable failure = result.failure();
    if (failure != null) {
      System.err.println("Seed " + result.seed() + " failed: " + failure);
      if (trace) {
        failure.printStackTrace();
      }
    }
    if (++finishedCount % SEEDS_PER_PROGRESS_LINE == 0) {
      System.err.println(finishedCount + " seeds finished");
    }
  }
}
