package dev.tiller.cli.bench;

import dev.tiller.verifier.load.LoadResult;
import dev.tiller.verifier.measurement.DiskBytes;
import dev.tiller.verifier.measurement.StepResult;
import dev.tiller.verifier.verification.Verdict;
import java.io.PrintWriter;
import java.util.List;

/** Formats the result of a run for a terminal. */
public final class ResultPrinter {
  private ResultPrinter() {}

  /** Prints a table with one row for each step. */
  public static void printSteps(List<StepResult> steps, PrintWriter out) {
    out.printf(
        "%10s %10s %10s %9s %9s %9s %9s %9s %8s %8s %8s %9s %8s %8s %s%n",
        "offered/s",
        "sends/s",
        "commits/s",
        "p50 ms",
        "p99 ms",
        "p99.9 ms",
        "max ms",
        "stall ms",
        "CPU us",
        "disk B",
        "net B",
        "fsync/1k",
        "leases",
        "expired",
        "splits/moves/transfers");
    steps.forEach(step -> printStep(step, out));
  }

  static void printResult(LoadResult result, PrintWriter out) {
    printSteps(result.steps(), out);
    out.printf("%nCPU, disk and network are per commit, for all brokers together.%n");
    DiskBytes disk = result.lastStep().diskBytesByCause();
    out.printf(
        "Disk bytes of the last step: %.0f log, %.0f zero fill, %.0f checkpoint."
            + " The kernel counted %.0f written and %.0f read.%n",
        disk.log(), disk.zeroFill(), disk.checkpoint(), disk.kernelWritten(), disk.kernelRead());
    printVerdict(result, out);
  }

  /** Prints the totals, the errors and the result of the verification. */
  public static void printVerdict(LoadResult result, PrintWriter out) {
    out.printf(
        "In all: %d sends (%d refused, %d skipped), %d commits, %d redeliveries, %d resends.%n",
        result.sends(),
        result.refusedSends(),
        result.skippedSends(),
        result.commits(),
        result.redeliveries(),
        result.resends());
    if (result.backlogDrainS() > 0) {
      out.printf("The backlog drained in %.1f s.%n", result.backlogDrainS());
    }
    result.errors().forEach((kind, count) -> out.printf("Error %s: %d times%n", kind, count));
    Verdict verdict = result.verdict();
    verdict.violations().forEach(violation -> out.println("Violation: " + violation));
    out.printf(
        "%s: %d lost, %d duplicated, %d reordered, %d state mismatches, %d undetected resends.%n",
        result.passed() ? "Passed" : "FAILED",
        verdict.lost(),
        verdict.duplicated(),
        verdict.reordered(),
        verdict.stateMismatches(),
        result.undetectedResends());
  }

  private static void printStep(StepResult step, PrintWriter out) {
    out.printf(
        "%10.0f %10.0f %10.0f %9.2f %9.2f %9.2f %9.2f %9.0f %8.1f %8.0f %8.0f %9.1f %8d %8d %d/%d/%d%n",
        step.offeredSendsPerS(),
        step.sendsPerS(),
        step.commitsPerS(),
        step.latencyMs().p50(),
        step.latencyMs().p99(),
        step.latencyMs().p999(),
        step.latencyMs().max(),
        step.maxStallMs(),
        step.brokerCpuUsPerCommit(),
        step.diskBytesPerCommit(),
        step.networkBytesPerCommit(),
        step.fsyncsPer1000Commits(),
        step.peakLeases(),
        step.expiredLeases(),
        step.splits(),
        step.moves(),
        step.leaderTransfers());
  }
}
