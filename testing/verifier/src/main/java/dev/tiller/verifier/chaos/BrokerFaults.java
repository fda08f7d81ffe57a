package dev.tiller.verifier.chaos;

import dev.tiller.localcluster.Directories;
import dev.tiller.verifier.fault.FaultInjector;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;

/** The faults that lose no synced data, and so may hit any number of brokers. */
final class BrokerFaults {
  private static final int MAX_FREE_BYTES = 64 << 20;
  private static final List<Integer> SYNC_DURATIONS_MS = List.of(20, 200, 3000);

  private enum PartitionShape {
    FROM_BROKERS,
    FROM_BROKERS_AND_CLIENTS,
    FROM_CLIENTS,
    FROM_ONE_BROKER
  }

  private enum Direction {
    INBOUND,
    OUTBOUND,
    BOTH
  }

  private final BrokerSelector selector;
  private final Random random;

  BrokerFaults(BrokerSelector selector) {
    this.selector = selector;
    this.random = selector.random();
  }

  ActiveFault killBrokers() {
    return injectFault("", ChaosBroker::kill, broker -> {});
  }

  ActiveFault pauseBrokers() {
    return injectFault(
        "",
        broker -> broker.getLocalBroker().getProcess().pause(),
        broker -> broker.getLocalBroker().getProcess().resume());
  }

  ActiveFault cutPower() {
    List<ChaosBroker> targets = selector.drawTargets();
    // Killing in sequence would give the later brokers time to sync what the first one loses.
    targets.parallelStream().forEach(ChaosBroker::kill);
    double lossFraction = random.nextBoolean() ? 1 : random.nextDouble();
    long discardedBytes = 0;
    for (ChaosBroker broker : targets) {
      discardedBytes += broker.discardUnsyncedWrites(new Random(random.nextLong()), lossFraction);
    }
    return ActiveFault.withoutUndo(targets + ", " + discardedBytes + " unsynced bytes discarded");
  }

  ActiveFault fillDisks() {
    int freeBytes = 1 + (random.nextBoolean() ? 0 : random.nextInt(MAX_FREE_BYTES));
    return injectFault(
        ", " + freeBytes + " bytes free",
        broker -> {
          broker.setExitExpected(true);
          long usedBytes = Directories.computeSizeBytes(broker.getLocalBroker().getDataDirectory());
          broker.getInjector().setQuotaBytes(usedBytes + freeBytes);
        },
        broker -> broker.getInjector().setQuotaBytes(0));
  }

  ActiveFault slowSyncs() {
    int durationMs = selector.drawElement(SYNC_DURATIONS_MS);
    return injectFault(
        ", " + durationMs + " ms per sync",
        broker -> broker.getInjector().setMinSyncDuration(Duration.ofMillis(durationMs)),
        broker -> broker.getInjector().setMinSyncDuration(Duration.ZERO));
  }

  ActiveFault failSyncs() {
    return injectFault(
        "",
        broker -> {
          broker.setExitExpected(true);
          broker.getInjector().setSyncsFailing(true);
        },
        broker -> broker.getInjector().setSyncsFailing(false));
  }

  ActiveFault partitionNetwork() {
    List<ChaosBroker> targets = selector.drawTargets();
    PartitionShape shape = selector.drawElement(List.of(PartitionShape.values()));
    Direction direction =
        random.nextBoolean() ? Direction.BOTH : selector.drawElement(List.of(Direction.values()));
    for (int port : drawUnreachablePorts(targets, shape)) {
      for (ChaosBroker broker : targets) {
        if (port != broker.getLocalBroker().getPort()) {
          broker
              .getInjector()
              .dropTraffic(port, direction != Direction.OUTBOUND, direction != Direction.INBOUND);
        }
      }
    }
    return new ActiveFault(
        targets + " " + shape + " " + direction,
        () -> targets.forEach(broker -> broker.getInjector().restoreTraffic()));
  }

  /** If all brokers are targets, they are separated from each other. */
  private List<Integer> drawUnreachablePorts(List<ChaosBroker> targets, PartitionShape shape) {
    List<Integer> ports = new ArrayList<>();
    for (ChaosBroker broker : selector.brokers()) {
      if (targets.size() == selector.brokers().size() || !targets.contains(broker)) {
        ports.add(broker.getLocalBroker().getPort());
      }
    }
    return switch (shape) {
      case FROM_BROKERS -> ports;
      case FROM_ONE_BROKER -> List.of(selector.drawElement(ports));
      case FROM_CLIENTS -> List.of(FaultInjector.CLIENT_PORT);
      case FROM_BROKERS_AND_CLIENTS -> {
        ports.add(FaultInjector.CLIENT_PORT);
        yield ports;
      }
    };
  }

  private ActiveFault injectFault(
      String parameters, Consumer<ChaosBroker> action, Consumer<ChaosBroker> undo) {
    List<ChaosBroker> targets = selector.drawTargets();
    targets.forEach(action);
    return new ActiveFault(targets + parameters, () -> targets.forEach(undo));
  }
}
