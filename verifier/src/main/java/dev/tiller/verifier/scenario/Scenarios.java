package dev.tiller.verifier.scenario;

import dev.tiller.verifier.scenario.scale.HotKeyScenario;
import java.util.List;

/** The scenarios of {@code tiller scenario}. */
public final class Scenarios {
  private Scenarios() {}

  public static List<Scenario> listAll() {
    return List.of(new HotKeyScenario());
  }
}
