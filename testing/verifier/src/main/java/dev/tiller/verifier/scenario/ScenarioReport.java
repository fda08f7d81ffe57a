package dev.tiller.verifier.scenario;

import dev.tiller.verifier.load.LoadResult;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The figures of one scenario and whether they meet its criteria. Not thread-safe. */
public final class ScenarioReport {
  private static final Logger LOGGER = LoggerFactory.getLogger(ScenarioReport.class);

  private final List<Figure> figures = new ArrayList<>();
  private final List<LoadResult> runs = new ArrayList<>();

  /**
   * One measured value.
   *
   * @param name in snake_case, with the unit last
   * @param criterion such as {@code <= 100}, or empty if the value is only reported
   */
  public record Figure(String name, double value, String criterion, boolean passed) {
    public String formatLine() {
      String verdict = passed ? "ok" : "MISSED";
      return "%-52s %14s  %-12s %s"
          .formatted(name, formatNumber(value), criterion, criterion.isEmpty() ? "" : verdict)
          .strip();
    }
  }

  public void addFigure(String name, double value) {
    recordFigure(new Figure(name, value, "", true));
  }

  public void expectAtMost(String name, double value, double limit) {
    recordFigure(new Figure(name, value, "<= " + formatNumber(limit), value <= limit));
  }

  public void expectAtLeast(String name, double value, double limit) {
    recordFigure(new Figure(name, value, ">= " + formatNumber(limit), value >= limit));
  }

  /** Adds a run, whose verification must have passed, and returns it. */
  public LoadResult expectVerified(LoadResult run) {
    runs.add(run);
    run.verdict().violations().forEach(violation -> LOGGER.error("Violation: {}", violation));
    recordFigure(
        new Figure(run.workload() + ".commits", (double) run.commits(), "verified", run.passed()));
    return run;
  }

  public void expectNoClientErrors(LoadResult run) {
    long errorCount = run.errors().values().stream().mapToLong(Long::longValue).sum();
    expectAtMost(run.workload() + ".client_errors", (double) errorCount, 0);
  }

  /** Checks the last step's p99, and that no send escaped the measurement by being skipped. */
  public void expectP99AtMost(LoadResult run, double limitMs) {
    addFigure(run.workload() + ".p50_ms", run.lastStep().latencyMs().p50());
    expectAtMost(run.workload() + ".p99_ms", run.lastStep().latencyMs().p99(), limitMs);
    expectAtMost(run.workload() + ".skipped_sends", (double) run.skippedSends(), 0);
  }

  public boolean isPassed() {
    return figures.stream().allMatch(Figure::passed);
  }

  public List<Figure> getFigures() {
    return List.copyOf(figures);
  }

  public List<LoadResult> getRuns() {
    return List.copyOf(runs);
  }

  private void recordFigure(Figure figure) {
    LOGGER.info("{}", figure.formatLine());
    figures.add(figure);
  }

  private static String formatNumber(double value) {
    if (!Double.isFinite(value)) {
      return Double.toString(value);
    }
    return BigDecimal.valueOf(value)
        .setScale(3, RoundingMode.HALF_EVEN)
        .stripTrailingZeros()
        .toPlainString();
  }
}
