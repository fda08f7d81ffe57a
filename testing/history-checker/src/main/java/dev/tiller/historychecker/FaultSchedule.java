package dev.tiller.historychecker;

import static dev.tiller.historychecker.Context.sleepMs;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.Set;

/**
 * Injects the fault types in shuffled rounds. It waits for a healthy cluster after each fault, so
 * at most one replica of a shard is damaged at a time, as docs/guarantees.md assumes.
 */
final class FaultSchedule {
  private final Context context;
  private final LocalCluster cluster;
  private final NetworkFaults networkFaults;
  private final BrokerFaults brokerFaults;
  private final RollingUpgrade upgrade;
  private final List<Fault> pendingFaults = new ArrayList<>();

  FaultSchedule(Context context, MinorityProbes minorityProbes) {
    this.context = context;
    cluster = context.cluster;
    networkFaults = new NetworkFaults(context, minorityProbes);
    brokerFaults = new BrokerFaults(context);
    upgrade = new RollingUpgrade(context);
  }

  void injectNextFault(Random random) {
    sleepMs(1500 + random.nextInt(2000));
    List<String> names = context.config.faultNames();
    if (!context.generating) {
      return;
    }
    if (upgrade.runDueStep()) {
      waitForRecovery();
    }
    if (names.equals(List.of("none"))) {
      return;
    }
    if (pendingFaults.isEmpty()) {
      pendingFaults.addAll(
          names.isEmpty()
              ? EnumSet.complementOf(EnumSet.of(Fault.ROLLBACK_ALL))
              : names.stream().map(name -> Fault.valueOf(name.toUpperCase(Locale.ROOT))).toList());
      if (context.config.brokerCpus().isEmpty()) {
        pendingFaults.removeAll(List.of(Fault.CONTENTION, Fault.CONTENTION_POWER_LOSS));
      }
      Collections.shuffle(pendingFaults, random);
    }
    injectFault(pendingFaults.remove(0), new Random(random.nextLong()));
    waitForRecovery();
  }

  private void waitForRecovery() {
    boolean healthy;
    do {
      History.Event recovery = context.history.startEvent("recovery");
      healthy =
          Context.waitUntil(
              90_000,
              () -> {
                cluster.getBrokerIds().forEach(cluster::startBroker);
                return context.isClusterHealthy();
              });
      recovery.put("healthy", healthy);
      if (healthy) {
        recovery.recordOutcome(null);
      } else {
        recovery.recordCall(
            event ->
                event.put(
                    "shards", context.admin.getClusterStatus(false).join().shards().toString()));
      }
    } while (!healthy && context.generating);
    cluster.expectedExits.clear();
  }

  /** Returns when the fault has ended, except that stopped brokers are not yet restarted. */
  private void injectFault(Fault fault, Random random) {
    List<Integer> brokers = new ArrayList<>(cluster.getBrokerIds());
    Collections.shuffle(brokers, random);
    if (fault == Fault.KILL_CONTROLLER || fault == Fault.ISOLATE_CONTROLLER) {
      int leader =
          context
              .admin
              .getClusterStatus(false)
              .handle((status, failure) -> status == null ? 0 : status.controllerLeaderId())
              .join();
      Collections.swap(brokers, 0, Math.max(0, brokers.indexOf(leader)));
    }
    int targetCount = Math.min(fault.maxTargetCount, brokers.size());
    List<Integer> targets = brokers.subList(0, targetCount);
    String name = fault.name().toLowerCase(Locale.ROOT);
    System.err.printf(
        "%s %.1f s: %s %s%n", Instant.now(), context.history.getMicros() / 1e6, name, targets);
    History.Event event =
        context.history.startEvent("fault").put("fault", name).put("brokers", targets);
    if (fault.isNetworkFault()) {
      networkFaults.injectFault(
          fault, targets, brokers.subList(targetCount, brokers.size()), random, event);
    } else {
      brokerFaults.injectFault(fault, targets, random, event);
    }
    cluster.network.setBlockedLinks(Set.of(), false);
    event.recordOutcome(null);
  }
}
