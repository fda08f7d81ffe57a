package dev.tiller.verifier.scenario.features;

import com.google.common.math.Quantiles;
import dev.tiller.verifier.scenario.ScenarioReport;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** The rates of a feature and of its baseline, from rounds that alternate between them. */
final class RateComparison {
  private final ScenarioReport report;
  private final String name;
  private final List<Double> ratios = new ArrayList<>();

  RateComparison(ScenarioReport report, String name) {
    this.report = report;
    this.name = name;
  }

  void addRound(double baselineRate, double featureRate) {
    ratios.add(featureRate / baselineRate);
    String prefix = name + ".round_" + ratios.size();
    report.addFigure(prefix + ".baseline_per_s", Math.rint(baselineRate));
    report.addFigure(prefix + ".feature_per_s", Math.rint(featureRate));
  }

  void expectMedianRatio(double minRatio) {
    report.addFigure(name + ".lowest_ratio", Collections.min(ratios));
    report.expectAtLeast(name + ".median_ratio", Quantiles.median().compute(ratios), minRatio);
  }
}
