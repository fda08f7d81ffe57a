package dev.tiller.cli.chaos;

import dev.tiller.cli.bench.AttributionPrinter;
import dev.tiller.cli.bench.ResultPrinter;
import dev.tiller.localcluster.Json;
import dev.tiller.verifier.recording.HistoryReport;
import dev.tiller.verifier.verification.Verdict;
import java.io.PrintWriter;
import java.util.List;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** Prints the result of a history check. */
final class ReportOptions {
  @Option(names = "--json", description = "Print the result as one line of JSON.")
  private boolean json;

  /** Returns the command's exit code. */
  int printReport(HistoryReport report, PrintWriter out) {
    if (json) {
      out.println(Json.formatLine(report));
    } else {
      printText(report, out);
    }
    out.flush();
    return report.passed() ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  private static void printText(HistoryReport report, PrintWriter out) {
    AttributionPrinter.printStep(report.workload(), report.figures(), Integer.MAX_VALUE, out);
    ResultPrinter.printSteps(List.of(report.figures()), out);
    out.printf(
        "%nIn all: %d sends (%d refused), %d commits (%d rejected), %d unknown outcomes, %d redeliveries.%n",
        report.sends(),
        report.refusedSends(),
        report.commits(),
        report.rejectedCommits(),
        report.unknownOutcomes(),
        report.redeliveries());
    if (!report.faults().isEmpty()) {
      out.println("Faults: " + report.faults());
    }
    Verdict verdict = report.verdict();
    verdict.violations().forEach(violation -> out.println("Violation: " + violation));
    out.printf(
        "%s: %d lost, %d duplicated, %d reordered, %d state mismatches.%n",
        report.passed() ? "Passed" : "FAILED",
        verdict.lost(),
        verdict.duplicated(),
        verdict.reordered(),
        verdict.stateMismatches());
  }
}
