package dev.tiller.historychecker;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * Follows the documented upgrade, one step between faults, and finalizes it after half of the run.
 */
final class RollingUpgrade {
  private final Context context;
  private final Deque<Integer> remainingBrokers;

  RollingUpgrade(Context context) {
    this.context = context;
    remainingBrokers = new ArrayDeque<>(context.cluster.getBrokerIds());
  }

  /** Returns whether a step was due. It leaves an upgraded broker stopped. */
  boolean runDueStep() {
    int brokerCount = context.config.brokerCount();
    int stepNumber = brokerCount - remainingBrokers.size() + 1;
    long dueMicros = context.config.durationSeconds() * 500_000L * stepNumber / (brokerCount + 1);
    if (context.finalized || context.history.getMicros() < dueMicros) {
      return false;
    }
    if (remainingBrokers.isEmpty()) {
      context.finalized =
          context
              .repeatCall("upgrade_finalize", event -> context.admin.upgradeCluster().join())
              .equals("OK");
      return true;
    }
    int broker = remainingBrokers.remove();
    boolean safe =
        Context.waitUntil(
            90_000, () -> context.getHttpEndpoint(broker).passesProbe("/safe-to-stop"));
    History.Event event =
        context
            .history
            .startEvent("fault")
            .put("fault", "upgrade")
            .put("brokers", List.of(broker))
            .put("healthy", safe);
    context.cluster.stopBrokers(List.of(broker), false);
    context.cluster.upgradeBroker(broker);
    event.recordOutcome(null);
    return true;
  }
}
