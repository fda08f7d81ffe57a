package dev.tiller.audit;

import dev.tiller.audit.History.Event;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * The entry point of {@code testing/audit/run}. The working directory must be the repository root.
 */
public final class Audit {
  private Audit() {}

  /** Takes the duration in seconds, the seed and the base port. Exits with 1 after a violation. */
  public static void main(String[] arguments) throws IOException {
    Duration duration = Duration.ofSeconds(Long.parseLong(arguments[0]));
    long seed = Long.parseLong(arguments[1]);
    Path directory = Files.createTempDirectory("tiller-audit-");
    System.err.println("A failed run leaves its history, logs and data in " + directory);
    Runtime.getRuntime().addShutdownHook(new Thread(Audit::killChildProcesses));
    Cluster cluster = new Cluster(directory, Integer.parseInt(arguments[2]), chooseOptions(seed));
    History history = new History();
    try {
      RetryProbes.runProbes(cluster.getBootstrap(), history);
      LimitProbes.runProbes(cluster.getBootstrap(), history);
      Load load = new Load(cluster.getBootstrap(), cluster.listHttpUrls(), history, seed);
      load.startThreads();
      new FaultInjector(cluster, history, seed).injectFaults(duration);
      load.drainQueues();
    } finally {
      killChildProcesses();
      Files.write(
          directory.resolve("history.txt"),
          history.getEvents(Event.class).stream().map(Object::toString).toList());
    }
    Report report = Checker.checkHistory(history);
    report.printTable();
    boolean passed = report.getViolatedPromises().isEmpty();
    System.out.println("seed " + seed + (passed ? " passed" : " FAILED"));
    if (passed) {
      cluster.runCommand("rm", "-r", directory.toString());
    }
    System.exit(passed ? 0 : 1);
  }

  /**
   * A fourth broker allows replica moves and drains. With default settings, a load this light
   * rarely makes a prepared commit fall back, and is never refused.
   */
  private static List<String> chooseOptions(long seed) {
    List<String> options = new ArrayList<>(List.of("--brokers=" + (seed % 2 == 0 ? 4 : 3)));
    if (seed % 3 == 0) {
      options.add("--set=queue.prepares.timeout-ms=10");
    }
    if (seed % 4 < 2) {
      options.add("--set=max-pending-commit-bytes=262144");
    }
    return options;
  }

  private static void killChildProcesses() {
    ProcessHandle.current().descendants().toList().forEach(ProcessHandle::destroyForcibly);
  }
}
