package dev.tiller.historychecker;

import static dev.tiller.historychecker.Context.sleepMs;

import dev.tiller.localcluster.Directories;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;

/** Faults of broker processes and their disks. */
final class BrokerFaults {
  private static final int DEMOTION_WAIT_MS = 15_000;

  private final Context context;
  private final LocalCluster cluster;

  BrokerFaults(Context context) {
    this.context = context;
    cluster = context.cluster;
  }

  void injectFault(Fault fault, List<Integer> targets, Random random, History.Event event) {
    int target = targets.get(0);
    int durationMs = 2000 + random.nextInt(6000);
    switch (fault) {
      case KILL, KILL_CONTROLLER, KILL_TWO, KILL_ALL, TERMINATE, KILL_LONG -> {
        cluster.stopBrokers(targets, fault != Fault.TERMINATE);
        sleepMs(fault == Fault.KILL_LONG ? 32_000 + durationMs : durationMs / 2);
      }
      case KILL_REPEATEDLY -> {
        for (int index = 0; index < 3; index++) {
          cutPower(targets, random);
          cluster.startBroker(target);
          sleepMs(2000 + random.nextInt(4000));
        }
      }
      case STARVE -> {
        recordLeaderCount(target);
        cluster.starveBroker(target, 60);
        recordLeaderCount(target);
      }
      case CONTENTION, CONTENTION_POWER_LOSS -> contendForCore(targets, random);
      case PAUSE -> pauseBroker(target, durationMs);
      case PAUSE_REPEATEDLY ->
          targets.forEach(broker -> pauseBroker(broker, 500 + random.nextInt(2000)));
      case POWER_LOSS, POWER_LOSS_TWO, POWER_LOSS_ALL -> {
        // Slow syncs leave more unsynced data.
        targets.forEach(
            broker ->
                cluster.getDisk(broker).setMinSyncDuration(Duration.ofMillis(random.nextInt(100))));
        sleepMs(500);
        event.put("discarded_bytes", cutPower(targets, random));
        targets.forEach(broker -> cluster.getDisk(broker).setMinSyncDuration(Duration.ZERO));
      }
      case DISK_FULL, DISK_FULL_ALL ->
          fillDisks(targets, 1 + (random.nextBoolean() ? 0 : random.nextInt(64 << 20)), durationMs);
      case SLOW_DISK -> {
        cluster
            .getDisk(target)
            .setMinSyncDuration(Duration.ofMillis(random.nextBoolean() ? 200 : 3000));
        sleepMs(4000 + durationMs);
        cluster.getDisk(target).setMinSyncDuration(Duration.ZERO);
      }
      case WIPE -> {
        cluster.stopBrokers(targets, true);
        eraseDisk(target);
      }
      case ROLLBACK, KILL_ALL_ROLLBACK, ROLLBACK_ALL -> {
        List<Integer> damagedBrokers = fault == Fault.ROLLBACK_ALL ? targets : List.of(target);
        damagedBrokers.forEach(this::copyDisk);
        sleepMs(3000 + durationMs);
        cluster.stopBrokers(targets, true);
        damagedBrokers.forEach(this::restoreDisk);
      }
      case DEMOTE_POWER_LOSS -> {
        cluster.stopBrokers(List.of(target), true);
        sleepMs(DEMOTION_WAIT_MS);
        List<Integer> others = targets.subList(1, targets.size());
        event.put("discarded_bytes", cutPower(others, random));
        others.forEach(cluster::startBroker);
        sleepMs(DEMOTION_WAIT_MS);
      }
      case DEMOTE_ROLLBACK -> {
        copyDisk(targets.get(1));
        cluster.stopBrokers(List.of(target), true);
        sleepMs(DEMOTION_WAIT_MS);
        cluster.stopBrokers(targets, true);
        restoreDisk(targets.get(1));
        targets.subList(0, 2).forEach(cluster::startBroker);
        sleepMs(DEMOTION_WAIT_MS + durationMs);
      }
      default -> throw new IllegalArgumentException(fault + " is a network fault");
    }
  }

  /**
   * Kills {@code brokers}, reverts all or part of their unsynced writes, and returns the bytes
   * reverted.
   */
  private long cutPower(List<Integer> brokers, Random random) {
    cluster.stopBrokers(brokers, true);
    double lossFraction = random.nextBoolean() ? 1 : random.nextDouble();
    return brokers.stream()
        .mapToLong(broker -> cluster.getDisk(broker).discardUnsyncedWrites(random, lossFraction))
        .sum();
  }

  private void contendForCore(List<Integer> targets, Random random) {
    int target = targets.get(0);
    recordLeaderCount(target);
    var busyLoops = context.startTask(() -> cluster.runBusyLoops(target, 12));
    sleepMs(3000 + random.nextInt(5000));
    recordLeaderCount(target);
    cutPower(targets.subList(1, targets.size()), random);
    busyLoops.join();
  }

  private void fillDisks(List<Integer> brokers, int freeBytes, int durationMs) {
    cluster.expectedExits.addAll(brokers);
    for (int broker : brokers) {
      cluster
          .getDisk(broker)
          .setQuotaBytes(
              Directories.computeSizeBytes(cluster.getDataDirectory(broker)) + freeBytes);
    }
    sleepMs(4000 + durationMs);
    brokers.forEach(broker -> cluster.getDisk(broker).setQuotaBytes(0));
  }

  private void recordLeaderCount(int broker) {
    context
        .history
        .startEvent("leader_count")
        .put("broker", broker)
        .recordCall(
            event ->
                event.put(
                    "count",
                    context.admin.getClusterStatus(true).join().shards().stream()
                        .filter(shard -> shard.leaderId() == broker)
                        .count()));
  }

  private void pauseBroker(int broker, int durationMs) {
    cluster.sendSignal(broker, "STOP");
    sleepMs(durationMs);
    cluster.sendSignal(broker, "CONT");
  }

  /**
   * Copies the data directory while the broker is paused, which is equivalent to a volume snapshot.
   */
  private void copyDisk(int broker) {
    cluster.sendSignal(broker, "STOP");
    sleepMs(100);
    LocalCluster.runCommand(
        "cp",
        "-a",
        cluster.getDataDirectory(broker).toString(),
        getCopyDirectory(broker).toString());
    cluster.sendSignal(broker, "CONT");
  }

  private void restoreDisk(int broker) {
    eraseDisk(broker);
    LocalCluster.runCommand(
        "mv", getCopyDirectory(broker).toString(), cluster.getDataDirectory(broker).toString());
  }

  private void eraseDisk(int broker) {
    // This deletes the undo logs, which would otherwise apply to later files with the same inodes.
    cluster.getDisk(broker).discardUnsyncedWrites(new Random(0), 0);
    LocalCluster.deleteDirectory(cluster.getDataDirectory(broker));
  }

  private Path getCopyDirectory(int broker) {
    return context.config.dataDirectory().resolve("copy-" + broker);
  }
}
