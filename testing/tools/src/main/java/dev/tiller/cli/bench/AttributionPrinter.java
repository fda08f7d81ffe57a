package dev.tiller.cli.bench;

import dev.tiller.verifier.attribution.Attribution;
import dev.tiller.verifier.attribution.Attribution.Stall;
import dev.tiller.verifier.attribution.Attribution.Usage;
import dev.tiller.verifier.attribution.Cause;
import dev.tiller.verifier.load.LoadResult;
import dev.tiller.verifier.measurement.StepResult;
import java.io.PrintWriter;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Formats where the stalls and the slowest messages of a step waited. */
public final class AttributionPrinter {
  /** The JSON result has longer lists. */
  private static final int MAX_LISTED_COUNT = 6;

  private AttributionPrinter() {}

  /** Prints each step with its longest stalls. */
  public static void printSteps(LoadResult result, PrintWriter out) {
    result.steps().forEach(step -> printStep(result.workload(), step, MAX_LISTED_COUNT, out));
  }

  /** Prints one step with its {@code maxStallCount} longest stalls, in time order. */
  public static void printStep(
      String workload, StepResult step, int maxStallCount, PrintWriter out) {
    Attribution attribution = step.attribution();
    out.printf("%s at %.0f sends/s%n", workload, step.offeredSendsPerS());
    printList("Slowest 1% by stage", formatShares(attribution.slowestByStage(), ""), out);
    printList("Slowest 1% by broker", formatShares(attribution.slowestByBroker(), "broker "), out);
    attribution.slowest().stream()
        .limit(MAX_LISTED_COUNT)
        .forEach(
            share -> out.printf("    %3.0f%% %s%n", share.percent(), formatCause(share.cause())));
    attribution.stalls().stream()
        .limit(maxStallCount)
        .sorted(Comparator.comparingDouble(Stall::startS))
        .forEach(
            stall ->
                out.printf(
                    "  Stall of %d ms at %.1f s: %s%n",
                    stall.durationMs(), stall.startS(), formatCause(stall.cause())));
    printList(
        "Longest waits in ms",
        attribution.longestWaits().stream().map(AttributionPrinter::formatWait),
        out);
    printList(
        "Incidents",
        attribution.incidents().entrySet().stream()
            .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
            .map(incident -> incident.getValue() + " " + incident.getKey()),
        out);
    printUsage("Brokers", "broker", attribution.brokers(), out);
    printUsage("Load parts", "part", attribution.parts(), out);
    out.println();
  }

  private static Stream<String> formatShares(Map<?, Double> percentages, String prefix) {
    return percentages.entrySet().stream()
        .map(share -> "%.0f%% %s%s".formatted(share.getValue(), prefix, share.getKey()));
  }

  private static String formatCause(Cause cause) {
    return cause.formatLocation() + "  [" + cause.path() + "]";
  }

  private static String formatWait(Cause wait) {
    return wait.path() + " (" + wait.formatLocation().replaceFirst("^[a-z_]+(, )?", "") + ")";
  }

  private static void printUsage(String title, String noun, List<Usage> usages, PrintWriter out) {
    printList(
        title,
        Stream.of(
                formatMaximum("loop busy", "%", noun, usages, Usage::loopBusyPercent),
                formatMaximum("loop lag", "%", noun, usages, Usage::loopLagPercent),
                formatMaximum("longest lag", " ms", noun, usages, Usage::maxLoopLagMs),
                formatMaximum(
                    "scheduling delay",
                    " ms",
                    noun,
                    usages,
                    usage -> Objects.requireNonNullElse(usage.maxSchedulingDelayMs(), 0L)))
            .flatMap(Optional::stream),
        out);
  }

  /** Returns the highest value with its location, and the median, unless all values are 0. */
  private static Optional<String> formatMaximum(
      String name, String unit, String noun, List<Usage> usages, ToLongFunction<Usage> figure) {
    List<Usage> sorted =
        usages.stream().sorted(Comparator.comparingLong(figure).reversed()).toList();
    return sorted.stream()
        .findFirst()
        .filter(highest -> figure.applyAsLong(highest) > 0)
        .map(
            highest ->
                name
                    + " "
                    + figure.applyAsLong(highest)
                    + unit
                    + (sorted.size() == 1
                        ? ""
                        : " on %s %d (median %d)"
                            .formatted(
                                noun,
                                highest.id(),
                                figure.applyAsLong(sorted.get(sorted.size() / 2)))));
  }

  private static void printList(String title, Stream<String> elements, PrintWriter out) {
    String text = elements.limit(MAX_LISTED_COUNT).collect(Collectors.joining("; "));
    if (!text.isEmpty()) {
      out.println("  " + title + ": " + text);
    }
  }
}
