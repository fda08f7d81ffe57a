package dev.tiller.verifier.scenario;

import java.io.IOException;

/** A repeatable experiment on a local cluster, with stated criteria. */
public interface Scenario {
  /** Returns the name on the command line. */
  String getName();

  /** Returns one sentence that says what the scenario does. */
  String getDescription();

  /** Runs the experiment and records its figures and criteria in {@code report}. */
  void run(ScenarioContext context, ScenarioReport report) throws IOException;
}
