package dev.tiller.verifier.scenario;

import dev.tiller.verifier.scenario.cluster.BrokerLossScenario;
import dev.tiller.verifier.scenario.cluster.ControllerOutageScenario;
import dev.tiller.verifier.scenario.cluster.GrowAndShrinkScenario;
import dev.tiller.verifier.scenario.cluster.QueueSpreadScenario;
import dev.tiller.verifier.scenario.cluster.RollingRestartScenario;
import dev.tiller.verifier.scenario.cluster.WideQueueScenario;
import dev.tiller.verifier.scenario.cluster.ZoneLossScenario;
import dev.tiller.verifier.scenario.scale.HotKeyScenario;
import java.util.List;

/** The scenarios of {@code tiller scenario}. */
public final class Scenarios {
  private Scenarios() {}

  public static List<Scenario> listAll() {
    return List.of(
        new HotKeyScenario(),
        new GrowAndShrinkScenario(),
        new QueueSpreadScenario(),
        new WideQueueScenario(),
        new BrokerLossScenario(),
        new ZoneLossScenario(),
        new RollingRestartScenario(),
        new ControllerOutageScenario());
  }
}
